#include "mixing/decode_queue.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixing/chunked_tasks.h"

namespace localemix {

void DecodeQueue::DecodeEarly(Speaker& speaker) {
  const JitterBuffer& buffer = speaker.buffer;
  if (counts_.size() < kMinEarlyWorkerCount) return;
  const BufferedFrame& frame = buffer.GetFrames()[buffer.GetReleasedCount()];
  // No frame that arrives later can precede a direct successor.
  if (buffer.GetLastSequence() != frame.sequence - 1 ||
      !speaker.decoder.ReserveEarlyFrame(frame.sequence))
    return;
  early_frames_.AddItem() = {&speaker.decoder, frame};
  unposted_.push_back(&speaker);
  if (unposted_.size() == kFramesPerJob) PostEarlyFrames();
}

void DecodeQueue::DecodeEarlyFrames(std::span<EarlyFrame> frames, size_t /*worker_index*/) {
  for (const EarlyFrame& early : frames) early.decoder->DecodeEarlyFrame(early.frame);
}

void DecodeQueue::PostEarlyFrames() {
  const JobId job = early_frames_.PostItems();
  for (Speaker* speaker : unposted_) speaker->decode_job = job;
  unposted_.clear();
}

void DecodeQueue::RequestFrames(Speaker& speaker, size_t frame_count) {
  if (speaker.requested_frame_count == 0) requested_.push_back(&speaker);
  speaker.requested_frame_count = std::max(speaker.requested_frame_count, frame_count);
}

void DecodeQueue::DecodeFrames() {
  PostEarlyFrames();
  const size_t task_size = std::max(kSpeakersPerTask, requested_.size() / (6 * counts_.size()));
  RunInChunks(workers_, std::span<Speaker* const>(requested_), task_size, kSpeakersPerWorker,
              [&](std::span<Speaker* const> speakers, size_t worker_index) {
                for (const Speaker* speaker : speakers) PrefetchObject(*speaker);
                for (Speaker* speaker : speakers) {
                  workers_.WaitForJob(speaker->decode_job, worker_index);
                  const size_t frame_count = std::exchange(speaker->requested_frame_count, 0);
                  // Priming a whole crowd after a skip would take most of the time that it saved.
                  speaker->decoder.SetPriming(!limits_.IsRefusing());
                  speakers_.DecodeFrames(*speaker, frame_count, counts_[worker_index]);
                }
              });
  requested_.clear();
}

void DecodeQueue::AddCounters(MixEngineCounters& counters) const {
  for (const DecodeCounts& counts : counts_) {
    counters.decoded_frames += counts.decoded_frames;
    counters.invalid_frames += counts.invalid_frames;
  }
}

}  // namespace localemix
