#include "server/etcd/etcd_image.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "protocol/cipher.h"
#include "server/etcd/protobuf_fields.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

// From etcd's raftpb/raft.proto and snappb/snap.proto.
enum EntryType : uint64_t { kNormalEntry, kConfChangeEntry };
enum ChangeType : uint64_t { kAddVoter = 0, kRemoveMember = 1 };
enum ChangeField { kChangeType = 2, kChangeMemberId, kChangeContext };
enum ConfStateField { kVoters = 1, kLearners };
constexpr uint64_t kConfStatePath[] = {2, 2, 1};  // data.metadata.conf_state
// From etcdserverpb/raft_internal.proto and rpc.proto.
enum RequestField { kRequestId = 1, kRequestPut = 4 };
constexpr uint64_t kPutKey = 1;

// Raft must have a voter at every step, and no two members may share a URL. So a temporary voter
// stands in between the old members and the new ones. Nothing can listen on port 0.
constexpr char kTemporaryVoterUrl[] = "https://127.0.0.1:0";

// Pairs each file's path with its field of `image`.
template <typename Image>
auto ListFiles(const fs::path& etcd_directory, Image& image) {
  const fs::path directory = etcd_directory / "member" / "snap";
  const auto [term, index] = image.log.snapshot;
  return std::array{
      std::pair(directory / "db", &image.database),
      std::pair(directory / fmt::format("{:016x}-{:016x}.snap", term, index), &image.snapshot),
      std::pair(directory / fmt::format("{:016x}.snap.db", index), &image.received_database)};
}

// May include IDs whose addition etcd has rejected. It then rejects their removal too.
std::set<uint64_t> ListMemberIds(const EtcdImage& image) {
  ProtobufFields state(image.snapshot);
  for (const uint64_t number : kConfStatePath) state = ProtobufFields(state.GetBytes(number));
  std::set<uint64_t> ids;
  for (const uint64_t number : {kVoters, kLearners}) {
    for (const uint64_t id : state.GetIntegers(number)) ids.insert(id);
  }
  for (const LogEntry& entry : image.log.entries) {
    if (entry.type != kConfChangeEntry) continue;
    const ProtobufFields change(entry.data);
    if (change.GetInteger(kChangeType) == kRemoveMember) {
      ids.erase(change.GetInteger(kChangeMemberId));
    } else {
      ids.insert(change.GetInteger(kChangeMemberId));
    }
  }
  return ids;
}

void ReplaceMembers(uint64_t term, const RaftMembers& members, EtcdImage& image) {
  const auto append_change = [&](ChangeType type, const RaftMember& member) {
    const nlohmann::json context = {{"id", member.id}, {"peerURLs", {member.peer_url}}};
    image.log.entries.push_back({{term, image.log.GetLastPosition().index + 1},
                                 kConfChangeEntry,
                                 EncodeProtobuf({{kChangeType, type},
                                                 {kChangeMemberId, member.id},
                                                 {kChangeContext, context.dump()}})});
  };
  const std::set<uint64_t> old_ids = ListMemberIds(image);
  const RaftMember temporary_voter{GenerateSeed(), kTemporaryVoterUrl};
  append_change(kAddVoter, temporary_voter);
  for (const uint64_t id : old_ids) append_change(kRemoveMember, {id});
  for (const RaftMember& member : members) append_change(kAddVoter, member);
  append_change(kRemoveMember, temporary_voter);
}

}  // namespace

Result<EtcdImage> ReadEtcdImage(const fs::path& etcd_directory) {
  Result<StoredLog> stored = ReadEtcdLog(etcd_directory);
  if (!stored) return MakeError(stored.error());
  EtcdImage image{.log = std::move(stored->log)};
  for (const auto& [file, field] : ListFiles(etcd_directory, image)) {
    std::error_code error;  // ReadFile reports it.
    if (!fs::exists(file, error) && !error) continue;
    Result<std::string> content = ReadFile(file, SIZE_MAX);
    if (!content) return MakeError(content.error());
    *field = std::move(*content);
  }
  const RaftLog& log = image.log;
  if (log.GetLastPosition().index != log.snapshot.index + log.entries.size() ||
      (log.snapshot.index > 0 && image.snapshot.empty()) ||
      (stored->summary.position.index > 0 && image.database.empty())) {
    return MakeError(fmt::format("{} is corrupt: it lacks log entries, a snapshot or the database",
                                 etcd_directory.string()));
  }
  return image;
}

EtcdImage AssignNewCluster(EtcdImage image, uint64_t founding_term, const RaftMembers& members) {
  image.cluster_id = GenerateSeed();
  image.members = members;
  ReplaceMembers(founding_term, members, image);
  return image;
}

Result<EtcdImage> CreateEtcdImage(const fs::path& etcd_directory, uint64_t founding_term,
                                  const RaftMembers& members) {
  return ReadEtcdImage(etcd_directory).map([&](EtcdImage image) {
    return AssignNewCluster(std::move(image), founding_term, members);
  });
}

void AppendKey(std::string_view key, EtcdImage& image) {
  const auto [term, index] = image.log.GetLastPosition();
  const std::string put = EncodeProtobuf({{kPutKey, key}});
  image.log.entries.push_back({{term, index + 1},
                               kNormalEntry,
                               EncodeProtobuf({{kRequestId, GenerateSeed()}, {kRequestPut, put}})});
}

Result<> InstallEtcdImage(const fs::path& etcd_directory, const EtcdImage& image,
                          uint64_t member_id) {
  for (const auto& [file, content] : ListFiles(etcd_directory, image)) {
    if (content->empty()) continue;
    if (auto result = WriteFileAtomically(file, *content); !result) return result;
  }
  // The log comes last: without one, the directory counts as empty.
  return WriteEtcdLog(etcd_directory, image.log, member_id, image.cluster_id);
}

}  // namespace localemix
