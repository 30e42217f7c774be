#include "server/config/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "controller/command_planner.h"
#include "net/socket_address.h"
#include "server/admin/admin_json.h"

namespace localemix {
namespace {

constexpr float kMinReferenceDistance = 0.1F;

void VisitServerKeys(ConfigVisitor& visitor, ServerSettings& server) {
  visitor.VisitInteger(RequireKey("node_id"), server.node_id, 1, UINT32_MAX);
  visitor.VisitAddress(RequireKey("listen"), server.listen);
  visitor.VisitAddress(RequireKey("http_listen"), server.http_listen);
  visitor.VisitPath(RequireKey("secrets_directory"), server.secrets_directory);
}

void VisitAdvertisedAddress(ConfigVisitor& visitor, const ConfigKey& key, Address& address) {
  visitor.VisitAddress(key, address);
  if (const Result<> result = CheckAdvertisedAddress(address); !result)
    visitor.CheckValue(key.name, false, result.error());
}

// `used_ids` holds the IDs of the preceding members.
void VisitPeerKeys(ConfigVisitor& visitor, Member& member, std::set<NodeId>& used_ids) {
  visitor.VisitInteger(RequireKey("id"), member.id, 1, UINT32_MAX);
  visitor.CheckValue("id", used_ids.insert(member.id).second, "another member has this ID");
  VisitAdvertisedAddress(visitor, RequireKey("peer_address"), member.peer_address);
}

void VisitKeys(ConfigVisitor& visitor, MixerSettings& settings) {
  VisitServerKeys(visitor, settings.server);
  visitor.VisitPath(RequireKey("data_directory"), settings.data_directory);
  visitor.VisitInteger(AllowKey("threads"), settings.threads, 0, kMaxMixerThreads);
  visitor.VisitText(AllowKey("xdp_interface"), settings.xdp_interface,
                    [&](const std::string& text) -> Result<> {
                      settings.xdp_interface = text;
                      return {};
                    });
  VisitEngineKeys(visitor, settings.engine);
  std::set<NodeId> ids;
  const auto visit_controller = [&](ConfigVisitor& table, Member& controller) {
    controller.role = MemberRole::kController;
    VisitPeerKeys(table, controller, ids);
  };
  visitor.VisitTables(RequireKey("controllers"), settings.controllers, visit_controller);
  visitor.CheckValue("node_id", !ids.contains(settings.server.node_id), "a controller has this ID");
}

void VisitKeys(ConfigVisitor& visitor, ControllerSettings& settings) {
  VisitServerKeys(visitor, settings.server);
  visitor.VisitPath(AllowKey("backup_directory"), settings.backup_directory);
  visitor.VisitAddresses(RequireKey("etcd_endpoints"), settings.etcd_endpoints);
  VisitMapKeys(visitor, settings.sites, settings.policy, settings.world);
  std::set<NodeId> ids;
  const auto visit_member = [&](ConfigVisitor& table, Member& member) {
    VisitPeerKeys(table, member, ids);
    table.VisitEnum(RequireKey("role"), member.role, kMemberRoleNames);
    VisitSiteKey(table, settings.sites, member.site);
    if (member.role == MemberRole::kController) {
      member.client_address = member.peer_address;
      return;
    }
    VisitAdvertisedAddress(table, RequireKey("client_address"), member.client_address);
    VisitExtraClientAddresses(table, member.extra_client_addresses);
    table.VisitInteger(RequireKey("capacity"), member.capacity, 1, kMaxMixerCapacity);
    VisitCapacitySourceKey(table, member.capacity_source);
  };
  visitor.VisitTables(RequireKey("members"), settings.members, visit_member);
}

void VisitKeys(ConfigVisitor& visitor, EtcdSettings& settings) {
  visitor.VisitName(RequireKey("name"), settings.name);
  visitor.VisitAddress(RequireKey("peer_listen"), settings.peer_listen);
  visitor.VisitAddress(RequireKey("client_listen"), settings.client_listen);
  visitor.VisitAddress(RequireKey("supervisor_listen"), settings.supervisor_listen);
  visitor.VisitPath(RequireKey("secrets_directory"), settings.secrets_directory);
  visitor.VisitPath(RequireKey("data_directory"), settings.data_directory);
  std::set<std::string> names;
  const auto visit_member = [&](ConfigVisitor& table, EtcdMember& member) {
    table.VisitName(RequireKey("name"), member.name);
    table.CheckValue("name", names.insert(member.name).second, "another member has this name");
    VisitAdvertisedAddress(table, RequireKey("peer_address"), member.peer_address);
    VisitAdvertisedAddress(table, RequireKey("client_address"), member.client_address);
    VisitAdvertisedAddress(table, RequireKey("supervisor_address"), member.supervisor_address);
  };
  visitor.VisitTables(RequireKey("members"), settings.members, visit_member);
  visitor.CheckValue("name", names.erase(settings.name) == 1, "no member has this name");
  visitor.VisitInteger(AllowKey("min_recovery_disks"), settings.min_recovery_disks, 0,
                       std::ssize(settings.members));
  visitor.VisitEnum(AllowKey("min_recovery_disks_scope"), settings.min_recovery_disks_scope,
                    kPermissionScopeNames);
  visitor.VisitNames(AllowKey("lost_members"), settings.lost_members);
  visitor.CheckValue("lost_members", 2 * settings.lost_members.size() < settings.members.size(),
                     "a majority of the members must remain");
  for (const std::string& name : settings.lost_members) {
    visitor.CheckValue("lost_members", names.contains(name),
                       fmt::format("{} is not one of {}", QuoteText(name), fmt::join(names, ", ")));
  }
}

template <typename Settings>
Result<Settings> ReadSettings(const std::filesystem::path& file, const SettingOverrides& overrides,
                              Settings settings = {}) {
  const auto schema = [&](ConfigVisitor& visitor) { VisitKeys(visitor, settings); };
  return ReadConfigFile(file, overrides, schema).map([&] { return settings; });
}

}  // namespace

void VisitEngineKeys(ConfigVisitor& visitor, MixEngineConfig& engine) {
  visitor.VisitEnum(AllowKey("codec"), engine.codec, kCodecNames);
  visitor.VisitInteger(AllowKey("complexity"), engine.complexity, 0, 10);
  visitor.VisitInteger(AllowKey("bitrate"), engine.bitrate, kMinMixBitrate, kMaxMixBitrate);
  visitor.VisitInteger(AllowKey("sample_rate"), engine.sample_rate, 24'000, 48'000);
  visitor.CheckValue("sample_rate", engine.sample_rate % 24'000 == 0, "expected 24000 or 48000");
}

void VisitExtraClientAddresses(ConfigVisitor& visitor, ExtraClientAddresses& addresses) {
  const ConfigKey key = AllowKey("extra_client_addresses");
  std::vector<Address> values(addresses.begin(), addresses.end());
  visitor.VisitAddresses(key, values);
  const Result<> result = CheckAdvertisedAddresses(values, kMaxExtraClientAddresses);
  if (!result) return visitor.CheckValue(key.name, false, result.error());
  addresses.assign(values.begin(), values.end());
}

void VisitMapKeys(ConfigVisitor& visitor, std::vector<std::string>& sites, Policy& policy,
                  WorldSettings& world) {
  visitor.VisitNames({.name = "sites", .is_required = sites.empty()}, sites);
  visitor.CheckValue("sites", !sites.empty() && sites.size() <= kMaxSites,
                     fmt::format("expected 1 to {} sites, not {}", kMaxSites, sites.size()));
  for (const std::string& name : sites) {
    if (const Result<> result = CheckSiteName(name); !result)
      visitor.CheckValue("sites", false, result.error());
  }
  std::vector<std::string_view> policy_names;
  for (uint8_t value = 0; value <= ToInteger(Policy::kMaxValue); ++value) {
    policy_names.push_back(FormatPolicy(Policy{value}));
  }
  visitor.VisitEnum(AllowKey("policy"), policy, policy_names);
  visitor.VisitFloat(AllowKey("hearing_range"), world.hearing_range, kMinHearingRange,
                     kMaxHearingRange);
  visitor.VisitFloat(AllowKey("reference_distance"), world.reference_distance,
                     kMinReferenceDistance, kMaxHearingRange);
  for (const char* name : {"hearing_range", "reference_distance"}) {
    visitor.CheckValue(name, world.reference_distance < world.hearing_range,
                       fmt::format("reference_distance {} is not below hearing_range {}",
                                   world.reference_distance, world.hearing_range));
  }
  visitor.VisitEnum(AllowKey("attenuation_curve"), world.curve, kAttenuationCurveNames);
}

void VisitCapacitySourceKey(ConfigVisitor& visitor, CapacitySource& source) {
  visitor.VisitEnum(AllowKey("capacity_source"), source, kCapacitySourceNames);
}

void VisitSiteKey(ConfigVisitor& visitor, const std::vector<std::string>& sites, SiteId& site) {
  visitor.VisitEnum(RequireKey("site"), site, sites);
}

Result<MixerSettings> LoadMixerSettings(const std::filesystem::path& file,
                                        const SettingOverrides& overrides) {
  return ReadSettings<MixerSettings>(file, overrides);
}

Result<ControllerSettings> LoadControllerSettings(const std::filesystem::path& file,
                                                  const SettingOverrides& overrides) {
  ControllerSettings defaults;
  defaults.backup_directory = file.parent_path() / defaults.backup_directory;
  return ReadSettings(file, overrides, defaults);
}

const EtcdMember& EtcdSettings::GetOwnMember() const {
  const auto self = std::find_if(members.begin(), members.end(),
                                 [&](const EtcdMember& member) { return member.name == name; });
  LOCALEMIX_CHECK(self != members.end());
  return *self;
}

bool EtcdSettings::IsLost(const EtcdMember& member) const {
  return std::find(lost_members.begin(), lost_members.end(), member.name) != lost_members.end();
}

Result<EtcdSettings> LoadEtcdSettings(const std::filesystem::path& file,
                                      const SettingOverrides& overrides) {
  return ReadSettings<EtcdSettings>(file, overrides);
}

std::string FormatSettings(MixerSettings settings) {
  return FormatConfigFile([&](ConfigVisitor& visitor) { VisitKeys(visitor, settings); });
}

std::string FormatSettings(ControllerSettings settings) {
  return FormatConfigFile([&](ConfigVisitor& visitor) { VisitKeys(visitor, settings); });
}

std::string FormatSettings(EtcdSettings settings) {
  return FormatConfigFile([&](ConfigVisitor& visitor) { VisitKeys(visitor, settings); });
}

}  // namespace localemix
