#include "codec/batch_encoder.h"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/batch_encoder.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.

#include "codec/celt/encoder_analysis-inl.h"
#include "codec/celt/shape_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {
namespace {

// The members of EncoderState that follow the transform, with one stream in each lane.
struct LaneStates {
  BandEnergies energies;
  Floats loss_distortion{};
  Ints coded_band_count{};
  float* stored_energies[kLaneCount];

  HWY_INLINE void LoadStates(std::span<const EncodeRequest> requests) {
    for (int lane = 0; lane < kLaneCount; ++lane) {
      EncoderState& state = *GetLaneRequest(requests, lane).state;
      stored_energies[lane] = state.energies.data();
      loss_distortion[lane] = state.loss_distortion;
      coded_band_count[lane] = state.coded_band_count;
    }
    Floats vectors[EncoderState::kEnergyCount];
    LoadLanes(stored_energies, std::size(vectors), vectors);
    std::memcpy(energies, vectors, sizeof(energies));
  }

  HWY_INLINE void StoreStates(std::span<const EncodeRequest> requests) const {
    Floats vectors[EncoderState::kEnergyCount] = {};
    std::memcpy(vectors, energies, sizeof(energies));
    StoreLanes(vectors, std::size(vectors), stored_energies);
    for (size_t lane = 0; lane < requests.size(); ++lane) {
      requests[lane].state->loss_distortion = loss_distortion[lane];
      requests[lane].state->coded_band_count = coded_band_count[lane];
    }
  }
};

// Returns the lanes that must not predict from the previous packet, because a decoder that has lost
// it would be too far off. Updates their `loss_distortion`.
Mask ChooseIntra(const FrameFormat& format, const BandEnergies& energies, LaneStates& states) {
  constexpr float kMaxMeanSquaredError = 2;
  const float threshold = kMaxMeanSquaredError * static_cast<float>(2 * format.band_count);
  const Mask is_intra = states.loss_distortion > threshold;
  const float alpha = kInterAlphas[format.size_shift - 1];
  Floats distortion = is_intra ? 0 : alpha * alpha * states.loss_distortion;
  for (int band = 0; band < format.band_count; ++band) {
    for (int channel = 0; channel < 2; ++channel) {
      const Floats change = energies[band][channel] - states.energies[band][channel];
      distortion += change * change;
    }
  }
  states.loss_distortion = distortion;
  return is_intra;
}

// Rounds `boosts` down to what the packet can express, and codes them.
HWY_NOINLINE void EncodeBoosts(const FrameFormat& format, Ints (&boosts)[kBandCount],
                               RangeEncoder& coder) {
  Ints first_flag_bits = Broadcast(6);
  Ints total{};
  for (int band = 0; band < format.band_count; ++band) {
    const int step = format.GetBoostStep(band);
    // Each step costs a flag of 1 bit. Below the cap, a clear flag always ends the sequence.
    const Ints spare = (coder.CountRemainingBits() - kReservedBits) * kBitCost - total;
    const Ints target = Min(Min(boosts[band], spare >> 1), format.GetBandCap(band) - 1);
    Ints flag_bits = first_flag_bits;
    Ints boost{};
    for (int next = step; IsAnyTrue(target >= next); next += step) {
      coder.EncodeFlag(target >= next, Broadcast(-1), flag_bits);
      flag_bits = target >= next ? 1 : flag_bits;
      boost = target >= next ? next : boost;
    }
    coder.EncodeClearFlag(flag_bits);
    first_flag_bits = Max(first_flag_bits + (boost > 0), 2);
    total += boosts[band] = boost;
  }
}

// Codes everything between the coarse and the fine energies.
HWY_NOINLINE void EncodeAllocation(const FrameFormat& format, AllocationRequest& request,
                                   Ints previous_band_count, RangeEncoder& coder,
                                   Allocation& allocation) {
  // No band changes its time resolution, and there is no spreading.
  for (int band = 0; band < format.band_count; ++band)
    coder.EncodeClearFlag(Broadcast(band == 0 ? 4 : 5));
  coder.EncodeFromTable(Ints{}, kSpreadDistribution, 5);
  EncodeBoosts(format, request.boosts, coder);
  coder.EncodeFromTable(request.trim, kTrimDistribution, 7);

  request.budget = coder.GetRemainingBudget() - 1;
  const auto encode_stop_flag = [&](int band, Mask is_coded, Ints budget) HWY_ATTR {
    // Above 8 kHz, the decoder's noise sounds better than a shape of under half a bit for each bin.
    constexpr int kFirstOptionalBand = 17;
    const int size = band < kFirstOptionalBand ? 0 : format.GetBandSize(band);
    const Mask is_last = 2 * budget > (band < previous_band_count ? 7 * size : Broadcast(9 * size));
    coder.EncodeFlag(is_coded, is_last, Broadcast(1));
    return is_last;
  };
  BitAllocator(format, request, allocation).ComputeAllocation(encode_stop_flag);
  coder.EncodeUniform(Uints(allocation.intensity_band), Uints(allocation.coded_band_count + 1));
  coder.EncodeClearFlag(Broadcast(1));  // No dual stereo.
}

// A packet with the silence flag resets the energies of the decoder.
void WriteSilence(MutableByteView frame, EncoderState& state) {
  std::ranges::fill(frame, 0);
  frame[0] = 0xFF;
  frame[1] = 0xFE;
  state.energies.fill(-28);
  state.final_range = 1 << 24;
}

// RFC 6716, section 3.1: one stereo CELT frame.
uint8_t MakeTableOfContents(const FrameFormat& format) {
  return ((format.band_count == kBandCount ? 28 : 24) + format.size_shift) << 3 | 4;
}

void EncodeLanes(const FrameFormat& format, std::span<const EncodeRequest> requests) {
  const int lane_count = static_cast<int>(requests.size());
  LaneStates states;
  states.LoadStates(requests);
  Ints byte_counts{};
  for (int lane = 0; lane < kLaneCount; ++lane)
    byte_counts[lane] = static_cast<int>(GetLaneRequest(requests, lane).packet.size()) - 1;
  StereoSpectrum spectrum;
  if (format.band_count == kBandCount) {
    ComputeSpectrum<FullRateInput>(format, requests, spectrum);
  } else {
    ComputeSpectrum<HalfRateInput>(format, requests, spectrum);
  }
  BandEnergies energies;
  const Mask is_silent = ComputeEnergies(format, spectrum, energies);

  RangeEncoder coder(byte_counts, lane_count);
  // The flags of silence, of the post-filter and of short blocks.
  for (const int set_bits : {15, 1, 3}) coder.EncodeClearFlag(Broadcast(set_bits));
  EnergyEncoder energy_encoder(format, energies, states.energies, coder);
  energy_encoder.EncodeCoarse(ChooseIntra(format, energies, states));

  AllocationRequest allocation_request;
  allocation_request.trim = ChooseTrim(format, energies);
  allocation_request.intensity_band = ChooseIntensityBand(format, byte_counts);
  ChooseBoosts(format, energies, coder.GetRemainingBudget() >> 1, allocation_request.boosts);
  Allocation allocation;
  EncodeAllocation(format, allocation_request, states.coded_band_count, coder, allocation);
  states.coded_band_count = allocation.coded_band_count;

  energy_encoder.EncodeFine(allocation);
  ShapeEncoder(format, coder).EncodeBands(allocation, spectrum);
  energy_encoder.EncodeFinalBits(allocation);
  coder.FinishSymbols();

  states.StoreStates(requests);
  for (int lane = 0; lane < lane_count; ++lane) {
    const auto& [state, samples, packet] = requests[lane];
    packet[0] = MakeTableOfContents(format);
    state->final_range = coder.WritePacket(lane, packet.subspan(1));
    if (is_silent[lane] != 0) WriteSilence(packet.subspan(1), *state);
  }
}

}  // namespace

