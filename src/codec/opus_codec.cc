#include "codec/opus_codec.h"

#include <opus.h>

#include "base/result.h"

namespace localemix {

AudioEncoder::AudioEncoder(const EncoderSettings& settings)
    : encoder_(opus_encoder_create(settings.sample_rate, settings.channel_count,
                                   OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr),
               opus_encoder_destroy),
      channel_count_(settings.channel_count) {
  LOCALEMIX_CHECK(encoder_ != nullptr);
  // At a low bitrate libopus would otherwise downmix to mono, which discards direction.
  opus_encoder_ctl(encoder_.get(), OPUS_SET_FORCE_CHANNELS(channel_count_));
  if (channel_count_ == 1) {
    // The only packets that mixers accept. Without prediction a mixer can start at any frame, and
    // no version of libopus uses the pitch prefilter.
    opus_encoder_ctl(encoder_.get(), OPUS_SET_PREDICTION_DISABLED(1));
    opus_encoder_ctl(encoder_.get(), OPUS_SET_BANDWIDTH(OPUS_BANDWIDTH_FULLBAND));
  }
  SetComplexity(settings.complexity);
  SetBitrate(settings.bitrate);
}

ByteView AudioEncoder::Encode(std::span<const float> samples, MutableByteView buffer) {
  const int size = opus_encode_float(encoder_.get(), samples.data(),
                                     static_cast<int>(samples.size()) / channel_count_,
                                     buffer.data(), static_cast<int>(buffer.size()));
  LOCALEMIX_CHECK(size > 0);
  return buffer.first(size);
}

void AudioEncoder::SetComplexity(int complexity) {
  LOCALEMIX_CHECK(opus_encoder_ctl(encoder_.get(), OPUS_SET_COMPLEXITY(complexity)) == OPUS_OK);
}

void AudioEncoder::SetBitrate(int bitrate) {
  LOCALEMIX_CHECK(opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(bitrate)) == OPUS_OK);
}

AudioDecoder::AudioDecoder(int channel_count, int sample_rate)
    : decoder_(opus_decoder_create(sample_rate, channel_count, nullptr), opus_decoder_destroy),
      channel_count_(channel_count) {
  LOCALEMIX_CHECK(decoder_ != nullptr);
}

std::span<float> AudioDecoder::Decode(ByteView payload, std::span<float> buffer) {
  if (payload.empty()) return {};  // libopus would conceal a loss.
  const int sample_count =
      opus_decode_float(decoder_.get(), payload.data(), static_cast<int>(payload.size()),
                        buffer.data(), static_cast<int>(buffer.size()) / channel_count_, 0);
  return buffer.first(sample_count < 0 ? 0 : sample_count * channel_count_);
}

void AudioDecoder::ConcealLoss(std::span<float> samples) {
  const int sample_count = static_cast<int>(samples.size()) / channel_count_;
  LOCALEMIX_CHECK(opus_decode_float(decoder_.get(), nullptr, 0, samples.data(), sample_count, 0) ==
                  sample_count);
}

void AudioDecoder::Reset() { opus_decoder_ctl(decoder_.get(), OPUS_RESET_STATE); }

}  // namespace localemix
