#include "workload/open_world.h"

#include "workload/distributions.h"
#include "workload/mobility.h"
#include "workload/squad_voices.h"

namespace localemix {
namespace {

constexpr size_t kMaxSquadSize = 4;
constexpr float kSquadRadius = 6;
constexpr double kSameContinentProbability = 0.8;
constexpr Duration kMeanSessionDuration = 50min;  // 2% leave each minute.
constexpr Duration kStampedeDuration = 1250ms;

constexpr SquareArea kPlaza{{}, 70};
constexpr double kSmallCrowdShare = 0.02;
constexpr Duration kCheerDuration = 3s;
constexpr Duration kCheerInterval = 20s;
constexpr Duration kMaxCheerLag = 300ms;
// Together with the 10% who talk anyway, 70% cheer.
constexpr double kCheerProbability = 2.0 / 3;

struct Squad {
  SquadPath path;
  Continent continent{};  // The leader's.
  // The squad is in the plaza between these times.
  Duration plaza_start{};
  Duration plaza_end{};
  bool is_in_stampede = false;
};

class OpenWorldGenerator {
 public:
  OpenWorldGenerator(const ScenarioConfig& config, const Population& population,
                     OpenWorldEvents events)
      : config_(config),
        population_(population),
        event_(events.plaza),
        has_stampede_(events.has_stampede),
        has_channels_(events.has_channels),
        random_(config.seed),
        layout_(random_, config.player_count) {}

  std::vector<TracePlayer> GeneratePlayers() {
    for (size_t squad_index = 0, online_count = 0; online_count < config_.player_count;
         ++squad_index) {
      const size_t first_index = players_.size();
      const Squad squad = DrawSquad(online_count);
      const size_t size =
          std::min(1 + random_() % kMaxSquadSize, config_.player_count - online_count);
      for (size_t index = 0; index < size; ++index) {
        const bool is_local = index == 0 || random_.DrawFraction() < kSameContinentProbability;
        const Continent continent = is_local ? squad.continent : population_.DrawContinent(random_);
        const bool is_far_away = has_channels_ && random_() % 3 == 0;
        AddMemberSessions(is_far_away ? DrawSquad(online_count) : squad, continent);
      }
      for (size_t index = first_index; has_channels_ && index < players_.size(); ++index)
        DrawSquadVoice(random_, squad_index, config_.duration, players_[index]);
      online_count += size;
    }
    return std::move(players_);
  }

 private:
  Squad DrawSquad(size_t online_count) {
    const bool starts_in_plaza = event_ == PlazaEvent::kSmallCrowd &&
                                 static_cast<double>(online_count) <
                                     kSmallCrowdShare * static_cast<double>(config_.player_count);
    Squad squad{SquadPath(random_, starts_in_plaza ? kPlaza : layout_.DrawArea(random_)),
                population_.DrawContinent(random_)};
    squad.is_in_stampede = has_stampede_ && online_count >= config_.player_count / 2;
    if (starts_in_plaza) {
      squad.plaza_end = config_.duration;
      squad.path.RoamArea(config_.duration);
    } else if (event_ == PlazaEvent::kTeleport) {
      TeleportToPlaza(squad);
    } else if (event_ != PlazaEvent::kNone && event_ != PlazaEvent::kSmallCrowd) {
      VisitPlaza(squad);
    }
    squad.path.RoamWorld(layout_, config_.duration);
    return squad;
  }

  void TeleportToPlaza(Squad& squad) const {
    squad.plaza_start = std::chrono::floor<std::chrono::milliseconds>(config_.duration / 6);
    squad.plaza_end = config_.duration;
    squad.path.RoamArea(squad.plaza_start);
    squad.path.TeleportToArea(kPlaza);
    squad.path.RoamArea(squad.plaza_end);
  }

  void VisitPlaza(Squad& squad) {
    const Duration end = config_.duration;
    squad.plaza_start = end / 3;
    squad.plaza_end = event_ == PlazaEvent::kGatherAndDisperse
                          ? DrawUniformDuration(random_, end * 2 / 3, end * 5 / 6)
                          : end;
    squad.path.RoamArea(DrawUniformDuration(random_, {}, end / 6));
    squad.path.ApproachArea(event_ == PlazaEvent::kGatherOnPoint ? SquareArea{} : kPlaza,
                            DrawUniformDuration(random_, end / 12, end / 6));
    squad.path.RoamArea(squad.plaza_end);
    if (squad.plaza_end < end) squad.path.TeleportToArea(layout_.DrawArea(random_));
  }

  // Adds a member and, whenever one leaves, a successor with a new ID.
  void AddMemberSessions(const Squad& squad, Continent continent) {
    const float radius = event_ == PlazaEvent::kGatherOnPoint ? 0 : kSquadRadius;
    Duration start{};
    if (squad.is_in_stampede) {
      start = std::chrono::floor<std::chrono::milliseconds>(config_.duration / 3) +
              DrawUniformDuration(random_, {}, kStampedeDuration);
    }
    while (start < config_.duration) {
      const Duration end = std::min(config_.duration,
                                    start + DrawExponentialDuration(random_, kMeanSessionDuration));
      TracePlayer player{
          .id = PlayerId{players_.size() + 1},
          .city = population_.DrawCity(random_, continent),
          .waypoints = squad.path.GetMemberWaypoints(DrawOffset(random_, radius), start, end),
          .talk_spurts = DrawTalkSpurts(random_, start, end)};
      DrawAccessLink(random_, player);
      AddCheers(std::max(start, squad.plaza_start), std::min(end, squad.plaza_end), player);
      players_.push_back(std::move(player));
      start = end;
    }
  }

  // One cheer starts in the middle of the trace, and the others at multiples of kCheerInterval
  // from it.
  void AddCheers(Duration start, Duration end, TracePlayer& player) {
    const Duration phase =
        std::chrono::floor<std::chrono::milliseconds>(config_.duration / 2 % kCheerInterval);
    for (Duration cheer = phase; cheer < end; cheer += kCheerInterval) {
      if (cheer < start || random_.DrawFraction() >= kCheerProbability) continue;
      const Duration onset = cheer + DrawUniformDuration(random_, {}, kMaxCheerLag);
      if (onset < end) player.talk_spurts.push_back({onset, std::min(onset + kCheerDuration, end)});
    }
    MergeTalkSpurts(player.talk_spurts);
  }

  const ScenarioConfig& config_;
  const Population& population_;
  PlazaEvent event_;
  bool has_stampede_;
  bool has_channels_;
  Random random_;
  WorldLayout layout_;
  std::vector<TracePlayer> players_;
};

}  // namespace

std::vector<TracePlayer> GenerateOpenWorld(const ScenarioConfig& config,
                                           const Population& population, OpenWorldEvents events) {
  return OpenWorldGenerator(config, population, events).GeneratePlayers();
}

}  // namespace localemix
