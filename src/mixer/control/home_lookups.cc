#include "mixer/control/home_lookups.h"

#include <algorithm>

namespace localemix {
namespace {

// After this, a failover takes precedence over a home that is reachable but does not answer. A
// late answer still applies.
constexpr Duration kLookupTimeout = 500ms;
// One group of attachments is registered again at a time.
constexpr uint64_t kRefreshGroupCount = 20;

}  // namespace

HomeLookups::HomeLookups(const MixerClock& clock, const MixerView& view, const PeerNetwork& network,
                         HomeNetwork& homes, RegistrationTable& registrations,
                         AttachmentRegistry& attachments, LoginRegistry& logins,
                         StateRegistry& states)
    : clock_(clock),
      view_(view),
      network_(network),
      homes_(homes),
      registrations_(registrations),
      attachments_(attachments),
      logins_(logins),
      states_(states) {
  homes.AddHandler(std::bind_front(&HomeLookups::ReceiveMessage, this));
}

void HomeLookups::StartLookup(AttachmentRecord& record) {
  states_.CheckAttachment(record);
  deadlines_.push_back({clock_.now + kLookupTimeout, record.connection_id});
  RegisterAttachment(record, /*is_urgent=*/true);
}

NodeId HomeLookups::FindNearestHome(PlayerId player_id, NodeId excluded_id) const {
  const auto find_nearest = [&](const HomeTable::Homes& homes) {
    NodeId nearest_id = kNoNode;
    int nearest_delay = INT_MAX;
    for (const auto& [id, site] : homes) {
      const int delay = id == view_.self.id ? -1 : view_.site_delays.GetDelay(site);
      if (delay >= nearest_delay || id == excluded_id || !network_.IsReachable(id)) continue;
      nearest_id = id;
      nearest_delay = delay;
    }
    return nearest_id;
  };
  const NodeId local_id = find_nearest(homes_.GetTable().ListSiteHomes(player_id, view_.self.site));
  return local_id != kNoNode ? local_id : find_nearest(homes_.GetTable().ListHomes(player_id));
}

bool HomeLookups::IsRegistered(const AttachmentRecord& record) const {
  const Member* home = view_.map.FindMember(record.lookup.home_id);
  return home != nullptr && network_.IsReachable(home->id) &&
         network_.GetSessionTag(home->id) == record.lookup.session_tag &&
         homes_.GetTable().IsHome(record.identity.player_id, *home);
}

void HomeLookups::RegisterAttachment(AttachmentRecord& record, bool is_urgent) {
  const NodeId home_id = record.lookup.home_id =
      FindNearestHome(record.identity.player_id, kNoNode);
  if (home_id == kNoNode) return FinishLookup(record);
  record.lookup.session_tag = network_.GetSessionTag(home_id);
  (is_urgent ? homes_.GetUrgentMessage(home_id) : homes_.GetDeferredMessage(home_id))
      .lookups.push_back(MakeLookup(record, !record.lookup.has_answer));
}

HomeLookup HomeLookups::MakeLookup(const AttachmentRecord& record, bool needs_answer) const {
  return {logins_.MakeAnnouncement(record.identity.player_id),
          needs_answer ? std::optional(record.connection_id) : std::nullopt};
}

void HomeLookups::FinishLookup(AttachmentRecord& record) {
  if (!std::exchange(record.lookup.is_finished, true))
    attachments_.SendCommand(record, LookupResult{});
}

void HomeLookups::UpdateRegistrations() {
  if (homes_.UpdateMixers()) {
    for (AttachmentRecord* record : attachments_.GetRecords()) {
      if (!record->is_dismissed && !IsRegistered(*record))
        RegisterAttachment(*record, /*is_urgent=*/true);
    }
  }
  if (clock_.now < refresh_time_) return;
  refresh_time_ = clock_.now + kLoginRefreshInterval / kRefreshGroupCount;
  refresh_group_ = (refresh_group_ + 1) % kRefreshGroupCount;
  for (AttachmentRecord* record : attachments_.GetRecords()) {
    if (record->is_dismissed ||
        HashInteger(ToInteger(record->identity.player_id)) % kRefreshGroupCount != refresh_group_)
      continue;
    RegisterAttachment(*record, /*is_urgent=*/false);
    // An older login that returns from an outage may ask any home.
    if (record->role == AttachmentRole::kListener) logins_.AnnounceLogin(*record);
  }
}

TimePoint HomeLookups::Poll() {
  logins_.Poll();
  const TimePoint send_time = homes_.Poll();
  for (; !deadlines_.empty(); deadlines_.pop_front()) {
    AttachmentRecord* record = attachments_.FindRecord(deadlines_.front().connection_id);
    if (record == nullptr || record->lookup.is_finished) continue;
    if (clock_.now < deadlines_.front().time) return std::min(send_time, deadlines_.front().time);
    FinishLookup(*record);
  }
  return send_time;
}

void HomeLookups::ReceiveMessage(NodeId sender, const HomeMessage& message) {
  for (const auto& [login, connection_id] : message.lookups) {
    logins_.ReceiveAnnouncement(sender, login);
    registrations_.AddRegistration(
        login.player_id, {sender, login.login, connection_id ? clock_.now : kDistantPast});
    if (!connection_id) continue;
    const bool has_recent_position = states_.SendRecords(sender, login.player_id);
    homes_.GetUrgentMessage(sender).answers.push_back({*connection_id, has_recent_position});
  }
  for (const HomeAnswer& answer : message.answers) ReceiveAnswer(sender, answer);
}

void HomeLookups::ReceiveAnswer(NodeId sender, const HomeAnswer& answer) {
  AttachmentRecord* record = attachments_.FindRecord(answer.connection_id);
  if (record == nullptr || std::exchange(record->lookup.has_answer, true)) return;
  FinishLookup(*record);
  if (answer.has_recent_position || record->is_dismissed) return;
  // That home may have restarted since the last report.
  const NodeId second_id = FindNearestHome(record->identity.player_id, sender);
  if (second_id != kNoNode)
    homes_.GetUrgentMessage(second_id).lookups.push_back(MakeLookup(*record, true));
}

}  // namespace localemix
