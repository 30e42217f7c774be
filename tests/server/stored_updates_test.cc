// The updates in a mixer's data directory.

#include <gmock/gmock.h>

#include "mixer/control/state_table.h"
#include "protocol/key_file.h"
#include "server/config/record_log.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

// Release 0.3.0, the first with `updates.v1`, wrote these. Its `localemix talk` applied the update
//
//   localemix token --player-id 5 --update --position 100,2,3 --instance 4 --max-speed 25
//       --performer --muted --block 8,9
constexpr std::string_view kReleasedKeys =
    "localemix-keys 1\n"
    "1 de8b6faf1a181a9a3129fa683aeea9a5756869793d0d28df8276820bfc843105 0 never\n";
constexpr std::string_view kReleasedToken =
    "lmt1.WwEBSQSvL_rk88ufvwORISbmpeNG12Sv9OxhpBSj89mUVR9Kq-PHsMJVwF8e0-IppAm_2tjxT19I6Ofh5LT3tsag_"
    "XAQHbfuQ2YxxiPixmpHdIHDScAmMp3vxj-"
    "5S5FYbNzIyUQodsGPu5xw4Ng4ShVVY5aurOhkEZ2gnzgBAQWq6Nz02K2yBgAAAAAAAAAAAAAAAACq6Nz02K2yBgAAIEEAA"
    "AAATHFzTzvI1uMbfMW7i1ATRwEAAAAAAAAAAAAA__9_AAAB6Dk";
constexpr std::string_view kReleasedUpdate =
    "lms1.AQEFro7f9NitsgYEAADIQgAAAEAAAEBAro7f9NitsgYAAMhBAQEAAggJ6iMw1vrxyqAGHbNJYteB7g";
constexpr std::string_view kReleasedFile =
    "9/3us8fohOsrquispquszRRWBa6O3/TYrbIGBAAAyEIAAABAAABAQK6O3/"
    "TYrbIGAADIQQEBAAIICQAAAAAAAAAAAAAAAP//f38AAQD3/e6zx+iE6yuVtK667JaZA6rorKarrM0UAQA= 758a845d\n";

class StoredUpdatesTest : public testing::Test {
 protected:
  StoredUpdatesTest() { EXPECT_TRUE(WriteFileAtomically(file_, kReleasedFile)); }

  // Starts a mixer's table, adds `records`, and returns the state that the token is then given.
  PlayerState RunMixer(const std::vector<StateRecord>& records = {}) {
    RecordLog store(file_);
    StateTable table(clock_, store);
    table.LoadUpdates();
    for (const StateRecord& record : records) table.MergeRecord(record);
    EXPECT_TRUE(store.Flush(clock_.GetUnixTime()));
    PlayerState state = ReadPlayerState(token_.signed_state).value();
    for (const StateRecord& record : table.FindRecords(state.player_id))
      MergeState(state, record.SelectBindingParts(identity_));
    return state;
  }

  TemporaryDirectory directory_;
  std::filesystem::path file_ = directory_.GetPath() / "updates.v1";
  KeyRing keys_ = ParseKeyFile(kReleasedKeys).value();
  ConnectToken token_ = ParseToken(kReleasedToken).value();
  Identity identity_ = OpenTicket(keys_, {}, token_.ticket).value();
  PlayerState update_ =
      VerifyPlayerState(keys_, {}, ParseSignedState(kReleasedUpdate).value()).value();
  MixerClock clock_{.origin = update_.version + 1h, .now = {}};
};

TEST_F(StoredUpdatesTest, FileOfTheLastReleaseBindsItsTokenWithEveryField) {
  using testing::_;
  EXPECT_THAT(update_,
              testing::FieldsAre(PlayerId{5}, _, InstanceId{4}, Vector3{100, 2, 3}, _, 25, true,
                                 true, false, testing::ElementsAre(PlayerId{8}, PlayerId{9}), _, _,
                                 _, false, VoiceRole{}, testing::IsEmpty()));
  EXPECT_EQ(RunMixer(), update_);
  EXPECT_EQ(RunMixer(), update_);
}

TEST_F(StoredUpdatesTest, NumberedTeleportAndDirectRoleOutlastARestart) {
  StateRecord teleport{.state = update_,
                       .token_digest = DigestToken(identity_),
                       .expires_at = identity_.expires_at,
                       .is_update = true};
  teleport.state.teleport = {.id = 3,
                             .version = update_.version + 1s,
                             .is_numbered = true,
                             .token_digest = teleport.token_digest};
  teleport.state.position = {7, 0, 0};
  std::vector<StateRecord> records =
      StateRecord::FromDirectUpdate(clock_.GetUnixTime(), {.player_id = update_.player_id,
                                                           .role_version = update_.version + 2s,
                                                           .is_recorded = true,
                                                           .voice = {2, 3, 30, 5},
                                                           .channels = {{ChannelId{7}, true}}});
  records.push_back(teleport);
  const PlayerState state = RunMixer(records);
  EXPECT_EQ(state.teleport, teleport.state.teleport);
  EXPECT_FALSE(state.is_muted);
  EXPECT_TRUE(state.is_recorded);
  EXPECT_EQ(state.voice, (VoiceRole{2, 3, 30, 5}));
  EXPECT_THAT(state.channels, testing::ElementsAre(ChannelMembership{ChannelId{7}, true}));
  EXPECT_EQ(RunMixer(), state);
}

}  // namespace
}  // namespace localemix
