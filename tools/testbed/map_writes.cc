#include "testbed/map_writes.h"

#include <fmt/format.h>

#include "testbed/link_datagram.h"

namespace localemix {
namespace {

constexpr uint64_t kFirstSparePlayer = 0xF000000000000;
constexpr uint32_t kFirstSpareMixer = 100000;
constexpr size_t kWritesPerSpareMixer = 8;
constexpr char kPresent[] = "present";

std::string FormatKey(PlayerId player_id) { return fmt::format("mute:{}", ToInteger(player_id)); }
std::string FormatKey(NodeId node_id) { return fmt::format("member:{}", ToInteger(node_id)); }

// It is draining, so that it gets no listeners, and its address leads nowhere.
Member MakeSpareMixer(size_t spare_index) {
  const Address address = ToVirtualAddress({}, static_cast<uint16_t>(1 + spare_index % 60000));
  return {.id = static_cast<NodeId>(kFirstSpareMixer + spare_index),
          .role = MemberRole::kMixer,
          .state = MemberState::kDraining,
          .client_address = address,
          .peer_address = address,
          .capacity = 1};
}

}  // namespace

MapWriteLog::PendingWrite MapWriteLog::StartWrite(Duration time) {
  const size_t index = writes_.size();
  const size_t spare_index = index / kWritesPerSpareMixer;
  if (index % kWritesPerSpareMixer == 0) {
    const Member member = MakeSpareMixer(spare_index);
    writes_.push_back({time, FormatKey(member.id), kPresent, /*is_acknowledged=*/false});
    return {index, PutMember{member, site_name_}};
  }
  // An unacknowledged addition may still be in progress, and so take effect after its removal.
  if (index % kWritesPerSpareMixer == kWritesPerSpareMixer / 2 && spare_index > 0 &&
      writes_[(spare_index - 1) * kWritesPerSpareMixer].is_acknowledged) {
    const NodeId id = MakeSpareMixer(spare_index - 1).id;
    writes_.push_back({time, FormatKey(id), "", /*is_acknowledged=*/false});
    return {index, RemoveMember{id}};
  }
  const PlayerId player_id{kFirstSparePlayer + index};
  writes_.push_back({time, FormatKey(player_id), kPresent, /*is_acknowledged=*/false});
  return {index, UpdateSanction{.player_id = player_id, .is_muted = true}};
}

void MapWriteLog::AcknowledgeWrite(size_t index, Duration time, NodeId controller_id,
                                   MapVersion version) {
  writes_[index].is_acknowledged = true;
  epoch_events_.push_back(
      {time, controller_id, EpochEvidenceKind::kAcknowledged, version.epoch, version.digest});
}

void MapWriteLog::RecordFinalRead(Duration time, NodeId controller_id, MapVersion version,
                                  std::span<const NodeId> members,
                                  std::span<const PlayerId> muted_players) {
  epoch_events_.push_back(
      {time, controller_id, EpochEvidenceKind::kFinal, version.epoch, version.digest});
  for (const NodeId id : members) final_values_[FormatKey(id)] = kPresent;
  for (const PlayerId id : muted_players) final_values_[FormatKey(id)] = kPresent;
}

void MapWriteLog::AppendEvidence(RunEvidence& evidence) const {
  evidence.map_changes = writes_;
  evidence.final_values = final_values_;
  evidence.epoch_events.insert(evidence.epoch_events.end(), epoch_events_.begin(),
                               epoch_events_.end());
}

}  // namespace localemix
