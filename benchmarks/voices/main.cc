// Measures the path of a voice frame from MixEngine::InsertFrame until a mix reads it. The engines
// of all cores run on one thread, in virtual time.

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "benchmarks/mixing/speech.h"
#include "benchmarks/voices/voice_script.h"
#include "mixer/core/frame_receiver.h"

namespace localemix {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Slot kFirstSlot = FloorToSlot(TimePoint{10s});
constexpr Slot kWarmUpSlots = 3s / kSlotDuration;

struct Options {
  VoiceWorkload workload;
  size_t core_count = 2;
  int seconds = 5;
  size_t evicted_kibibytes = 1024;
};

// The parts of a MixerCore that a frame passes.
struct Core final : MixOutput {
  Core(CoreExchange& exchange, CoreIndex index, Codec codec)
      : requests(index, exchange),
        engine({.codec = codec}, *this, exchange.GetShards(), index),
        frames(clock, view, exchange, reading, requests, engine, tracker) {}

  void EmitMix(ListenerIndex, const RenderedMix&) override {}
  bool ConfirmLastMix(ListenerIndex) override { return true; }
  void EmitCrowdUpdate(ListenerIndex, CrowdUpdate&) override {}
  void ReportOmission(ListenerIndex, TimeInterval, NoticeReason) override {}
  bool SelectsPosition(InstanceId instance, Vector3 position) const override {
    return frames.SelectsPosition(instance, position);
  }
  bool AdmitFrame(const FrameContent& frame) override { return frames.AdmitFrame(frame); }
  void ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) override {
    tracker.AddFrame(clock.now, speaker_id, stream_id, sequence);
  }
  // The engine calls this first when it starts to mix.
  void PrefetchListener(ListenerIndex) const override {
    if (mixing_start == Clock::time_point::max()) mixing_start = Clock::now();
  }

  // Returns the time that the poll has spent before its mixes.
  Clock::duration Poll(TimePoint now) {
    clock.now = now;
    mixing_start = Clock::time_point::max();
    const Clock::time_point start = Clock::now();
    tracker.ApplyWatermarks(now);
    engine.Poll(now);
    return std::min(mixing_start, Clock::now()) - start;
  }

  MixerClock clock;
  MixerView view;
  ReadProgress reading;
  RequestQueue requests;
  CompletenessTracker tracker;
  MixEngine engine;
  FrameReceiver frames;
  mutable Clock::time_point mixing_start;
};

