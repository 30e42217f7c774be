#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>

#include "benchmarks/mixing/benchmarks.h"
#include "benchmarks/mixing/speech.h"

namespace localemix {
namespace {

// Eight speakers in Debian's package ktuberling-data.
std::vector<std::filesystem::path> ListDefaultSpeechDirectories() {
  std::vector<std::filesystem::path> directories;
  for (const char* language : {"da", "de", "el", "en", "gl", "lt", "ru", "uk"}) {
    directories.push_back(std::filesystem::path("/usr/share/ktuberling/sounds") / language);
  }
  return directories;
}

void AddSampleRateOption(CLI::App& app, MixEngineConfig& config) {
  app.add_option("--sample-rate", config.sample_rate)->check(CLI::IsMember({24000, 48000}));
}

void AddCodecOptions(CLI::App& app, MixEngineConfig& config) {
  app.add_option("--complexity", config.complexity)->check(CLI::Range(0, 10));
  app.add_option("--bitrate", config.bitrate)->check(CLI::Range(16000, 160000));
  AddSampleRateOption(app, config);
}

void AddWorkloadOptions(CLI::App& app, EngineWorkload& workload) {
  const auto add_option = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_option("--groups", workload.group_count, "Separate groups of players");
  add_option("--group-size", workload.group_size, "Players in each group");
  add_option("--talkers", workload.talker_count, "Speakers in each group");
  add_option("--side", workload.side_length, "Side of each group's square, in metres");
  add_option("--mixers", workload.mixer_count,
             "Mixers or cores that share the listeners; one is run");
  add_option("--listener-spread", workload.listener_spread, "Share of the side that has listeners");
  add_option("--route-ms", workload.route_ms, "Network delay of every pair");
  add_option("--max-uplink-ms", workload.max_uplink_ms, "Longest delay from a player");
  add_option("--seconds", workload.seconds, "Audio to mix");
}

int RunCommand(int argument_count, char** arguments) {
  CLI::App app("Measures the cost and quality of mixing.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  std::vector<std::filesystem::path> directories = ListDefaultSpeechDirectories();
  app.add_option("--speech", directories, "A directory of recordings for each speaker");
  EncoderSettings voice_settings;
  app.add_option("--voice-complexity", voice_settings.complexity, "Of the clients' encoder")
      ->check(CLI::Range(0, 10));
  app.add_flag_callback("--no-avx512", [] { hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL); });

  MixEngineConfig config;
  EngineWorkload workload;
  const CLI::App& quality = *app.add_subcommand("quality", "Compare encoder settings");
  const CLI::App& voice_quality =
      *app.add_subcommand("voice-quality", "Compare clients' settings from microphone to ear");
  CLI::App& roofline = *app.add_subcommand("roofline", "Time each stage by itself");
  AddCodecOptions(roofline, config);
  CLI::App& decoder = *app.add_subcommand("decoder", "Compare the batch decoder with libopus");
  AddSampleRateOption(decoder, config);
  CLI::App& engine = *app.add_subcommand("engine", "Time the whole engine");
  AddCodecOptions(engine, config);
  AddWorkloadOptions(engine, workload);
  engine.add_flag_callback("--tagged", [&] { config.codec = Codec::kTagged; });
  CheerWorkload plaza;
  CLI::App& cheer = *app.add_subcommand("cheer", "Time each stage of a cheer beside its limit");
  AddCodecOptions(cheer, config);
  cheer.add_option("--scenario", plaza.scenario)->check(CLI::IsMember({"plaza", "plaza-point"}));
  cheer.add_option("--players", plaza.player_count)->check(CLI::Range(1000, 20000));
  cheer.add_option("--cores", plaza.core_count, "Cores that share the listeners; one is run")
      ->check(CLI::Range(1, 64));
  cheer.add_option("--seed", plaza.seed);
  cheer.add_flag("--half-rate", plaza.uses_half_rate, "Mix far voices at half the sample rate");
  CLI11_PARSE(app, argument_count, arguments);

  const Result<> result = LoadRecordings(directories).and_then([&](const Recordings& recordings) {
    if (voice_quality.parsed()) RunVoiceQualityBenchmark(recordings);
    const SpeechClips speech = EncodeSpeech(recordings, voice_settings);
    if (quality.parsed()) RunQualityBenchmark(speech);
    if (decoder.parsed()) RunDecoderBenchmark(speech, config.sample_rate);
    if (engine.parsed()) RunEngineBenchmark(speech, config, workload);
    if (cheer.parsed()) RunCheerBenchmark(speech, config, plaza);
    return roofline.parsed() ? RunRoofline(speech, config) : Result<>{};
  });
  if (!result) fmt::print(stderr, "error: {}\n", result.error());
  return result ? 0 : 1;
}

}  // namespace
}  // namespace localemix

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation escapes.
int main(int argc, char** argv) { return localemix::RunCommand(argc, argv); }
