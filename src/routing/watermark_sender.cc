#include "routing/watermark_sender.h"

#include <absl/hash/hash.h>
#include <absl/types/span.h>

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "protocol/completeness.h"

namespace localemix {
namespace {

void AppendNewMixers(std::span<const NodeId> mixers, std::vector<NodeId>& list) {
  for (const NodeId mixer : mixers) {
    if (std::ranges::find(list, mixer) == list.end()) list.push_back(mixer);
  }
}

}  // namespace

void WatermarkSender::Entry::AddRecipients(std::span<const NodeId> mixers) {
  const size_t hash = absl::HashOf(absl::MakeConstSpan(mixers));
  if (std::exchange(subscriber_hash, hash) == hash) return;
  AppendNewMixers(mixers, recipients);
}

void WatermarkSender::AddFrame(TimePoint now, const VoiceFrame& frame, TimeInterval capture,
                               uint8_t pause_length, SubscriberLookup find_subscribers) {
  const auto [found, is_new_stream] = streams_.try_emplace({frame.speaker_id, frame.stream_id});
  Stream& stream = found->second;
  const int32_t distance =
      is_new_stream ? INT32_MAX : SubtractSequences(frame.sequence, stream.last_sequence);
  if (distance <= 0 && distance >= -stream.last_spurt_index) return;
  const int spurt_distance = frame.spurt_index + pause_length + 1;
  if (distance > spurt_distance && !is_new_stream &&
      spurt_distance <= kUplinkTimeout / kFrameDuration)
    AddSpurtEnd(now, stream, frame, capture, spurt_distance);
  // An uplink gap, or the speaker's previous mixer, accounts for the frames before the timeout.
  const int missing_count =
      std::min({int{frame.spurt_index}, static_cast<int>(kUplinkTimeout / kFrameDuration),
                distance > 0 ? distance - 1 : INT32_MAX});
  Entry* entry = stream.newest_entry;
  if (distance == missing_count + 1 && !entry->is_closed && entry->is_joining == frame.is_joining &&
      entry->run.frame_count + distance <= UINT8_MAX &&
      entry->run.block_list_digest == frame.block_list_digest &&
      entry->run.reach == frame.reach.OmitDefault() &&
      entry->cell == LocateCell(frame.pose.instance, frame.pose.pose.position)) {
    entry->run.frame_count += distance;
    entry->run.captures.end = capture.end;
  } else {
    // Within a spurt, the missing frames may still have had the previous range.
    VoiceReach reach = frame.reach;
    if (missing_count > 0 && distance == missing_count + 1 && frame.spurt_index > missing_count)
      reach.range = std::max(reach.range, entry->run.reach.value_or(VoiceReach{}).range);
    if (entry != nullptr) AppendNewMixers(entry->recipients, stream.past_recipients);
    entry = &AppendEntry(now,
                         {.speaker_id = frame.speaker_id,
                          .stream_id = frame.stream_id,
                          .first_sequence = frame.sequence - missing_count,
                          .frame_count = static_cast<uint8_t>(missing_count + 1),
                          .instance = frame.pose.instance,
                          .position = frame.pose.pose.position,
                          .captures = {capture.start - missing_count * kFrameDuration, capture.end},
                          .block_list_digest = frame.block_list_digest,
                          .blocked = frame.blocked,
                          .reach = reach.OmitDefault()});
    entry->is_joining = frame.is_joining;
    entry->AddRecipients(find_subscribers(entry->cell));
  }
  // Only the speed limit bounds the position of a missing frame, and of one that its pose
  // postdates.
  const Duration travel_time =
      std::chrono::abs(frame.pose.time - frame.capture_time) + missing_count * kFrameDuration;
  entry->run.radius =
      std::max(entry->run.radius, GetLength(frame.pose.pose.position - entry->run.position) +
                                      frame.pose.max_speed * ToSeconds(travel_time));
  if (distance > 0)
    stream = {entry, frame.sequence, frame.spurt_index, frame.pose,
              std::move(stream.past_recipients)};
}

void WatermarkSender::PrefetchStreams(std::span<const VoiceFrame* const> frames) const {
  for (const VoiceFrame* frame : frames) streams_.prefetch({frame->speaker_id, frame->stream_id});
  for (const VoiceFrame* frame : frames) {
    const auto stream = streams_.find({frame->speaker_id, frame->stream_id});
    if (stream == streams_.end()) continue;
    PrefetchObject(stream->second);
    PrefetchObject(*stream->second.newest_entry);
  }
}

void WatermarkSender::AppendRecipients(const VoiceFrame& frame, std::vector<NodeId>& mixers) const {
  const auto stream = streams_.find({frame.speaker_id, frame.stream_id});
  if (stream == streams_.end()) return;
  AppendNewMixers(stream->second.past_recipients, mixers);
  AppendNewMixers(stream->second.newest_entry->recipients, mixers);
}

void WatermarkSender::AddSpurtEnd(TimePoint now, const Stream& stream, const VoiceFrame& frame,
                                  TimeInterval capture, int spurt_distance) {
  const VerifiedPose& pose = stream.last_pose;
  const uint32_t last_sequence = frame.sequence - spurt_distance;
  const int missing_count = SubtractSequences(last_sequence, stream.last_sequence);
  // After a longer gap, the speaker has had an uplink gap or another mixer.
  if (missing_count > kUplinkTimeout / kFrameDuration) return;
  AppendEntry(now,
              {.speaker_id = frame.speaker_id,
               .stream_id = frame.stream_id,
               .first_sequence = stream.last_sequence + 1,
               .frame_count = static_cast<uint8_t>(missing_count),
               .instance = pose.instance,
               .position = pose.pose.position,
               .captures = {capture.start - (spurt_distance + missing_count - 1) * kFrameDuration,
                            capture.end - spurt_distance * kFrameDuration},
               .radius = pose.max_speed * ToSeconds((missing_count + 1) * kFrameDuration),
               .block_list_digest = frame.block_list_digest,
               .blocked = frame.blocked,
               .reach = stream.newest_entry->run.reach})
      .is_joining = frame.is_joining;
}

void WatermarkSender::AddUplinkGap(TimePoint now, const UplinkGap& gap) {
  const auto& [pose, captures, speaker_id, blocked, reach] = gap;
  AppendEntry(now,
              {.speaker_id = speaker_id,
               .instance = pose.instance,
               .position = pose.pose.position,
               .captures = captures,
               .radius = pose.max_speed * ToSeconds(std::chrono::abs(captures.end - pose.time)),
               .block_list_digest = blocked ? blocked->digest : 0,
               .blocked = blocked,
               .reach = reach.OmitDefault()});
}

void WatermarkSender::SendWatermarks(TimePoint now, std::span<const NodeId> mixers,
                                     SubscriberLookup find_subscribers, RecordOutput output,
                                     const NodeSet& congested_mixers) {
  absl::erase_if(recipients_, [&](const auto& recipient) {
    return !std::binary_search(mixers.begin(), mixers.end(), recipient.first);
  });
  for (const NodeId mixer : mixers)
    recipients_.try_emplace(mixer, Recipient{now}).first->second.is_ready =
        !congested_mixers.contains(mixer);
  RemoveExpiredEntries(now);
  for (Entry& entry : entries_) {
    entry.is_closed = true;
    if (entry.is_joining) continue;
    entry.AddRecipients(find_subscribers(entry.cell));
    ListEntry(entry);
  }
  for (const NodeId mixer : mixers) {
    Recipient& recipient = recipients_.at(mixer);
    if (recipient.is_ready)
      output(mixer, {recipient.clock.MakeTiming(now), std::exchange(recipient.runs, {})});
  }
}

Watermark WatermarkSender::ReceiveRecord(TimePoint arrival, NodeId source, WatermarkRecord record,
                                         Duration link_offset) {
  Recipient& recipient = recipients_.try_emplace(source, Recipient{arrival}).first->second;
  const LinkTiming& timing = record.timing;
  recipient.clock.ReceiveTiming(arrival, timing);
  // No speaker of the source was in reach before the two mixers shared a tile.
  if (timing.hold_time < 0us) return {source, recipient.start_time, recipient.start_time};
  // Retransmissions and queues in one direction bias `recipient.clock`, but not `link_offset`.
  const Duration offset = std::min(std::max(link_offset, timing.stamp - arrival),
                                   timing.stamp - timing.hold_time - timing.echoed_stamp);
  for (PublishedRun& run : record.runs) {
    run.captures = recipient.clock.ToLocalInterval(run.captures)
                       .Unite({run.captures.start - offset, run.captures.end - offset});
  }
  return {source, std::min(timing.echoed_stamp + timing.hold_time, arrival), timing.echoed_stamp,
          std::move(record.runs)};
}

void WatermarkSender::RemoveRecipient(NodeId mixer) {
  recipients_.erase(mixer);
  for (Entry& entry : entries_) {
    const auto listed_end = entry.recipients.begin() + static_cast<ptrdiff_t>(entry.listed_count);
    const auto recipient = std::find(entry.recipients.begin(), listed_end, mixer);
    if (recipient != listed_end) std::swap(*recipient, entry.recipients[--entry.listed_count]);
  }
}

WatermarkSender::Entry& WatermarkSender::AppendEntry(TimePoint now, const PublishedRun& run) {
  return entries_.emplace_back(Entry{run, LocateCell(run.instance, run.position), now});
}

void WatermarkSender::RemoveExpiredEntries(TimePoint now) {
  for (;
       !entries_.empty() && now > entries_.front().log_time + kWatermarkInterval + kEvidenceTimeout;
       entries_.pop_front()) {
    const Entry& entry = entries_.front();
    const auto stream = streams_.find({entry.run.speaker_id, entry.run.stream_id});
    if (stream != streams_.end() && stream->second.newest_entry == &entry) streams_.erase(stream);
  }
}

void WatermarkSender::ListEntry(Entry& entry) {
  for (size_t index = entry.listed_count; index < entry.recipients.size(); ++index) {
    const auto recipient = recipients_.find(entry.recipients[index]);
    // A recipient can convert the times only of a record that echoes one of its stamps.
    if (recipient == recipients_.end() || !recipient->second.is_ready ||
        recipient->second.clock.GetNewestStamp() == kDistantPast)
      continue;
    recipient->second.runs.push_back(entry.run);
    std::swap(entry.recipients[index], entry.recipients[entry.listed_count++]);
  }
}

}  // namespace localemix
