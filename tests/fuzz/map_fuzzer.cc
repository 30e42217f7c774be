// Map deltas and backups. A map must answer lookups, and equal the map built from its snapshot.

#include "map/map_backup.h"
#include "tests/fuzz/fuzzed_cluster.h"
#include "tests/fuzz/fuzzer.h"

namespace localemix {
namespace {

const LocaleMap& GetLiveMap() {
  static const LocaleMap map = RunFuzzedCluster(FuzzedLink::kUplink, {});
  return map;
}

void CheckChange(LocaleMap map, const MapChange& change) {
  LOCALEMIX_CHECK(map.ApplyDelta(map.MakeDelta(change)));
  for (const float coordinate : {0.0F, 3.0F, -5000.0F, kMaxCoordinate}) {
    for (const SiteId site : {SiteId{0}, SiteId{1}, SiteId{kMaxSites - 1}}) {
      const ListenerKey listener{PlayerId{1}, {}, {coordinate, coordinate, 0}, site};
      const NodeId owner = map.FindAssignment(listener).owner;
      LOCALEMIX_CHECK(owner == kNoNode || map.FindMember(owner) != nullptr);
      map.FindSiteMixer(listener, site);
      map.FindStandbySite(listener.player_id, {{10, 20, 30}}, site);
    }
  }
  LocaleMap copy;
  LOCALEMIX_CHECK(copy.ApplyDelta(DecodeDelta(EncodeDelta(map.MakeSnapshot())).value()));
  LOCALEMIX_CHECK(copy.GetVersion() == map.GetVersion());
}

}  // namespace

std::vector<Bytes> MakeSeedInputs() {
  return {EncodeDelta(GetLiveMap().MakeSnapshot()), EncodeBackup(GetLiveMap())};
}

void RunFuzzInput(ByteView input) {
  const Result<MapDelta> delta = DecodeDelta(input);
  const Result<MapChange> change = delta ? delta->change : DecodeBackup(input);
  if (!change) return;
  CheckChange({}, *change);
  CheckChange(GetLiveMap(), *change);
}

}  // namespace localemix
