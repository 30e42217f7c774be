#include "mixer/crowd_update_gate.h"

#include "protocol/control_messages.h"

namespace localemix {

void CrowdUpdateGate::AddUpdate(const CrowdUpdate& update, ControlChannel& channel) {
  if (update.changes.empty() && updates_.empty()) return channel.QueueMessage(MixerMessage{update});
  ControlBuffer buffer;
  const ByteView bytes = SerializeTo(update, buffer).value();
  updates_.insert(updates_.end(), bytes.begin(), bytes.end());
}

void CrowdUpdateGate::ReleaseUpdates(bool is_mix_withheld, ControlChannel& channel) {
  for (Reader reader(updates_); !reader.GetRemainder().empty();) {
    MixerMessage message(std::in_place_type<CrowdUpdate>);
    auto& update = std::get<CrowdUpdate>(message);
    const bool is_valid = reader.Read(update);
    LOCALEMIX_CHECK(is_valid);
    if (is_mix_withheld) update.changes.clear();
    channel.QueueMessage(message);
  }
  updates_.clear();
}

}  // namespace localemix
