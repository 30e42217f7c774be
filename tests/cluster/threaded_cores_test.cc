#include <gtest/gtest.h>

#include "controller/controller.h"
#include "localemix/localemix.h"
#include "net/socket_group.h"
#include "server/mixer_driver.h"
#include "simulator/memory_map_store.h"
#include "simulator/random_core_policy.h"
#include "tests/net/test_sockets.h"

namespace localemix {
namespace {

using ClientHandle = std::unique_ptr<localemix_client, decltype(&localemix_disconnect)>;

class NullEpochStore final : public EpochStore {
  void StoreEpoch(Epoch /*epoch*/) override {}
  Epoch GetStoredEpoch() const override { return {}; }
};

// A controller and a mixer in this process. The mixer keeps moving attachments between its threads.
class ThreadedCoresTest : public testing::Test {
 protected:
  static constexpr size_t kCoreCount = 4;

  ~ThreadedCoresTest() override { controller_loop_.Stop(); }

  ClientHandle ConnectPlayer(PlayerId id) {
    const UnixTime now = ReadWallClock();
    const std::string token =
        FormatToken(MintToken(keys_.keys[0], {id, 1, now, now + 1h, Key{static_cast<uint8_t>(id)}},
                              {.player_id = id, .version = now, .position_time = now},
                              {mixer_member_.client_address})
                        .value());
    const localemix_config config{.token = token.c_str(), .transmit_mode = LOCALEMIX_TRANSMIT_ON};
    localemix_client* client = nullptr;
    EXPECT_EQ(localemix_connect(&config, &client), LOCALEMIX_OK);
    return {client, localemix_disconnect};
  }

  MixerStatus GetStatus() const { return driver_.GetSnapshot().status; }

 private:
  static Member MakeMember(NodeId id, MemberRole role, const UdpSocket& socket) {
    return {id,
            role,
            MemberState::kActive,
            SiteId{},
            socket.GetLocalAddress(),
            socket.GetLocalAddress(),
            100};
  }

  KeyRing keys_{{{1, Key{1}}}};
  std::vector<UdpSocket> mixer_sockets_ =
      BindSocketGroup(ParseAddress("127.0.0.1:0").value(), kCoreCount,
                      {MakeFirstByte(PacketType::kUplink), kCoreIndexOffset})
          .value();
  UdpSocket controller_socket_ = BindLoopback();
  Member mixer_member_ = MakeMember(NodeId{1}, MemberRole::kMixer, mixer_sockets_[0]);
  Member controller_member_ = MakeMember(NodeId{2}, MemberRole::kController, controller_socket_);
  UdpSink controller_sink_{controller_socket_};
  EventLoop controller_loop_{controller_socket_, controller_sink_};
  MemoryMapDatabase database_;
  MemoryMapStore store_{database_, 1ms};
  TaskRunner task_runner_;
  Controller controller_{{.node_id = controller_member_.id,
                          .initial_map = InitialMap{.site_names = {"A"},
                                                    .members = {mixer_member_, controller_member_}},
                          .peer_keys = keys_,
                          .clock_origin = ReadClockOrigin()},
                         controller_sink_,
                         store_,
                         task_runner_};
  std::jthread controller_thread_{[this] { controller_loop_.Run(controller_); }};
  NullEpochStore epoch_store_;
  MixerDriver driver_{{.node_id = mixer_member_.id,
                       .controllers = {controller_member_},
                       .token_keys = keys_,
                       .peer_keys = keys_,
                       .clock_origin = ReadClockOrigin(),
                       .seed = 1},
                      mixer_sockets_,
                      epoch_store_,
                      std::make_unique<RandomCorePolicy>(kCoreCount, 200ms, 1)};
};

// Under ThreadSanitizer, a race ends the test.
TEST_F(ThreadedCoresTest, PlayersHearEachOtherWhileTheyMigrate) {
  ASSERT_TRUE(WaitUntil([&] { return GetStatus().is_serving; }, 30s));
  std::vector<ClientHandle> players;
  for (uint64_t id = 1; id <= 6; ++id) players.push_back(ConnectPlayer(PlayerId{id}));
  const std::jthread microphone_thread([&](const std::stop_token& stop_token) {
    std::array<float, kFrameSamples> samples{};
    for (size_t index = 0; index < samples.size(); ++index)
      samples[index] = index % 40 < 20 ? 0.1F : -0.1F;
    for (TimePoint time = ReadClock(); !stop_token.stop_requested();
         SleepUntil(time += kFrameDuration)) {
      for (const ClientHandle& speaker : std::span(players).first(2))
        localemix_push_microphone(speaker.get(), samples.data(), samples.size());
    }
  });

  for (size_t index = 0; index < players.size(); ++index) {
    const auto poll_speaker_level = [&] {
      bool has_level = false;
      for (localemix_event event{}; localemix_poll_event(players[index].get(), &event);)
        has_level |= event.type == LOCALEMIX_EVENT_SPEAKER_LEVEL;
      return has_level;
    };
    ASSERT_TRUE(WaitUntil([&] { return GetStatus().migrations > 3 * index; }, 60s));
    poll_speaker_level();
    EXPECT_TRUE(WaitUntil(poll_speaker_level, 60s)) << "player " << index + 1;
  }
  EXPECT_GT(GetStatus().active_core_count, 1U);
}

}  // namespace
}  // namespace localemix
