#include "tests/fuzz/fuzzed_cluster.h"

#include <deque>

#include "base/serialization.h"
#include "client/client.h"
#include "codec/tagged_codec.h"
#include "controller/controller.h"
#include "peer/peer_datagram.h"
#include "peer/peer_packet.h"
#include "simulator/interleaved_mixer.h"
#include "simulator/memory_map_store.h"
#include "tests/fuzz/datagram_mutator.h"
#include "tests/support/reporting_mixer.h"
#include "tests/support/virtual_network.h"

namespace localemix {
namespace {

constexpr ChannelId kChannelId{1};
constexpr uint32_t kMixerCount = 3;
constexpr uint32_t kControllerIndex = kMixerCount + 1;
constexpr uint32_t kFirstPlayerIndex = 10;
constexpr uint32_t kPlayerCount = 3;
constexpr UnixTime kStartTime{500'000h};

enum class Event : uint8_t {
  kPause,
  kDegradeLinks,
  kRestartMixer,
  kOverloadMixer,
  kLogInAgain,
  kMove,
  kSanction,
  kTeleport,
  kCount
};

Address MakeAddress(uint32_t index) { return VirtualNetwork::MakeAddress(index); }

class NullCipher final : public Cipher {
  CipherSuite GetPreferredSuite() const override { return CipherSuite::kAes256Gcm; }
  void Encrypt(const PacketKey& /*key*/, uint64_t /*nonce*/, ByteView /*associated_data*/,
               ByteView plaintext, MutableByteView output) const override {
    std::fill(std::copy(plaintext.begin(), plaintext.end(), output.begin()), output.end(), 0);
  }
  bool Decrypt(const PacketKey& /*key*/, uint64_t /*nonce*/, ByteView /*associated_data*/,
               ByteView ciphertext, MutableByteView output) const override {
    std::copy(ciphertext.begin(), ciphertext.end() - kAuthenticationTagSize, output.begin());
    return true;
  }
};

// Edits the packets that one node sends on the fuzzed link.
struct MutatingSink final : DatagramSink {
  MutatingSink(DatagramSink& sink, FuzzedLink link, DatagramMutator& mutator)
      : sink(sink), link(link), mutator(mutator) {}

  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override {
    if (ClassifyDatagram(destination, datagram) != link)
      return sink.SendBefore(destination, datagram, deadline);
    for (const ByteView packet : SplitPeerDatagram(datagram))
      sink.SendBefore(destination, mutator.MutateDatagram(packet), deadline);
  }

  static std::optional<FuzzedLink> ClassifyDatagram(const Address& destination, ByteView datagram) {
    const std::optional<PacketType> type = PeekPacketType(datagram);
    if (type == PacketType::kUplink) return FuzzedLink::kUplink;
    if (type == PacketType::kDownlink) return FuzzedLink::kDownlink;
    if (type != PacketType::kPeer) return std::nullopt;
    return destination == MakeAddress(kControllerIndex) ? FuzzedLink::kPeerToController
                                                        : FuzzedLink::kPeerToMixer;
  }

  DatagramSink& sink;
  FuzzedLink link;
  DatagramMutator& mutator;
};

class FuzzedCluster : ClientObserver {
 public:
  FuzzedCluster(FuzzedLink link, ByteView script) : link_(link), steps_(ParseScript(script)) {
    network_.SetLinkFunction(std::bind_front(&FuzzedCluster::GetLink, this));
    StartServers();
    network_.RunFor(500ms);
    for (uint32_t index = 0; index < kPlayerCount; ++index) StartClient(kFirstPlayerIndex + index);
  }

  // Returns the number of mixes that were played after the failover.
  size_t RunScenario() {
    TalkFor(1600ms);
    LOCALEMIX_CHECK(clients_[0].SetSpeakerVolume(PlayerId{kFirstPlayerIndex + 1}, 2));
    LOCALEMIX_CHECK(clients_[1].BlockPlayer(PlayerId{kFirstPlayerIndex + 2}));
    TeleportPlayer(clients_[0], kFirstPlayerIndex, kFirstPlayerIndex);
    TalkFor(400ms);
    mixers_[0].StartDrain();
    TalkFor(1s);
    network_.RemoveNode(MakeAddress(2));
    TalkFor(800ms);
    mix_count_ = 0;
    TalkFor(200ms);
    return mix_count_;
  }

  const LocaleMap& GetMap() const { return mixers_.back().GetMap(); }

 private:
  void StartServers() {
    InitialMap map{.site_names = {"Even", "Odd"}};
    for (uint32_t index = 1; index <= kControllerIndex; ++index) {
      map.members.push_back(
          {NodeId{index}, index == kControllerIndex ? MemberRole::kController : MemberRole::kMixer,
           MemberState::kActive, static_cast<SiteId>(index % 2), MakeAddress(index),
           MakeAddress(index), 100});
    }
    controller_.emplace(ControllerConfig{.node_id = NodeId{kControllerIndex},
                                         .initial_map = map,
                                         .peer_keys = keys_,
                                         .clock_origin = kStartTime,
                                         .cipher = &cipher_},
                        MakeSink(kControllerIndex), store_, task_runner_);
    network_.AddNode(MakeAddress(kControllerIndex), *controller_);
    controller_member_ = map.members.back();
    for (uint32_t index = 1; index <= kMixerCount; ++index) StartMixer(index);
  }

  void StartMixer(uint32_t index) {
    const MixerConfig config{.node_id = NodeId{index},
                             .controllers = {controller_member_},
                             .token_keys = keys_,
                             .peer_keys = keys_,
                             .engine = {.codec = Codec::kTagged},
                             .clock_origin = kStartTime,
                             .seed = mixers_.size() + 1,
                             .cipher = &cipher_};
    network_.AddNode(
        MakeAddress(index),
        mixers_.emplace_back(config, MakeSink(index), epoch_stores_[index - 1],
                             InterleavingConfig{.core_count = index, .migration_interval = 1s}));
  }

  void StartClient(uint32_t index) {
    const uint32_t address_index = kFirstPlayerIndex + clients_.size();
    const Identity identity{PlayerId{index}, address_index, kStartTime, kStartTime + 60s};
    const ConnectToken token =
        MintToken(keys_.keys[0], identity, MakeState(index), {MakeAddress(1), MakeAddress(2)})
            .value();
    ClientObserver& observer = *this;
    network_.AddNode(
        MakeAddress(address_index),
        clients_.emplace_back(GetTime(), ClientConfig{token, kStartTime, address_index, &cipher_},
                              MakeSink(address_index), observer));
    LOCALEMIX_CHECK(
        clients_.back().SetVoiceTargets(/*is_proximity=*/true, {&kChannelId, index % 2}));
  }

  void TalkFor(Duration duration) {
    for (; duration > 0us; duration -= kFrameDuration, ++sequence_) {
      RunDueSteps();
      network_.RunFor(kFrameDuration);
      for (uint32_t index = 1; index < kPlayerCount; ++index) {
        clients_[index].SendVoiceFrame(
            GetTime(), GetTime() - kFrameDuration, sequence_,
            MakeTaggedFrame(PlayerId{kFirstPlayerIndex + index}, sequence_));
      }
    }
  }

  void RunDueSteps() {
    for (auto [first, last] = recoveries_.equal_range(sequence_); first != last; ++first) {
      first->second();
    }
    for (const ScriptStep& step : steps_) {
      if (step.start_frame != sequence_) continue;
      step.IsEvent() ? RunEvent(step) : mutator_.StartEdit(step);
    }
  }

  // Leads the cluster into states that its own packets alone do not.
  void RunEvent(const ScriptStep& step) {
    const uint32_t mixer_index = 1 + step.index % kMixerCount;
    const uint32_t player_index = kFirstPlayerIndex + step.index % kPlayerCount;
    const Address server = MakeAddress(1 + step.index % kControllerIndex);
    const Address node = step.index < 192 ? server : MakeAddress(player_index);
    const uint32_t end_frame = sequence_ + 1 + step.extent % 64;
    Client& client = clients_[step.index % kPlayerCount];
    switch (static_cast<Event>(step.target % ToInteger(Event::kCount))) {
      case Event::kPause:
        network_.PauseNode(server);
        recoveries_.emplace(end_frame, [this, server] { network_.ResumeNode(server); });
        break;
      case Event::kDegradeLinks:
        faulty_links_[node] = {.delay = 1ms + 1ms * step.argument,
                               .jitter = 4ms * (step.operation / 16),
                               .loss_probability = step.operation % 4 / 3.0};
        recoveries_.emplace(end_frame, [this, node] { faulty_links_.erase(node); });
        break;
      case Event::kRestartMixer:
        return StartMixer(mixer_index);
      case Event::kOverloadMixer:
        return mixers_[mixer_index - 1].SetUtilization(GetTime(), step.argument / 192.0);
      case Event::kLogInAgain:
        if (clients_.size() < 2 * size_t{kPlayerCount}) StartClient(player_index);
        break;
      case Event::kMove:
        std::ignore = client.SetPose(GetTime(), {{static_cast<float>(step.argument)},
                                                 {static_cast<float>(step.operation % 16)}});
        break;
      case Event::kSanction:
        return controller_->SubmitCommand(
            UpdateSanction{PlayerId{player_index}, step.operation % 2 == 0, step.argument < 32},
            [](const CommandResult& /*result*/) {});
      default:
        return TeleportPlayer(client, player_index, 4.0F * static_cast<float>(step.argument));
    }
  }

  void TeleportPlayer(Client& client, uint32_t index, float x) {
    PlayerState state = MakeState(index);
    state.position.x = x;
    state.version += Duration{++teleport_count_};
    // An edited downlink can give the client a state with a later version.
    LOCALEMIX_CHECK(client.ApplySignedState(GetTime(), SignPlayerState(keys_.keys[0], state)) ||
                    link_ == FuzzedLink::kDownlink);
  }

  LinkConditions GetLink(const Address& source, const Address& destination) const {
    for (const Address& end : {source, destination}) {
      if (const auto fault = faulty_links_.find(end); fault != faulty_links_.end())
        return fault->second;
    }
    return {source.ip.back() % 2 == destination.ip.back() % 2 ? 1ms : 20ms};
  }

  PlayerState MakeState(uint32_t index) const {
    const UnixTime now = kStartTime + network_.GetElapsedTime();
    return {.player_id = PlayerId{index},
            .version = now,
            .position = {static_cast<float>(index)},
            .position_time = now,
            .is_audited = index == kFirstPlayerIndex,
            .channels = {{kChannelId, /*may_speak=*/true}}};
  }

  DatagramSink& MakeSink(uint32_t index) {
    return sinks_.emplace_back(network_.GetSink(MakeAddress(index)), link_, mutator_);
  }
  TimePoint GetTime() const { return TimePoint{network_.GetElapsedTime()}; }

  void PlayMix(const ScheduledMix& mix) override {
    LOCALEMIX_CHECK(mix.play_time >= GetTime() && mix.play_time < GetTime() + 1min);
    ++mix_count_;
  }
  void PlayChannelFrame(const ScheduledChannelFrame& frame) override {
    LOCALEMIX_CHECK(frame.play_time >= GetTime() && frame.play_time < GetTime() + 2min);
  }

  const NullCipher cipher_{};
  const KeyRing keys_{{{.id = 1}}};
  FuzzedLink link_;
  std::vector<ScriptStep> steps_;
  std::multimap<uint32_t, std::function<void()>> recoveries_;  // By frame.
  std::map<Address, LinkConditions> faulty_links_;
  DatagramMutator mutator_;
  VirtualNetwork network_;
  std::deque<MutatingSink> sinks_;
  MemoryMapDatabase database_;
  MemoryMapStore store_{database_, 2ms};
  TaskRunner task_runner_;
  std::array<FakeEpochStore, kMixerCount> epoch_stores_;
  std::optional<Controller> controller_;
  Member controller_member_;
  std::deque<InterleavedMixer> mixers_;
  std::deque<Client> clients_;
  uint32_t sequence_ = 0;
  size_t mix_count_ = 0;
  int teleport_count_ = 0;
};

}  // namespace

LocaleMap RunFuzzedCluster(FuzzedLink link, ByteView script) {
  FuzzedCluster cluster(link, script);
  const size_t mix_count = cluster.RunScenario();
  LOCALEMIX_CHECK(mix_count > 0 || !script.empty());
  return cluster.GetMap();
}

}  // namespace localemix
