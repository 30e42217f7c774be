// Decodes the MDCT coefficients of a mono 20 ms frame in each lane (RFC 6716, section 4.3).

#if defined(LOCALEMIX_CODEC_CELT_SPECTRUM_DECODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_SPECTRUM_DECODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_SPECTRUM_DECODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_SPECTRUM_DECODER_INL_H_
#endif

#include <numbers>

#include "codec/celt/leaf_synthesis-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// What the noise of a frame depends on. Zeros start a stream.
struct NoiseHistory {
  Floats energies[2][kBandCount];  // Of the last two frames, newest first, above kSilentEnergy.
};

class SpectrumDecoder {
 public:
  // Decodes what follows `header` into the lowest coefficients, with a full scale of 1. The array
  // of `spectrum` has kMaxMdctSize elements. `seed` is the previous frame's final range.
  HWY_NOINLINE void DecodeSpectrum(RangeDecoder& decoder, const FrameHeader& header, Uints seed,
                                   NoiseHistory& history, std::span<Floats> spectrum) {
    const int bin_count = static_cast<int>(spectrum.size());
    spectrum_ = spectrum.data();
    seed_ = seed;
    AllocationRequest request = header.allocation_request;
    request.budget = decoder.GetTotalBudget() - decoder.GetUsedBudget() - 1;
    const Mask has_collapse_flag = header.is_transient & (request.budget >= 5 * kBitCost);
    request.budget -= has_collapse_flag & kBitCost;
    DecodeAllocation(decoder, request);
    for (int band = 0; band < kBandCount; ++band) {
      const Ints bit_count = allocation_.fine_bits[band];
      const Floats step = ToFloats(decoder.ReadRawBits(bit_count)) + 0.5F;
      energies_[band] = header.energies[band] + (step * GetPowerOfTwo(-bit_count) - 0.5F);
    }
    DecodeShapes(decoder, header, decoder.GetTotalBudget() - (has_collapse_flag & kBitCost),
                 bin_count);
    const Mask prevents_collapse = decoder.ReadRawBits(has_collapse_flag & 1) != 0;
    DecodeFinalEnergyBits(decoder);

    for (int band = 0; band < kBandCount; ++band) {
      if (kVoiceFormat.GetBandStart(band) < bin_count) {
        FillCollapsedBlocks(band, prevents_collapse, history);
        ApplyBandEnergy(band, header.is_audible);
      }
      const Floats energy = header.is_audible ? energies_[band] - kSilentEnergy : 0.0F;
      auto& [newer, older] = history.energies;
      older[band] = header.is_transient ? older[band] : newer[band];
      newer[band] = header.is_transient ? Min(newer[band], energy) : energy;
    }
    std::fill(spectrum_ + std::min(bin_count, kVoiceFormat.GetBandStart(kBandCount)),
              spectrum_ + bin_count, Floats{});
  }

 private:
  static constexpr float kSilentEnergy = -28;

  static HWY_INLINE Floats GetPowerOfTwo(Ints exponent) { return Floats((exponent + 127) << 23); }

  // The lower limit keeps subnormal numbers, which are slow, out of the transform.
  static HWY_INLINE Floats ComputeExp2(Floats exponent) {
    exponent = Clamp(exponent, -60.0F, 60.0F);
    const Ints whole = ToInts(exponent + 64.5F) - 64;
    const Floats power = (exponent - ToFloats(whole)) * std::numbers::ln2_v<float>;
    Floats series = Broadcast(1.0F);
    for (int term = 6; term > 0; --term) series = series * (power * (1.0F / term)) + 1.0F;
    return series * GetPowerOfTwo(whole);
  }

  HWY_INLINE std::span<Floats> GetBand(int band) {
    return {spectrum_ + kVoiceFormat.GetBandStart(band),
            spectrum_ + kVoiceFormat.GetBandStart(band + 1)};
  }
  // Until its energy is applied, a band has a mean square of 1, which folding requires.
  static HWY_INLINE float GetBandNorm(int band) {
    return std::sqrt(static_cast<float>(kVoiceFormat.GetBandSize(band)));
  }

