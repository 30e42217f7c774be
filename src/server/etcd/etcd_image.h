#pragma once

// The initial state of a new etcd cluster: the data of one stopped member, followed by log entries
// that replace all members. `etcd --force-new-cluster` appends such entries too, but it leaves one
// voter, and discards the entries that the member did not know to be committed.

#include "server/etcd/etcd_log.h"
#include "server/etcd/etcd_membership.h"

namespace localemix {

struct EtcdImage {
  uint64_t cluster_id = 0;
  RaftMembers members;
  RaftLog log;
  // The contents of files in member/snap. Each is empty if the file does not exist.
  std::string database;
  std::string snapshot;
  std::string received_database;  // A leader's, which etcd has not yet renamed to `database`.
  LOCALEMIX_FIELDS(cluster_id, members, log, database, snapshot, received_database)
};

// Returns the data, without a cluster. `etcd_directory` need not exist: the data is then empty.
Result<EtcdImage> ReadEtcdImage(const std::filesystem::path& etcd_directory);
// Makes the result of ReadEtcdImage the image of a new cluster. `members` have unused IDs.
EtcdImage AssignNewCluster(EtcdImage image, uint64_t founding_term, const RaftMembers& members);
// Both steps.
Result<EtcdImage> CreateEtcdImage(const std::filesystem::path& etcd_directory,
                                  uint64_t founding_term, const RaftMembers& members);

// Makes `key` exist, with an empty value, before the new cluster's first request.
void AppendKey(std::string_view key, EtcdImage& image);

// Creates `etcd_directory` for one of the image's members.
Result<> InstallEtcdImage(const std::filesystem::path& etcd_directory, const EtcdImage& image,
                          uint64_t member_id);

}  // namespace localemix
