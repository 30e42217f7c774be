// Measures the path of a voice frame from a peer's datagram until a mix reads it, without system
// calls. Each core has a thread, and all of them start each slot of virtual time together.

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <deque>
#include <thread>

#include "benchmarks/mixing/speech.h"
#include "benchmarks/voices/peer_feed.h"
#include "mixer/core/frame_receiver.h"
#include "routing/interest_table.h"

namespace localemix {
namespace {

constexpr Slot kWarmUpSlots = 3s / kSlotDuration;
constexpr Slot kSlotsPerPose = 32;

struct Options {
  VoiceWorkload workload;
  size_t core_count = 2;
  int seconds = 5;
  size_t evicted_kibibytes = 1024;
};

double ConvertToSeconds(BenchmarkClock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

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
  void PrefetchPosition(InstanceId instance, Vector3 position) const override {
    frames.PrefetchPosition(instance, position);
  }
  bool AdmitFrame(const FrameContent& frame) override { return frames.AdmitFrame(frame); }
  void ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) override {
    ++released_count;
    tracker.AddFrame(clock.now, speaker_id, stream_id, sequence);
  }
  // The engine calls this first when it starts to mix.
  void PrefetchListener(ListenerIndex) const override {
    if (mixing_start == BenchmarkClock::time_point::max()) mixing_start = BenchmarkClock::now();
  }

  // Records the time that the slot takes before its mixes.
  void RunSlot(TimePoint now, const PeerFeed::Deliveries& deliveries, bool is_first) {
    for (size_t offset = 0; offset < other_data.size(); offset += 64) ++other_data[offset];
    clock.now = now;
    mixing_start = BenchmarkClock::time_point::max();
    const BenchmarkClock::time_point start = BenchmarkClock::now();
    if (is_first) frames.ReceiveVoices(deliveries.voices);
    for (const auto& watermark : deliveries.watermarks) frames.ReceiveWatermark(now, watermark);
    tracker.ApplyWatermarks(now);
    engine.Poll(now);
    slot_seconds.push_back(ConvertToSeconds(std::min(mixing_start, BenchmarkClock::now()) - start));
  }

  MixerClock clock;
  MixerView view;
  ReadProgress reading;
  RequestQueue requests;
  CompletenessTracker tracker;
  MixEngine engine;
  FrameReceiver frames;
  Bytes other_data;
  mutable BenchmarkClock::time_point mixing_start;
  uint64_t released_count = 0;
  std::vector<double> slot_seconds;
};

class Benchmark {
 public:
  Benchmark(const SpeechClips& speech, const Options& options)
      : options_(options),
        script_(speech, options.workload),
        exchange_(std::vector<CorePort>(options.core_count)) {
    for (size_t index = 0; index < options.core_count; ++index) {
      exchange_.ActivateCore(feed_.GetTime(), index);
      Core& core = cores_.emplace_back(exchange_, index, options.workload.codec);
      core.engine.SetWorldSettings({});
      core.other_data.resize(options.evicted_kibibytes * 1024);
    }
    for (size_t index = 0; index < options.workload.listener_count; ++index) {
      Core& core = GetListenerCore(index);
      core.engine.SetListener(index, {.player_id = PlayerId{index}});
      const VerifiedPose pose = MoveListener(index, 0);
      core.engine.StartMixing(pose.time, index, {}, {});
      CellBox cells;
      core.frames.ReplaceCells(cells, MakeSubscriptionBox(pose, WorldSettings{}.hearing_range));
      feed_.GetRouter().UpdateListener(index, pose);
    }
  }

  void RunSlots(Slot first_slot, Slot end_slot) {
    std::barrier barrier(std::ssize(cores_));
    PeerFeed::Deliveries deliveries;
    std::vector<std::jthread> threads;
    const auto run_core = [&](size_t index) {
      for (Slot slot = first_slot; slot < end_slot; ++slot) {
        if (index == kFirstCore) deliveries = PrepareSlot(slot);
        barrier.arrive_and_wait();
        cores_[index].RunSlot(feed_.GetTime(), deliveries, index == kFirstCore);
        barrier.arrive_and_wait();
      }
    };
    for (size_t index = 0; index < cores_.size(); ++index) threads.emplace_back(run_core, index);
    threads.clear();
  }

