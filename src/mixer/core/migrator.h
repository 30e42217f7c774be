#pragma once

#include "mixer/core/uplink_receiver.h"

namespace localemix {

// Moves attachments between the cores of a mixer. The client keeps its lease, keys and decoder,
// and sees only a new core index in the packet header.
//
// The control names the target to both cores. The target buffers the listener's voices for a
// while, and then the source posts the attachment to it between two mixes.
class Migrator {
 public:
  Migrator(CoreIndex core, const MixerClock& clock, CoreExchange& exchange,
           AttachmentTable& attachments, RequestQueue& requests, FrameReceiver& frames,
           LeaseManager& leases, UplinkReceiver& uplinks)
      : core_(core),
        clock_(clock),
        exchange_(exchange),
        attachments_(attachments),
        requests_(requests),
        frames_(frames),
        leases_(leases),
        uplinks_(uplinks) {}

  // At the source.
  void StartMigration(const Attachment& attachment, const MigrationOrder& order);
  // Call after the mixing, once every packet has left and every request is posted.
  void TransferDueAttachments(const std::shared_ptr<const MixerView>& view);

  // At the target.
  // Call after the mixing. Imports get only idle time, because a late one needs a backlog, which
  // adds to the lag. `has_large_crowd` is as in LoadLimits.
  void RenewImportQuota(bool is_behind, bool has_large_crowd);
  void ExpectAttachment(const MigrationNotice& notice);
  // Keeps `command`, whose attachment this core lacks, if that attachment is expected.
  void DeferCommand(AttachmentCommand command);
  // Returns the deferred commands.
  std::vector<AttachmentCommand> AdoptAttachment(AttachmentTransfer& transfer);
  void EndMigration(ConnectionId connection_id);

 private:
  struct Outgoing {
    ConnectionId connection_id{};
    AttachmentId attachment_id{};
    MigrationOrder order;
    TimePoint start_time{};
  };
  struct Incoming {
    CellBox cells;
    std::vector<AttachmentCommand> commands;
  };

  bool IsTransferDue(const Attachment& attachment, const Outgoing& migration);

  CoreIndex core_;
  const MixerClock& clock_;
  CoreExchange& exchange_;
  AttachmentTable& attachments_;
  RequestQueue& requests_;
  FrameReceiver& frames_;
  LeaseManager& leases_;
  UplinkReceiver& uplinks_;
  TimePoint import_time_ = kDistantPast;  // Of the last listener.
  std::vector<Outgoing> outgoing_;
  absl::flat_hash_map<ConnectionId, Incoming> incoming_;
};

}  // namespace localemix
