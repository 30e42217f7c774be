#pragma once

// The configuration files of the server processes. docs/configuration.md describes each key.

#include <filesystem>
#include <string>
#include <vector>

#include "map/locale_map.h"
#include "mixing/mix_engine.h"
#include "protocol/member.h"
#include "server/config/config_file.h"

namespace localemix {

inline constexpr int kMinMixBitrate = 16'000;
inline constexpr int kMaxMixBitrate = 128'000;

inline constexpr uint32_t kMaxMixerThreads = 256;
inline constexpr uint32_t kMaxMixerCapacity = 1'000'000;

inline constexpr std::string_view kCodecNames[] = {"opus", "tagged"};

// What mixers and controllers have in common. Relative paths in a file start at its directory.
struct ServerSettings {
  NodeId node_id{};
  Address listen;       // UDP.
  Address http_listen;  // TCP.
  std::filesystem::path secrets_directory;
};

struct MixerSettings {
  ServerSettings server;
  std::filesystem::path data_directory;
  uint32_t threads = 0;  // 0: one for each core.
  MixEngineConfig engine;
  std::vector<Member> controllers;  // With `id`, `role` and `peer_address`.
  // Sends through AF_XDP on this interface, which saved 3 to 17% of a mixer's CPU time. It is off
  // because it needs CAP_NET_RAW and bypasses the host's firewall. Set it on a dedicated host that
  // is short of CPU time. See journal/packet-system-calls.md.
  std::string xdp_interface;
};

struct ControllerSettings {
  ServerSettings server;
  std::vector<Address> etcd_endpoints;  // HTTPS. The preferred one is first.
  // The content of the first epoch. Ignored once etcd holds a map.
  Policy policy = Policy::kDeadline;
  WorldSettings world;
  std::vector<std::string> sites;  // Names, indexed by SiteId.
  std::vector<Member> members;
  std::filesystem::path backup_directory = "backups";
};

struct EtcdMember {
  std::string name;
  Address peer_address;        // Where the other members reach it.
  Address client_address;      // Where its client API is reached.
  Address supervisor_address;  // Where the other supervisors reach its own.
};

enum class PermissionScope : uint8_t { kOnce, kAlways };
inline constexpr std::string_view kPermissionScopeNames[] = {"once", "always"};

struct EtcdSettings {
  std::string name;  // Of one of `members`.
  Address peer_listen;
  Address client_listen;
  Address supervisor_listen;
  std::filesystem::path secrets_directory;
  std::filesystem::path data_directory;
  std::vector<EtcdMember> members;
  // Names of members that neither a recovery nor a rejoin waits for.
  std::vector<std::string> lost_members;
  // How many members must have data for a recovery. 0, a majority, never loses a committed entry.
  // A lower number recovers from the loss of most disks, but can discard entries that
  // only they held. Set it once those disks cannot return. See journal/etcd-life-cycle.md.
  uint32_t min_recovery_disks = 0;
  // kAlways recovers unattended from every such loss. It is off because each can lose changes, and
  // suits only a test cluster. See journal/etcd-recovery-permissions.md.
  PermissionScope min_recovery_disks_scope = PermissionScope::kOnce;

  const EtcdMember& GetOwnMember() const;
  bool IsLost(const EtcdMember& member) const;
};

Result<MixerSettings> LoadMixerSettings(const std::filesystem::path& file,
                                        const SettingOverrides& overrides = {});
Result<ControllerSettings> LoadControllerSettings(const std::filesystem::path& file,
                                                  const SettingOverrides& overrides = {});
Result<EtcdSettings> LoadEtcdSettings(const std::filesystem::path& file,
                                      const SettingOverrides& overrides = {});

// The groups of keys that a cluster's topology file shares with these files.
void VisitExtraClientAddresses(ConfigVisitor& visitor, ExtraClientAddresses& addresses);
void VisitEngineKeys(ConfigVisitor& visitor, MixEngineConfig& engine);
void VisitMapKeys(ConfigVisitor& visitor, std::vector<std::string>& sites, Policy& policy,
                  WorldSettings& world);
void VisitCapacitySourceKey(ConfigVisitor& visitor, CapacitySource& source);
// The key "site", whose value is one of `sites`.
void VisitSiteKey(ConfigVisitor& visitor, const std::vector<std::string>& sites, SiteId& site);

// Each returns the TOML text that loads as `settings`.
std::string FormatSettings(MixerSettings settings);
std::string FormatSettings(ControllerSettings settings);
std::string FormatSettings(EtcdSettings settings);

}  // namespace localemix
