// Voice payloads, which BatchDecoder must decode as libopus does, or reject. The first byte selects
// the sample rate, the instruction set and the number of streams. Payloads follow, each after its
// size, and go to the streams in turn.

#include <hwy/targets.h>

#include <iostream>

#include "tests/codec/reference_decoder.h"
#include "tests/fuzz/fuzzer.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  std::vector<Bytes> seeds(32);
  for (int index = 0; index < std::ssize(seeds); ++index) {
    Bytes& seed = seeds[index];
    seed.push_back(HashInteger(index));
    for (const Bytes& payload : MakeVoicePayloads(index, 18, {.bitrate = 6000 + 2400 * index})) {
      seed.push_back(payload.size());
      seed.insert(seed.end(), payload.begin(), payload.end());
    }
  }
  return seeds;
}

void RunFuzzInput(ByteView input) {
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  static std::vector<std::optional<BatchDecoder>> decoders(targets.size());
  if (input.empty()) return;
  const int sample_rate = kSampleRate >> input[0] % 2;
  const size_t target_index = input[0] / 2 % 8 % targets.size();
  const size_t stream_count = 1 + input[0] / 16;
  input = input.subspan(1);
  std::optional<BatchDecoder>& decoder = decoders[target_index];
  if (!decoder) {
    hwy::SetSupportedTargetsForTest(targets[target_index]);
    decoder.emplace();
  }

  std::vector<ReferenceDecoder> references;
  while (references.size() < stream_count) references.emplace_back(sample_rate);
  std::vector<DecoderState> states(stream_count);
  std::vector samples(stream_count, std::vector<float>(kFrameDuration * sample_rate / 1s));
  while (!input.empty()) {
    std::vector<Bytes> payloads(stream_count);  // Copies, so that ASan checks each one's bounds.
    std::vector<DecodeRequest> requests;
    for (size_t index = 0; index < stream_count && !input.empty(); ++index) {
      const size_t size = std::min<size_t>(input[0], input.size() - 1);
      payloads[index] = ToBytes(input.subspan(1, size));
      input = input.subspan(1 + size);
      requests.push_back({&states[index], &states[index], payloads[index], samples[index]});
    }
    decoder->DecodeFrames(requests);
    for (size_t index = 0; index < requests.size(); ++index) {
      const Result<> result = references[index].CompareFrame(requests[index]);
      if (!result) std::cerr << "stream " << index << ": " << result.error() << '\n';
      LOCALEMIX_CHECK(result);
    }
  }
}

}  // namespace localemix
