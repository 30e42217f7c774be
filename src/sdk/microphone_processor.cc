#include "sdk/microphone_processor.h"

// webrtc::Config identifies an option by the address of a static variable, which both libraries
// must therefore share. Otherwise it ignores the option. See also exports.map.
#pragma GCC visibility push(default)
#include <webrtc/modules/audio_processing/include/audio_processing.h>
#pragma GCC visibility pop

#include "base/result.h"

namespace localemix {
namespace {

// The band-splitting filters, and the block overlaps of the stages. A test measures them.
constexpr double kFilterBankDelaySamples = 46;
constexpr double kEchoCancellerDelaySamples = 336;
constexpr double kNoiseSuppressorDelaySamples = 288;

// Older reference precedes a pause of the microphone, and its echo was not captured.
constexpr Duration kMaxReferenceAge = 200ms;

Duration GetProcessingDelay(localemix_processing stages) {
  return FromSamples(kFilterBankDelaySamples +
                     ((stages & LOCALEMIX_PROCESS_ECHO) != 0 ? kEchoCancellerDelaySamples : 0) +
                     ((stages & LOCALEMIX_PROCESS_NOISE) != 0 ? kNoiseSuppressorDelaySamples : 0));
}

webrtc::StreamConfig GetStreamFormat() { return {kSampleRate, 1}; }

void AnalyzeChunk(webrtc::AudioProcessing& processing, const EchoReference::Chunk& chunk) {
  const float* const samples = chunk.samples.data();
  processing.AnalyzeReverseStream(&samples, kProcessingChunkSamples, kSampleRate,
                                  webrtc::AudioProcessing::kMono);
}

}  // namespace

MicrophoneProcessor::MicrophoneProcessor(int output_sample_rate)
    : mix_(output_sample_rate), game_output_(output_sample_rate) {}
MicrophoneProcessor::~MicrophoneProcessor() = default;

void MicrophoneProcessor::PushMix(TimePoint now, std::span<const float> samples) {
  if ((requested_stages_ & LOCALEMIX_PROCESS_ECHO) != 0 && !has_game_output_)
    mix_.PushSamples(now, samples);
}

bool MicrophoneProcessor::PushGameOutput(TimePoint now, std::span<const float> samples) {
  has_game_output_ = true;
  return game_output_.PushSamples(now, samples);
}

void MicrophoneProcessor::ProcessFrame(MicrophoneFrame& frame) {
  if (const localemix_processing stages = requested_stages_; stages != stages_) ApplyStages(stages);
  const bool cancels_echo = (stages_ & LOCALEMIX_PROCESS_ECHO) != 0;
  const bool has_game_output = has_game_output_;
  TimePoint end_time = frame.capture_time;
  for (size_t offset = 0; offset < kFrameSamples; offset += kProcessingChunkSamples) {
    end_time += kProcessingChunkDuration;
    ConsumeReference(mix_, end_time, cancels_echo && !has_game_output);
    ConsumeReference(game_output_, end_time, cancels_echo);
    if (!processing_) continue;
    // The canceller finds the devices' delay itself, but requires this call.
    processing_->set_stream_delay_ms(0);
    float* const samples = &frame.samples[offset];
    const int status =
        processing_->ProcessStream(&samples, GetStreamFormat(), GetStreamFormat(), &samples);
    LOCALEMIX_CHECK(status == webrtc::AudioProcessing::kNoError);
  }
  if (!processing_) return;
  frame.capture_time -= GetProcessingDelay(stages_);
  frame.device_time -= GetProcessingDelay(stages_);
}

void MicrophoneProcessor::ApplyStages(localemix_processing stages) {
  stages_ = stages;
  if (stages == 0) return processing_.reset();
  if (!processing_) {
    webrtc::Config config;  // It owns the options.
    config.Set(new webrtc::ExtendedFilter(true));
    config.Set(new webrtc::DelayAgnostic(true));
    config.Set(new webrtc::ExperimentalAgc(false));  // It needs the device's analog volume.
    processing_.reset(webrtc::AudioProcessing::Create(config));
    processing_->Initialize(webrtc::ProcessingConfig{
        {GetStreamFormat(), GetStreamFormat(), GetStreamFormat(), GetStreamFormat()}});
    processing_->echo_cancellation()->set_suppression_level(
        webrtc::EchoCancellation::kHighSuppression);
    processing_->noise_suppression()->set_level(webrtc::NoiseSuppression::kHigh);
    processing_->gain_control()->set_mode(webrtc::GainControl::kAdaptiveDigital);
    // The default, 3 dB below full scale, amplifies the echo's residue by 6 dB more.
    processing_->gain_control()->set_target_level_dbfs(9);
    processing_->gain_control()->set_compression_gain_db(3);
    processing_->high_pass_filter()->Enable(true);
  }
  processing_->echo_cancellation()->Enable((stages & LOCALEMIX_PROCESS_ECHO) != 0);
  processing_->noise_suppression()->Enable((stages & LOCALEMIX_PROCESS_NOISE) != 0);
  processing_->gain_control()->Enable((stages & LOCALEMIX_PROCESS_GAIN) != 0);
  // Until its first reference, the canceller is bypassed and has no delay.
  AnalyzeChunk(*processing_, {});
}

void MicrophoneProcessor::ConsumeReference(EchoReference& reference, TimePoint end_time,
                                           bool is_used) {
  for (; const EchoReference::Chunk* chunk = reference.PeekChunk(); reference.PopChunk()) {
    if (chunk->time >= end_time) return;
    if (is_used && chunk->time >= end_time - kMaxReferenceAge) AnalyzeChunk(*processing_, *chunk);
  }
}

}  // namespace localemix
