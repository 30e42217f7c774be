#include "server/etcd/etcd_verification.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "map/locale_map.h"
#include "net/clock.h"
#include "protocol/cipher.h"
#include "server/etcd/etcd_arguments.h"
#include "server/etcd/etcd_disk.h"
#include "server/etcd/etcd_process.h"
#include "server/etcd/etcd_records.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr Duration kHashTimeout = 3s;
constexpr Duration kStartTimeout = 30s;
constexpr Duration kPollInterval = 10ms;
constexpr size_t kMaxOutputSize = 1000;

Result<> ReplayRecords(const StoreContents& contents) {
  LocaleMap map;
  for (const Bytes& record : contents.records) {
    const Result<MapDelta> delta = DecodeDelta(record);
    if (!delta) return {};  // It matches its digest, so a later release has written it.
    if (!map.ApplyDelta(*delta)) {
      return MakeError(fmt::format("the record of epoch {} is not based on the map of epoch {}",
                                   ToInteger(delta->epoch), ToInteger(map.GetEpoch())));
    }
  }
  if (map.GetEpoch() == contents.epoch) return {};
  return MakeError(fmt::format("the store's epoch is {}, but its records end at epoch {}",
                               ToInteger(contents.epoch), ToInteger(map.GetEpoch())));
}

// The second is for a member whose disk is full, but which has the newest log.
std::array<fs::path, 2> ListCopyDirectories(const EtcdSettings& settings) {
  const std::string data_directory = fs::absolute(settings.data_directory);
  return {settings.data_directory / "verification",
          "/dev/shm/localemix-etcd-" + FormatDigest(HashBytes(ToByteView(data_directory)))};
}

Result<> WaitUntilServing(const EtcdSettings& settings, const ChildProcess& etcd) {
  EtcdMembership member(settings.GetOwnMember().peer_address, settings.secrets_directory);
  // etcd skips every write if the applied index in its database is too high. Unlike a put, a
  // deletion is allowed under the space alarm.
  const nlohmann::json deletion = {{"key", "AA=="}};
  for (Duration elapsed{}; elapsed < kStartTimeout;) {
    const TimePoint start = ReadClock();
    if (const std::optional<int> status = etcd.WaitForExit(kPollInterval)) {
      return MakeError(fmt::format("etcd exited with status {}", *status));
    }
    if (member.GetClient().CallMethod("/v3/kv/deleterange", deletion)) return {};
    elapsed += std::min(ReadClock() - start, kHashTimeout);  // Excludes a pause of this process.
  }
  return MakeError(fmt::format("etcd applies no write within {} s", kStartTimeout / 1s));
}

// `directory` holds an image with one member.
Result<> VerifyInstalledImage(const EtcdSettings& settings, const fs::path& directory) {
  std::string output;
  const auto append_line = [&](std::string_view line) {
    if (output.size() < kMaxOutputSize) output.append("; ").append(line.substr(0, kMaxOutputSize));
  };
  Result<> result =
      EtcdProcess::Spawn(MakeVerificationArguments(settings, directory), append_line)
          .and_then([&](std::unique_ptr<EtcdProcess> etcd) {
            return WaitUntilServing(settings, etcd->GetChild()).and_then([&] {
              return VerifyStoredMap(settings.GetOwnMember().peer_address,
                                     settings.secrets_directory, kVerificationAttemptCount);
            });
          });
  return result.map_error([&](const std::string& error) { return error + output; });
}

// The outer result fails if the image cannot be installed.
Result<Result<>> VerifyImage(const EtcdSettings& settings, const EtcdImage& image) {
  Result<> preparation;
  for (const fs::path& directory : ListCopyDirectories(settings)) {
    const uint64_t size = image.database.size() + image.received_database.size();
    preparation = CheckDiskSpace(directory.parent_path(), 2 * size);
    if (!preparation) continue;
    const Result<> installation = InstallEtcdImage(directory, image, image.members[0].id);
    const Result<> verification =
        installation.and_then([&] { return VerifyInstalledImage(settings, directory); });
    RemoveVerificationCopies(settings);
    if (installation) return Result<Result<>>(tl::in_place, verification);
    preparation = installation;
  }
  return MakeError(preparation.error());
}

}  // namespace

Result<> VerifyStoredMap(const Address& client_address, const fs::path& secrets_directory,
                         int attempt_count) {
  EtcdClient client({{client_address}, secrets_directory, kHashTimeout});
  EtcdChunkCache cache;
  Result<> result;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    result = ReadEtcdRecords(client, kNoEpoch, &cache).and_then(ReplayRecords);
    if (result) break;
  }
  return result;
}

Result<std::optional<std::string>> FindCorruption(const EtcdSettings& settings,
                                                  const EtcdImage& data, uint64_t founding_term) {
  const RaftMembers members = {
      {GenerateSeed(), FormatEtcdUrl(settings.GetOwnMember().peer_address)}};
  const Result<Result<>> verification =
      VerifyImage(settings, AssignNewCluster(data, founding_term, members));
  if (!verification) return MakeError(verification.error());
  if (*verification) return std::nullopt;
  // The data is at fault only if an empty store passes.
  return CreateEtcdImage(GetEtcdDirectory(settings.data_directory, 0), founding_term, members)
      .and_then([&](const EtcdImage& empty_image) { return VerifyImage(settings, empty_image); })
      .and_then([](const Result<>& result) { return result; })
      .map([&] { return std::optional(verification->error()); });
}

void RemoveVerificationCopies(const EtcdSettings& settings) {
  for (const fs::path& directory : ListCopyDirectories(settings)) {
    std::error_code error;  // The next call retries.
    fs::remove_all(directory, error);
  }
}

}  // namespace localemix
