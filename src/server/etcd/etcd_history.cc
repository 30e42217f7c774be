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
  return earlier.cluster_ids.empty() ||
         absl::c_linear_search(later.cluster_ids, earlier.cluster_ids.back()) ||
         (!later.is_complete && (!earlier.is_complete || later.cluster_ids.empty()));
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