  HWY_NOINLINE void DecodeAllocation(RangeDecoder& decoder, const AllocationRequest& request) {
    BitAllocator(kVoiceFormat, request, allocation_)
        .ComputeAllocation([&](int, Mask is_coded, Ints)
                               HWY_ATTR { return decoder.DecodeFlag(is_coded, Broadcast(1)); });
  }

  HWY_NOINLINE void DecodeShapes(RangeDecoder& decoder, const FrameHeader& header,
                                 Ints total_budget, int bin_count) {
    Ints planned_budget = allocation_.balance + decoder.GetUsedBudget();
    Ints fold_end{};  // The end of the last band that had over 1 bit for each bin.
    for (int band = 0; band < kBandCount; ++band) {
      const int size = kVoiceFormat.GetBandSize(band);
      const Ints used_budget = decoder.GetUsedBudget();
      const Ints remaining_budget = total_budget - used_budget - 1;
      const Ints budget =
          GetBandBudget(band, allocation_.coded_band_count, allocation_.shape_budgets[band],
                        planned_budget - used_budget, remaining_budget);
      planned_budget += allocation_.shape_budgets[band];

      const Ints change = header.resolution_changes[band];
      const BlockLayout layout(size, header.is_transient, change);
      const Mask is_folding =
          (fold_end > 0) & (header.is_transient | (header.spread < 3) | (change < 0));
      const Ints fold_start = Max(fold_end - size, 0);
      const Ints fill_mask = is_folding ? CombineBlockMasks(band, fold_start) : 0xFF;
      PartitionTree::Leaf root{header.is_audible, /*offset=*/0, size, layout.GetBlockCount()};
      root.fill_mask = layout.ConvertMaskToCoded(fill_mask);
      root.gain = Broadcast(GetBandNorm(band));
      PartitionDecoder(decoder, tree_, band, remaining_budget)
          .DecodePartition(root, kVoiceFormat.size_shift, budget);

      const Mask is_fold_source = budget > (band == 0 ? -1 : size * kBitCost);
      fold_end = is_fold_source ? kVoiceFormat.GetBandStart(band + 1) : fold_end;
      // An inaudible band matters only through the seed, which FillCollapsedBlocks continues.
      if (kVoiceFormat.GetBandStart(band) < bin_count ||
          IsAnyTrue(header.is_transient & is_fold_source)) {
        SynthesizeBand(band, layout, header.spread, is_folding, fold_start);
      } else {
        for (const PartitionTree::Leaf& leaf : tree_.GetLeaves()) SkipNoise(leaf);
      }
    }
  }

  // The blocks that have energy in the bins that `band` would fold.
  HWY_INLINE Ints CombineBlockMasks(int band, Ints fold_start) const {
    const Ints fold_end = fold_start + kVoiceFormat.GetBandSize(band);
    Ints mask{};
    for (int source = 0; source < band; ++source) {
      mask |= block_masks_[source] & (fold_start < kVoiceFormat.GetBandStart(source + 1)) &
              (fold_end > kVoiceFormat.GetBandStart(source));
    }
    return mask;
  }

  HWY_INLINE void SkipNoise(const PartitionTree::Leaf& leaf) {
    seed_ = leaf.fill_mask != 0 ? AdvanceSeed(seed_, leaf.size) : seed_;
  }

  HWY_NOINLINE void SynthesizeBand(int band, const BlockLayout& layout, Ints spread,
                                   Mask is_folding, Ints fold_start) {
    const std::span<Floats> values = GetBand(band);
    Ints noise_mask{};
    for (const PartitionTree::Leaf& leaf : tree_.GetLeaves()) noise_mask |= leaf.fill_mask;
    if (const Mask needs_source = is_folding & (noise_mask != 0); IsAnyTrue(needs_source)) {
      CopyFoldedBins(needs_source ? fold_start : -1, values);
      layout.ConvertToCoded(values.data());
      for (int index = 0; index < tree_.swap_count; ++index)
        tree_.swaps[index].SwapHalves(values.data());
    }

    Ints block_mask{};
    for (const PartitionTree::Leaf& leaf : tree_.GetLeaves()) {
      block_mask |= SynthesizeLeaf(leaf, spread, is_folding, seed_, &values[leaf.offset])
                    << leaf.first_block;
    }
    for (int index = tree_.swap_count - 1; index >= 0; --index)
      tree_.swaps[index].SwapHalves(values.data());
    layout.ConvertFromCoded(values.data());
    block_masks_[band] = layout.ConvertMaskFromCoded(block_mask);
  }

