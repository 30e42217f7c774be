#include "protocol/token.h"
#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

// The updates differ only in their MACs, which a controller does not verify.
Bytes MakeUpdate(uint8_t last_byte) {
  Bytes update = ParseSignedState(kSignedUpdate).value();
  update.back() = last_byte;
  return update;
}

class UpdateTest : public AdminApiFixture {
 protected:
  void SetUp() override {
    AdminApiFixture::SetUp();
    for (const auto& [id, mixer] : mixers) {
      mixer->follower.SetUpdateHandler(
          [this, &updates = updates_[id]](ByteView update) -> Result<> {
            if (std::ranges::equal(update, forged_update_)) return MakeError("its MAC is wrong");
            updates.emplace_back(update.begin(), update.end());
            return {};
          });
    }
  }

  static AdminRequest MakeRequest(const std::vector<Bytes>& updates) {
    AdminRequest request{"sendUpdates"};
    for (const Bytes& update : updates) request.body += FormatSignedState(update) + "\r\n\r\n";
    return request;
  }

  const Bytes first_update_ = MakeUpdate(1);
  const Bytes second_update_ = MakeUpdate(2);
  const Bytes forged_update_ = MakeUpdate(3);
  std::map<NodeId, std::vector<Bytes>> updates_;
};

TEST_F(UpdateTest, OneRequestCarriesThousands) {
  EXPECT_EQ(FetchJson(MakeRequest(std::vector(kMaxBulkPlayerCount, first_update_)))["update_count"],
            kMaxBulkPlayerCount);
  for (const auto& [id, updates] : updates_) EXPECT_EQ(updates.size(), kMaxBulkPlayerCount);
  ExpectError(MakeRequest(std::vector(kMaxBulkPlayerCount + 1, first_update_)), 400,
              "5001 updates");
}

TEST_F(UpdateTest, EveryMixerHasTheUpdatesBeforeTheResponseEvenWithoutAQuorum) {
  database.has_quorum = false;
  network.RunFor(5s);
  EXPECT_EQ(FetchJson(MakeRequest({first_update_, second_update_})),
            nlohmann::json({{"update_count", 2}}));
  for (const auto& [id, updates] : updates_) {
    EXPECT_THAT(updates, testing::ElementsAre(first_update_, second_update_));
  }
}

TEST_F(UpdateTest, ARejectionFailsOnlyItsOwnRequestOfABatch) {
  std::vector<HttpResponse> responses;
  const auto record_response = [&](const HttpResponse& response) { responses.push_back(response); };
  apis_.at(receiver_).HandleRequest(MakeRequest({first_update_}), record_response);
  apis_.at(receiver_).HandleRequest(MakeRequest({second_update_, forged_update_}), record_response);
  network.RunFor(1s);
  EXPECT_EQ(responses.at(0).status, 200);
  EXPECT_EQ(responses.at(1).status, 400);
  EXPECT_THAT(responses.at(1).body, testing::HasSubstr("update 2: its MAC is wrong"));
}

TEST_F(UpdateTest, TheResponseListsTheMixersThatDidNotAnswer) {
  KillNode(NodeId{5});
  EXPECT_EQ(FetchJson(MakeRequest({first_update_})).at("unreachable_mixers"),
            nlohmann::json::parse(R"([{"id": 5, "site": "Site 4"}])"));
  for (const uint32_t id : {1, 2, 3, 4}) KillNode(NodeId{id});
  ExpectError(MakeRequest({first_update_}), 504, "no mixer has confirmed");
}

TEST_F(UpdateTest, AMalformedLineIsNamedAndNothingIsSent) {
  AdminRequest request = MakeRequest({first_update_});
  request.body += "text";
  ExpectError(request, 400, "line 3");
  ExpectError(MakeRequest({}), 400, "one signed update on each line");
  network.RunFor(1s);
  EXPECT_TRUE(updates_[NodeId{1}].empty());
}

}  // namespace
}  // namespace localemix
