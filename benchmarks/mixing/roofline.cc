#include <fmt/format.h>

#include <algorithm>

#include "benchmarks/mixing/benchmarks.h"
#include "benchmarks/mixing/encoder_benchmark.h"
#include "benchmarks/mixing/speech.h"
#include "dsp/spatializer.h"
#include "mixing/timeline.h"
#include "net/udp_sink.h"
#include "protocol/cipher.h"

namespace localemix {
namespace {

constexpr size_t kPacketSize = 256;

// Prints the median of 9 timings of `function(index)`, which does `unit_count` units of work.
template <typename Function>
void PrintCost(std::string_view stage, size_t unit_count, const Function& function) {
  constexpr size_t kCallCount = 1000;
  std::array<double, 9> timings{};
  for (double& seconds : timings) {
    seconds = MeasureSeconds([&] {
      for (size_t index = 0; index < kCallCount; ++index) function(index);
    });
  }
  std::sort(timings.begin(), timings.end());
  fmt::print("{:<44} {:10.1f} ns\n", stage,
             timings[timings.size() / 2] * 1e9 / static_cast<double>(kCallCount * unit_count));
}

// Each listener hears every speaker.
void MeasureMixing(size_t speaker_count, size_t frame_size) {
  constexpr size_t kListenerCount = 32;
  const AlignedVector<int16_t> mantissas(speaker_count * frame_size, 1000);
  std::vector<Source> sources(speaker_count);
  for (size_t index = 0; index < speaker_count; ++index)
    sources[index] = {.mantissas = &mantissas[index * frame_size], .step = 1e-4F};

  PositionArrays positions;
  positions.Resize(speaker_count);
  const size_t block_count = CountBlocks(speaker_count);
  const Snapshot snapshot{{{3, 4, 5}}};
  std::vector<GainJob> jobs(kListenerCount, {snapshot,
                                             snapshot,
                                             {std::vector(block_count, UINT64_MAX)},
                                             {std::vector<uint64_t>(block_count)},
                                             speaker_count});
  const WorldSettings world;
  std::vector<GainRow> rows(kListenerCount);
  std::vector<GainRow> ramp_rows(kListenerCount);
  PrintCost(fmt::format("gains, a pair among {} speakers", speaker_count),
            speaker_count * kListenerCount, [&](size_t) {
              for (size_t block = 0; block < block_count; ++block)
                ComputeBlockGains({world, positions, positions}, block, jobs, {rows, ramp_rows});
            });

  AlignedSamples output(2 * kListenerCount * frame_size);
  const auto get_block = [&](size_t block) {
    return SourceBlock{&sources[block % block_count * kBlockColumns], UINT64_MAX};
  };
  PrintCost(fmt::format("kernel, a pair among {} speakers", speaker_count),
            speaker_count * kListenerCount, [&](size_t) {
              for (size_t block = 0; block < block_count; ++block) {
                MultiplyBlock(get_block(block), get_block(block + 1), ProductRate::kFull,
                              {rows, {output.data(), frame_size, frame_size}}, {});
              }
            });
}

// The worst case: a voice behind and to one side has 2 taps.
void MeasureEarCues(size_t frame_size) {
  const AlignedSamples samples(frame_size + kMaxLanes, 0.1F);
  const float* source = &samples[kMaxLanes];
  const std::array taps = {Tap{{source, source - 9}, {0.3F, 0.08F}},
                           Tap{{source - 2, source - 11}, {0.1F, 0.02F}}};
  AlignedSamples output(2 * frame_size);
  PrintCost("a pair with ear cues", 1, [&](size_t) {
    AddTaps(taps, frame_size, {output.data(), &output[frame_size]});
  });
}

Result<> MeasurePackets() {
  const Bytes plaintext(kPacketSize - kAuthenticationTagSize);
  Bytes packet(kPacketSize);
  const PacketKey key{GenerateKey(), GetDefaultCipher().GetPreferredSuite()};
  PrintCost("encrypt a packet", 1,
            [&](size_t index) { GetDefaultCipher().Encrypt(key, index, {}, plaintext, packet); });

  Result<UdpSocket> socket = UdpSocket::Bind(ParseAddress("127.0.0.1:0").value());
  if (!socket) return MakeError(socket.error());
  const Address address = socket->GetLocalAddress();
  const auto sink = std::make_unique<UdpSink>(*socket);
  const auto buffer = std::make_unique<ReceiveBuffer>();
  constexpr size_t kBatchSize = 16;
  PrintCost("send and receive a packet on loopback", kBatchSize, [&](size_t) {
    for (size_t count = 0; count < kBatchSize; ++count) sink->Send(address, packet);
    sink->Flush();
    socket->ReceiveBatch(*buffer);
  });
  return {};
}

}  // namespace

Result<> RunRoofline(const SpeechClips& speech, const MixEngineConfig& config) {
  const size_t frame_size = SampleLayout{config.sample_rate}.CountSamples(kFrameDuration);
  RunDecoderBenchmark(speech, config.sample_rate);
  MeasureEncoder(MixSpeech(speech, 5, config.sample_rate), config);
  for (const size_t speaker_count : {64, 2816}) MeasureMixing(speaker_count, frame_size);
  MeasureEarCues(frame_size);
  return MeasurePackets();
}

}  // namespace localemix