  // Skips the lanes whose `fold_start` is negative. Few starts are distinct, so this beats a
  // gather.
  HWY_INLINE void CopyFoldedBins(Ints fold_start, std::span<Floats> values) {
    for (int start = GetMaxOfLanes(fold_start); start >= 0; start = GetMaxOfLanes(fold_start)) {
      const Floats* source = spectrum_ + start;
      for (size_t index = 0; index < values.size(); ++index)
        values[index] = fold_start == start ? source[index] : values[index];
      fold_start = fold_start == start ? -1 : fold_start;
    }
  }

  // Section 4.3.2.2.
  HWY_NOINLINE void DecodeFinalEnergyBits(RangeDecoder& decoder) {
    Ints remaining_bits = decoder.GetRemainingBits();
    for (const int priority_mask : {0, -1}) {
      for (int band = 0; band < kBandCount && IsAnyTrue(remaining_bits > 0); ++band) {
        const Ints fine_bits = allocation_.fine_bits[band];
        const Mask has_bit = (remaining_bits > 0) & (fine_bits < kMaxFineBits) &
                             (allocation_.has_low_priority[band] == priority_mask);
        const Floats step = ToFloats(decoder.ReadRawBits(has_bit & 1)) - 0.5F;
        energies_[band] += has_bit ? step * GetPowerOfTwo(-1 - fine_bits) : 0.0F;
        remaining_bits -= has_bit & 1;
      }
    }
  }

  // Section 4.3.5: short blocks without energy get noise at the level of the previous frames.
  void FillCollapsedBlocks(int band, Mask is_enabled, const NoiseHistory& history) {
    const Ints collapsed_blocks = is_enabled & ~block_masks_[band] & 0xFF;
    if (!IsAnyTrue(collapsed_blocks != 0)) return;
    const std::span<Floats> values = GetBand(band);
    const Ints depth =
        DivideSmall(allocation_.shape_budgets[band] + 1, Broadcast(kVoiceFormat.GetBandSize(band)));
    const Floats previous_energy =
        Min(history.energies[0][band], history.energies[1][band]) + kSilentEnergy;
    const Floats magnitude = ComputeExp2(
        Min(previous_energy - energies_[band] + 1.5F, ToFloats(depth) * -0.125F - 1.0F));
    for (int block = 0; block < kShortBlockCount; ++block) {
      const Ints block_bit = collapsed_blocks & 1 << block;
      if (!IsAnyTrue(block_bit != 0)) continue;
      for (size_t index = block; index < values.size(); index += kShortBlockCount) {
        seed_ = block_bit != 0 ? AdvanceSeed(seed_) : seed_;
        values[index] = block_bit != 0 ? ApplyRandomSign(seed_, magnitude) : values[index];
      }
    }
    NormalizeValues(values, collapsed_blocks != 0, Broadcast(GetBandNorm(band)));
  }

  HWY_INLINE void ApplyBandEnergy(int band, Mask is_audible) {
    constexpr float kMaxEnergy = 32;
    constexpr float kFullScaleEnergy = 15;
    const Floats energy = Min(energies_[band] + kMeanEnergies[band], kMaxEnergy) - kFullScaleEnergy;
    const Floats gain = ComputeExp2(energy) / GetBandNorm(band);
    for (Floats& value : GetBand(band)) value = is_audible ? value * gain : 0.0F;
  }

  Uints seed_;
  Floats energies_[kBandCount];  // As in FrameHeader, with the fine bits.
  Ints block_masks_[kBandCount];
  Allocation allocation_;
  PartitionTree tree_;
  Floats* spectrum_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
