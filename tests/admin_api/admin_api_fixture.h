#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/recording.h"
#include "server/admin/admin_api.h"
#include "tests/support/control_plane.h"

namespace localemix {

inline constexpr char kSignedUpdate[] =
    "lms1.AQIBkpSl3L6wlQYAAACgQAAAAAAAAAAAkpSl3L6wlQYAACBBAAAAANQFB3n2rXwyaXy16I9oU9k";

// Sends requests to a follower, in a cluster with players 1 and 2.
class AdminApiFixture : public testing::Test, public ControlPlane {
 protected:
  void SetUp() override {
    for (const auto& [id, host] : controllers) apis_.try_emplace(id, host->controller);
    mixers[NodeId{1}]->listeners = {
        {.player_id = PlayerId{1}, .site_delays = {{50, 900, 900, 900, 900}}}};
    mixers[NodeId{2}]->listeners = {{.player_id = PlayerId{2},
                                     .position = {3, 4, 0},
                                     .cohort = SiteId{1},
                                     .site_delays = {{900, 70, 900, 900, 900}}}};
    network.RunFor(5s);
    receiver_ = FindFollower();
  }

  HttpResponse SendRequest(const AdminRequest& request) {
    std::optional<HttpResponse> response;
    apis_.at(receiver_).HandleRequest(request,
                                      [&](const HttpResponse& value) { response = value; });
    network.RunUntil([&] { return response.has_value(); }, 6s);
    return response.value();
  }

  nlohmann::json FetchJson(const AdminRequest& request) {
    const HttpResponse response = SendRequest(request);
    EXPECT_EQ(response.status, 200) << response.body;
    return nlohmann::json::parse(response.body);
  }

  void ExpectError(const AdminRequest& request, int expected_status,
                   const std::string& expected_text) {
    const HttpResponse response = SendRequest(request);
    EXPECT_EQ(response.status, expected_status) << response.body;
    EXPECT_THAT(nlohmann::json::parse(response.body).value("error", ""),
                testing::HasSubstr(expected_text));
  }

  // `holder` has `frames`, and the other mixers have none.
  void AnswerRecordingQueries(const ReportingMixer& holder,
                              const std::vector<RecordedFrame>& frames) {
    for (const auto& [id, mixer] : mixers) {
      const auto answer_query =
          [&peers = mixer->network,
           reply = RecordingReply{0, true,
                                  mixer.get() == &holder ? frames : std::vector<RecordedFrame>()}](
              TimePoint, NodeId sender, ByteView bytes) mutable {
            RecordingQuery query;
            ASSERT_TRUE(Deserialize(bytes, query));
            reply.query_id = query.id;
            peers.SendReliableMessage(sender, PeerChannel::kRecording, Serialize(reply));
          };
      mixer->network.SetHandler(PeerChannel::kRecording, answer_query);
    }
  }

  std::map<NodeId, AdminApi> apis_;
  NodeId receiver_{};
};

}  // namespace localemix
