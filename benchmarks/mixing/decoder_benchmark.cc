#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "benchmarks/mixing/benchmarks.h"
#include "codec/batch_decoder.h"
#include "codec/opus_codec.h"

namespace localemix {
namespace {

constexpr size_t kStreamCount = 160;
constexpr size_t kFrameCount = 50;
constexpr size_t kRunCount = 9;

struct Stream {
  AudioDecoder libopus;
  std::vector<float> samples;
  DecoderState state;
  std::vector<Bytes> speech;
  std::vector<Bytes> random_bytes;  // Of the largest size, after the flags of `speech`.
};

struct Candidate {
  std::string name;
  std::function<void(size_t frame_index)> decode_streams;
  std::vector<double> microseconds;
};

std::vector<Stream> MakeStreams(const SpeechClips& speech, int sample_rate) {
  Random random(1);
  std::vector<Stream> streams;
  for (uint32_t index = 0; index < kStreamCount; ++index) {
    Stream stream{AudioDecoder(1, sample_rate),
                  std::vector<float>(kFrameDuration * sample_rate / 1s)};
    for (uint32_t sequence = 0; sequence < kFrameCount; ++sequence) {
      const ByteView frame = speech.GetFrame(PlayerId{index}, sequence);
      Bytes& bytes =
          stream.random_bytes.emplace_back(stream.speech.emplace_back(frame.begin(), frame.end()));
      bytes.resize(kMaxVoicePayloadSize);
      std::generate(bytes.begin() + 2, bytes.end(), std::ref(random));
    }
    streams.push_back(std::move(stream));
  }
  return streams;
}

}  // namespace

void RunDecoderBenchmark(const SpeechClips& speech, int sample_rate) {
  std::vector<Stream> streams = MakeStreams(speech, sample_rate);
  std::vector<Candidate> candidates;
  candidates.push_back({"libopus", [&](size_t frame_index) {
                          for (Stream& stream : streams)
                            stream.libopus.Decode(stream.speech[frame_index], stream.samples);
                        }});

  BatchDecoder decoder;
  std::vector<DecodeRequest> requests;
  const auto make_batch_decoding = [&](size_t batch_size, std::vector<Bytes> Stream::*payloads) {
    return [&, batch_size, payloads](size_t frame_index) {
      for (Stream& stream : streams) {
        requests.push_back(
            {&stream.state, &stream.state, (stream.*payloads)[frame_index], stream.samples});
        if (requests.size() < batch_size) continue;
        decoder.DecodeFrames(requests);
        requests.clear();
      }
    };
  };
  for (const size_t size : {16, 8, 4, 1})
    candidates.push_back(
        {fmt::format("batch of {}", size), make_batch_decoding(size, &Stream::speech)});
  candidates.push_back(
      {"batch of 16, random bytes", make_batch_decoding(16, &Stream::random_bytes)});

  for (size_t run = 0; run < kRunCount; ++run) {
    for (Candidate& candidate : candidates) {
      const double seconds = MeasureSeconds([&] {
        for (size_t index = 0; index < kFrameCount; ++index) candidate.decode_streams(index);
      });
      candidate.microseconds.push_back(seconds * 1e6 / (kStreamCount * kFrameCount));
    }
  }
  fmt::print("{:<28} {:>8} {:>8} {:>8}\n", "us per frame", "median", "minimum", "maximum");
  for (Candidate& candidate : candidates) {
    std::vector<double>& times = candidate.microseconds;
    std::sort(times.begin(), times.end());
    fmt::print("{:<28} {:8.2f} {:8.2f} {:8.2f}\n", candidate.name, times[kRunCount / 2],
               times.front(), times.back());
  }
}

}  // namespace localemix
