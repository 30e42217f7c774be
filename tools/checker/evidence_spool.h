#pragma once

// A shard's evidence on disk, in a binary form that is cheap to write during a run. Each element
// is a 32-bit size, then a serialized SpooledEvidence.

#include <filesystem>
#include <fstream>
#include <functional>
#include <variant>

#include "checker/evidence.h"

namespace localemix {

using SpooledEvidence =
    std::variant<CapturedFrame, DroppedUplink, SentEmission, PlayedMix, DroppedMix, ReceivedNotice,
                 FailoverGrant, JoinRefusal, DisclosedSpeaker, EpochEvent, ServedEpoch,
                 PlannedUplinks, SentRelease, SentChannelFrame, PlayedChannelFrame,
                 ReceivedChannelNotice>;

class SpoolWriter {
 public:
  explicit SpoolWriter(const std::filesystem::path& path);

  void WriteEvidence(const SpooledEvidence& evidence);
  // Fails if opening or any write failed.
  Result<> CloseFile();

 private:
  std::filesystem::path path_;
  std::ofstream file_;
};

Result<> ReadSpool(const std::filesystem::path& path,
                   const std::function<void(const SpooledEvidence&)>& handle_evidence);

}  // namespace localemix