void RunBenchmark(const SpeechClips& speech, const Options& options) {
  const VoiceScript script(speech, options.workload);
  CoreExchange exchange{std::vector<CorePort>(options.core_count)};
  std::deque<Core> cores;
  for (size_t index = 0; index < options.core_count; ++index) {
    exchange.ActivateCore(GetSlotTime(kFirstSlot), index);
    cores.emplace_back(exchange, index, options.workload.codec).engine.SetWorldSettings({});
  }
  const auto get_core = [&](size_t listener) -> Core& {
    const bool has_few_towns = options.workload.town_count < cores.size();
    return cores[(has_few_towns ? listener : script.GetTown(PlayerId{listener})) % cores.size()];
  };
  for (size_t index = 0; index < options.workload.listener_count; ++index) {
    Core& core = get_core(index);
    const VerifiedPose pose = script.GetPose(PlayerId{index}, GetSlotTime(kFirstSlot));
    core.engine.SetListener(index, {.player_id = PlayerId{index}});
    core.engine.SetListenerPose(index, pose);
    core.engine.StartMixing(pose.time, index, {}, {});
    CellBox cells;
    core.frames.ReplaceCells(cells, MakeCellBox({}, pose.pose.position, 55));
  }

  std::vector<uint64_t> other_data(options.evicted_kibibytes * 128 * kSlotsPerFrame);
  Clock::duration busy_time{};
  uint64_t frame_count = 0;
  uint64_t decoded_count = 0;
  const auto count_decoded_frames = [&] {
    uint64_t count = 0;
    for (const Core& core : cores) count += core.engine.GetCounters().decoded_frames;
    return count;
  };
  const Slot end_slot = kFirstSlot + kWarmUpSlots + options.seconds * 1s / kSlotDuration;
  for (Slot slot = kFirstSlot; slot < end_slot; ++slot) {
    if (slot == kFirstSlot + kWarmUpSlots) {
      busy_time = {};
      frame_count = 0;
      decoded_count = count_decoded_frames();
    }
    const TimePoint now = GetSlotTime(slot);
    for (size_t index = slot % 32; index < options.workload.listener_count; index += 32)
      get_core(index).engine.SetListenerPose(index, script.GetPose(PlayerId{index}, now));
    const size_t part_size = other_data.size() / kSlotsPerFrame;
    for (size_t index = 0; index < part_size; index += 8)
      ++other_data[slot % kSlotsPerFrame * part_size + index];

    FrameList arrivals;
    script.PlaySlot(slot, [&](const VoiceFrame& frame) { arrivals.AddEntry({now, 0, frame}); });
    const FrameList frames = arrivals.TakeEntries();
    std::optional<PlayerId> previous_id;
    for (const RoutedFrame& entry : frames.GetEntries())
      frame_count += std::exchange(previous_id, entry.frame.speaker_id) != entry.frame.speaker_id;
    const Clock::time_point start = Clock::now();
    for (const RoutedFrame& entry : frames.GetEntries())
      cores[kFirstCore].engine.InsertFrame(now, entry.frame);
    busy_time += Clock::now() - start;
    for (Core& core : cores) busy_time += core.Poll(now);
  }

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const double seconds = std::chrono::duration<double>(busy_time).count();
  const auto frames = static_cast<double>(frame_count);
  fmt::print("us_per_frame={:.2f} cores={:.3f} decoded_percent={:.0f} peak_rss_mib={}\n",
             seconds * 1e6 / frames, seconds / options.seconds,
             100 * static_cast<double>(count_decoded_frames() - decoded_count) / frames,
             usage.ru_maxrss / 1024);
}

int RunCommand(int argument_count, char** arguments) {
  Options options;
  VoiceWorkload& workload = options.workload;
  CLI::App app("Measures the cost of a received voice frame until it is mixed.");
  app.option_defaults()->always_capture_default();
  const auto add_count = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_count("--speakers", workload.speaker_count, "Players who speak at any time");
  add_count("--listeners", workload.listener_count, "Listeners of the mixer");
  add_count("--towns", workload.town_count, "Separate squares over which the players are spread");
  add_count("--town-size", workload.town_size, "Side of each square, in metres");
  add_count("--seconds", options.seconds, "Audio to measure");
  app.add_option("--cores", options.core_count)->check(CLI::Range(size_t{1}, kMaxCoreCount));
  app.add_option("--talk-percent", workload.talk_share_percent, "Share of a speaker's time")
      ->check(CLI::Range(1, 100));
  app.add_option("--distant-percent", workload.distant_percent, "Speakers with confirmations")
      ->check(CLI::Range(0, 100));
  app.add_option("--evict-kib", options.evicted_kibibytes,
                 "Other data that each slot writes, as a mixer's sockets and listeners do");
  app.add_flag_callback("--tagged", [&] { workload.codec = Codec::kTagged; });
  std::vector<std::filesystem::path> directories{"/usr/share/ktuberling/sounds/de",
                                                 "/usr/share/ktuberling/sounds/en"};
  app.add_option("--speech", directories, "A directory of recordings for each voice");
  CLI11_PARSE(app, argument_count, arguments);

  const Result<SpeechClips> speech = LoadSpeech(directories);
  if (!speech) {
    fmt::print(stderr, "error: {}\n", speech.error());
    return 1;
  }
  RunBenchmark(*speech, options);
  return 0;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation escapes.
int main(int argc, char** argv) { return localemix::RunCommand(argc, argv); }