  void MeasureSlots(Slot first_slot) {
    feed_.TakeTotals();
    for (Core& core : cores_) core.slot_seconds.clear();
    const MixEngineCounters before = SumCounters();
    const uint64_t released_count = CountReleasedFrames();
    RunSlots(first_slot, first_slot + options_.seconds * 1s / kSlotDuration);

    const PeerFeed::Totals totals = feed_.TakeTotals();
    const MixEngineCounters after = SumCounters();
    const double seconds = options_.seconds;
    const double frame_count = 50 * seconds * static_cast<double>(options_.workload.speaker_count);
    const auto print_stage = [&](std::string_view name, double stage_seconds) {
      fmt::print("{:<34} {:6.3f} cores {:6.2f} us for each spoken frame\n", name,
                 stage_seconds / seconds, stage_seconds * 1e6 / frame_count);
    };
    print_stage("first core: decryption", ConvertToSeconds(totals.decryption_time));
    print_stage("under the control's lock", ConvertToSeconds(totals.control_time));
    std::vector<double> slots;
    for (const Core& core : cores_)
      slots.insert(slots.end(), core.slot_seconds.begin(), core.slot_seconds.end());
    const std::vector<double>& first_slots = cores_[kFirstCore].slot_seconds;
    print_stage("first core: frames", std::reduce(first_slots.begin(), first_slots.end()));
    print_stage("all cores: frames", std::reduce(slots.begin(), slots.end()));
    std::ranges::sort(slots);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto get_percent = [&](uint64_t count) {
      return 100 * static_cast<double>(count) / frame_count;
    };
    fmt::print(
        "datagrams_per_second={:.0f} read_percent={:.1f} decoded_percent={:.1f} "
        "late_percent={:.2f} "
        "slot_p99_ms={:.2f} peak_rss_mib={}\n",
        static_cast<double>(totals.datagram_count) / seconds,
        get_percent(CountReleasedFrames() - released_count),
        get_percent(after.decoded_frames - before.decoded_frames),
        get_percent(after.late_frames - before.late_frames), slots[slots.size() * 99 / 100] * 1e3,
        usage.ru_maxrss / 1024);
  }

 private:
  // As in a large mixer, the first core has no listeners if there are over two.
  Core& GetListenerCore(size_t listener) {
    const size_t first = cores_.size() > 2 ? 1 : 0;
    const bool has_few_towns = options_.workload.town_count < cores_.size();
    const size_t key = has_few_towns ? listener : script_.GetTown(PlayerId{listener});
    return cores_[first + key % (cores_.size() - first)];
  }

  VerifiedPose MoveListener(size_t index, Slot slot) {
    VerifiedPose pose = script_.GetPose(PlayerId{index}, GetSlotTime(slot));
    pose.time = feed_.GetTime();
    GetListenerCore(index).engine.SetListenerPose(index, pose);
    return pose;
  }

  PeerFeed::Deliveries PrepareSlot(Slot slot) {
    for (size_t index = slot % kSlotsPerPose; index < options_.workload.listener_count;
         index += kSlotsPerPose)
      MoveListener(index, slot);
    return feed_.PlaySlot(slot);
  }

  MixEngineCounters SumCounters() const {
    MixEngineCounters sum;
    for (const Core& core : cores_) {
      sum.decoded_frames += core.engine.GetCounters().decoded_frames;
      sum.late_frames += core.engine.GetCounters().late_frames;
    }
    return sum;
  }

  uint64_t CountReleasedFrames() const {
    uint64_t count = 0;
    for (const Core& core : cores_) count += core.released_count;
    return count;
  }

  Options options_;
  VoiceScript script_;
  PeerFeed feed_{script_};
  CoreExchange exchange_;
  std::deque<Core> cores_;
};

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

  const Result<SpeechClips> speech =
      LoadRecordings(directories).map([](const Recordings& recordings) {
        return EncodeSpeech(recordings);
      });
  if (!speech) {
    fmt::print(stderr, "error: {}\n", speech.error());
    return 1;
  }
  Benchmark benchmark(*speech, options);
  benchmark.RunSlots(0, kWarmUpSlots);
  benchmark.MeasureSlots(kWarmUpSlots);
  return 0;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation escapes.
int main(int argc, char** argv) { return localemix::RunCommand(argc, argv); }