int CountLanes() { return kLaneCount; }

void EncodeRequests(int size_shift, int band_count, std::span<const EncodeRequest> requests) {
  const FrameFormat format{.channel_count = 2, .size_shift = size_shift, .band_count = band_count};
  for (size_t first = 0; first < requests.size(); first += kLaneCount) {
    EncodeLanes(format,
                requests.subspan(first, std::min<size_t>(kLaneCount, requests.size() - first)));
  }
  ClearUpperLanes();
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {
namespace celt {
namespace {

HWY_EXPORT(CountLanes);
HWY_EXPORT(EncodeRequests);

void DispatchRequests(int size_shift, int band_count, std::span<const EncodeRequest> requests) {
#if HWY_TARGETS & HWY_AVX2
  // A remainder that fills at most half of the lanes of AVX-512 is faster with AVX2.
  const size_t remainder = requests.size() % (2 * N_AVX2::kLaneCount);
  if (remainder <= N_AVX2::kLaneCount && HWY_DYNAMIC_DISPATCH(CountLanes)() > N_AVX2::kLaneCount) {
    N_AVX2::EncodeRequests(size_shift, band_count, requests.last(remainder));
    requests = requests.first(requests.size() - remainder);
  }
#endif
  HWY_DYNAMIC_DISPATCH(EncodeRequests)(size_shift, band_count, requests);
}

}  // namespace
}  // namespace celt

void EncodeBatch(int sample_rate, std::span<const EncodeRequest> requests) {
  constexpr int kSuperWidebandCount = 19;
  if (requests.empty()) return;
  LOCALEMIX_CHECK(sample_rate == 24000 || sample_rate == 48000);
  const size_t shortest_size = 2 * sample_rate / 200;
  const int size_shift = std::bit_width(requests[0].samples.size() / shortest_size);
  LOCALEMIX_CHECK(size_shift >= 1 && size_shift <= 3);
  for (const EncodeRequest& request : requests) {
    LOCALEMIX_CHECK(request.samples.size() == shortest_size << (size_shift - 1));
    LOCALEMIX_CHECK(request.packet.size() >= kMinEncodedMixSize &&
                    request.packet.size() <= kMaxMixPayloadSize);
  }
  celt::DispatchRequests(size_shift, sample_rate == 48000 ? celt::kBandCount : kSuperWidebandCount,
                         requests);
}

}  // namespace localemix
#endif
