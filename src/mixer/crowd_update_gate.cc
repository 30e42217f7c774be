#include "mixer/crowd_update_gate.h"

#include "protocol/control_messages.h"

namespace localemix {

void CrowdUpdateGate::AddUpdate(const CrowdUpdate& update, ControlChannel& channel) {
  if (update.changes.empty() && updates_.empty()) return channel.QueueMessage(MixerMessage{update});
  ControlBuffer buffer;
  const ByteView bytes = SerializeTo(MixerMessage{update}, buffer).value();
  updates_.insert(updates_.end(), bytes.begin(), bytes.end());
  sizes_.push_back(bytes.size());
}

void CrowdUpdateGate::ReleaseUpdates(bool is_mix_withheld, ControlChannel& channel) {
  size_t offset = 0;
  for (const size_t size : sizes_) {
    const ByteView bytes = ByteView(updates_).subspan(offset, size);
    offset += size;
    if (!is_mix_withheld) {
      channel.QueueEncodedMessage(bytes);
      continue;
    }
    MixerMessage message;
    const bool is_valid = Reader(bytes).Read(message);
    LOCALEMIX_CHECK(is_valid);
    std::get<CrowdUpdate>(message).changes.clear();
    channel.QueueMessage(message);
  }
  updates_.clear();
  sizes_.clear();
}

}  // namespace localemix
