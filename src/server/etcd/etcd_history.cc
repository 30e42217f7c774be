#include "server/etcd/etcd_history.h"

#include <absl/algorithm/container.h>

#include "base/serialization.h"
#include "base/text.h"
#include "server/process/files.h"

namespace localemix {
namespace {

constexpr char kOriginFile[] = "origin";

}  // namespace

bool CanPrecede(const EtcdHistory& earlier, const EtcdHistory& later) {
  if (earlier.cluster_ids.empty() ||
      absl::c_linear_search(later.cluster_ids, earlier.cluster_ids.back()))
    return true;
  // `earlier` has left the recorded part of `later`, so the unrecorded part cannot hold it.
  if (absl::c_find_first_of(earlier.cluster_ids, later.cluster_ids) != earlier.cluster_ids.end())
    return false;
  return !later.is_complete && (!earlier.is_complete || later.cluster_ids.empty());
}

DirectoryOrigin ReadDirectoryOrigin(const std::filesystem::path& etcd_directory,
                                    uint64_t cluster_id) {
  DirectoryOrigin origin;
  const Result<std::string> content = ReadFile(etcd_directory / kOriginFile);
  if (!content || !Deserialize(ToByteView(*content), origin)) origin = {};
  const std::vector<uint64_t>& ids = origin.history.cluster_ids;
  if (ids.empty() || ids.back() != cluster_id) origin.history = {.cluster_ids = {cluster_id}};
  return origin;
}

Result<> WriteDirectoryOrigin(const std::filesystem::path& etcd_directory,
                              const DirectoryOrigin& origin) {
  return WriteFileAtomically(etcd_directory / kOriginFile, ToStringView(Serialize(origin)));
}

}  // namespace localemix
