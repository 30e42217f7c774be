#pragma once

// What mixers tell each other on PeerChannel::kLogin.

#include <optional>
#include <vector>

#include "mixer/state_record.h"
#include "protocol/handshake.h"

namespace localemix {

struct PlayerLogin {
  PlayerId player_id{};
  Login login;
  LOCALEMIX_FIELDS(player_id, login)
};

struct LoginAnnouncement {
  PlayerId player_id{};
  Login login;
  UnixTime issued_at{};  // Of its token. A login that a kick has revoked evicts none.
  Duration age{};        // As in WinningStart.
  std::optional<TimePoint> holder_change_stamp;  // As in Attachment.
  LOCALEMIX_FIELDS(player_id, login, issued_at, age, holder_change_stamp)
};

// Registers an attachment of `login` with a home, which then forwards every newer login.
struct HomeLookup {
  LoginAnnouncement login;
  // If present, the home sends the player's StateRecords, and then a HomeAnswer.
  std::optional<ConnectionId> connection_id;
  LOCALEMIX_FIELDS(login, connection_id)
};

struct HomeAnswer {
  ConnectionId connection_id{};
  bool has_recent_position = false;
  LOCALEMIX_FIELDS(connection_id, has_recent_position)
};

// The receiver applies logins first, then records, and then lookups and answers.
struct HomeMessage {
  // HomeTable::GetDigest. The sender has registered its attachments by that table. Present after
  // each change of it and in each new session, and applies to all later messages.
  std::optional<uint64_t> table_digest;

  std::vector<LoginAnnouncement> logins;
  // To a home, which confirms each one once no registered attachment has an older login.
  std::vector<LoginAnnouncement> joins;
  std::vector<PlayerLogin> confirmed_joins;
  // From a home to a mixer that has registered an older login.
  std::vector<LoginAnnouncement> evictions;
  std::vector<PlayerLogin> confirmed_evictions;
  // From a home to the rest of its site, which may hold frames of the replaced login.
  std::vector<PlayerLogin> replacements;

  // Both are on the sender's clock. Reports go to a home, and records come from one.
  std::vector<StateRecord> reports;
  std::vector<StateRecord> records;

  std::vector<HomeLookup> lookups;
  std::vector<HomeAnswer> answers;
  LOCALEMIX_FIELDS(table_digest, logins, joins, confirmed_joins, evictions, confirmed_evictions,
                   replacements, reports, records, lookups, answers)
  LOCALEMIX_OPTIONAL_FIELDS()
};

}  // namespace localemix
