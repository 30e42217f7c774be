// Decodes the symbols of one band into a tree of partitions (RFC 6716, section 4.3.4).
//
// All lanes follow one traversal. Each lane codes the half with more bits first, so the tree is in
// coding order, and a split records the lanes whose halves are swapped.

#if defined(LOCALEMIX_CODEC_CELT_PARTITION_DECODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_PARTITION_DECODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_PARTITION_DECODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_PARTITION_DECODER_INL_H_
#endif

#include "codec/celt/frame_header-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

struct PartitionTree {
  static constexpr size_t kMaxLeafCount = 2 * kShortBlockCount;  // Of one lane.

  struct Swap {
    Mask is_active;
    int offset;
    int half_size;

    HWY_INLINE void SwapHalves(Floats* band) const {
      const Swap swap = *this;  // The stores below could alias the members.
      for (Floats& lower : std::span(band + swap.offset, swap.half_size)) {
        Floats& upper = (&lower)[swap.half_size];
        const Floats new_lower = swap.is_active ? upper : lower;
        upper = swap.is_active ? lower : upper;
        lower = new_lower;
      }
    }
  };

  struct Leaf {
    Mask is_active;
    int offset;
    int size;
    Ints block_count;
    Ints first_block;
    Ints fill_mask;  // The blocks that get noise. 0 in lanes that are inactive or have pulses.
    Floats gain;
    Ints pulse_count;  // 0 in inactive lanes.
    Uints codeword;
  };

  Swap swaps[kMaxLeafCount - 1];  // Parents first.
  Leaf leaves[2 * kMaxLeafCount - 1];
  int swap_count;
  int leaf_count;

  HWY_INLINE std::span<const Leaf> GetLeaves() const { return {leaves, leaves + leaf_count}; }
};

class PartitionDecoder {
 public:
  using Leaf = PartitionTree::Leaf;

  HWY_INLINE PartitionDecoder(RangeDecoder& decoder, PartitionTree& tree, int band,
                              Ints remaining_budget)
      : remaining_budget_(remaining_budget), decoder_(decoder), tree_(tree), band_(band) {
    tree.swap_count = 0;
    tree.leaf_count = 0;
  }

  // `node` lacks only its pulses. `size_shift` is the frame's for a band, and 1 less for each
  // split.
  void DecodePartition(const Leaf& node, int size_shift, Ints budget) {
    const int max_budget =
        size_shift >= 0 && node.size > 2 ? kCodebooks[node.size].split_threshold : INT32_MAX;
    const Mask is_leaf = node.is_active & (budget <= max_budget);
    const Mask is_split = node.is_active & (budget > max_budget);
    if (IsAnyTrue(is_leaf)) DecodeLeaf(node, is_leaf, budget);
    if (IsAnyTrue(is_split)) DecodeSplit(node, is_split, size_shift, budget);
  }

 private:
  HWY_INLINE void DecodeLeaf(const Leaf& node, Mask is_active, Ints budget) {
    Leaf& leaf = tree_.leaves[tree_.leaf_count++];
    leaf = node;
    leaf.is_active = is_active;
    const CodebookChoice choice =
        SelectCodebook(kCodebooks[node.size], is_active, budget, remaining_budget_);
    leaf.pulse_count = choice.pulse_count;
    leaf.fill_mask &=
        is_active & (choice.pulse_count == 0) & ((Broadcast(1) << node.block_count) - 1);
    leaf.codeword = decoder_.DecodeUniform(choice.vector_count - 1);
  }

  // Returns an index from 0 to `step_count`, which is even. Its distribution is uniform if
  // `is_uniform`, and triangular otherwise.
  HWY_INLINE Ints DecodeAngleIndex(Mask is_active, Mask is_uniform, Ints step_count) {
    const Ints peak = (step_count >> 1) + 1;
    const Ints raw_count = (step_count >> 8) & is_active & is_uniform;  // As in DecodeUniform.
    const Ints total = is_uniform ? (step_count >> raw_count) + 1 : peak * peak;
    const Ints frequency = decoder_.PeekFrequency(total);
    // The triangle is symmetric, so the search runs from its nearer end.
    const Ints distance = Min(frequency, total - 1 - frequency);
    const Mask is_rising = distance == frequency;
    const Ints row = ToInts(Sqrt(ToFloats(distance) * 2.0F + 0.25F) - 0.5F);
    const Ints row_start = row * (row + 1) >> 1;
    const Ints low = is_rising ? row_start : total - row_start - row - 1;
    decoder_.ConsumeSymbol(is_active, is_uniform ? frequency : low,
                           (is_uniform ? frequency : low + row) + 1);
    const Ints uniform_index =
        Min(frequency << raw_count | decoder_.ReadRawBits(raw_count), step_count);
    const Ints index = is_uniform ? uniform_index : is_rising ? row : step_count - row;
    return is_active ? index : Ints{};
  }

  HWY_INLINE void DecodeSplit(const Leaf& node, Mask is_active, int size_shift, Ints budget) {
    const int half_size = node.size / 2;
    --size_shift;
    const Mask is_time_split = node.block_count > 1;
    const Ints step_count =
        CountAngleSteps(band_, half_size, size_shift, /*channel_count=*/1, budget);
    const Ints initial_budget = decoder_.GetUsedBudget();
    const Ints index = DecodeAngleIndex(is_active & (step_count > 1), is_time_split, step_count);
    const Ints angle = DivideSmall(index * kRightAngle, step_count);
    const Ints cost = decoder_.GetUsedBudget() - initial_budget;
    budget -= cost;
    remaining_budget_ -= cost;

    const Ints cosine = angle == 0 ? 32767 : angle == kRightAngle ? 0 : ComputeCosine(angle);
    const Ints sine = angle == 0             ? 0
                      : angle == kRightAngle ? 32767
                                             : ComputeCosine(kRightAngle - angle);
    Ints bias = ComputeBudgetDifference(angle, half_size);
    // Between blocks, temporal masking favours the quieter half.
    const Mask has_both_halves = (angle & (kRightAngle - 1)) != 0;
    const Ints masked_bias = angle > kRightAngle / 2
                                 ? bias - (bias >> (4 - size_shift))
                                 : Min(bias + (half_size * kBitCost >> (5 - size_shift)), Ints{});
    bias = is_time_split & has_both_halves ? masked_bias : bias;
    const Ints lower_budget = Max(Min(budget, (budget - bias) >> 1), Ints{});
    const Mask is_swapped = is_active & (lower_budget < budget - lower_budget);
    if (IsAnyTrue(is_swapped))
      tree_.swaps[tree_.swap_count++] = {is_swapped, node.offset, half_size};

    const auto make_half = [&](Mask is_upper, int offset) HWY_ATTR {
      const Ints block_offset = is_upper ? node.block_count >> 1 : Ints{};
      const Ints gain = is_upper ? sine : cosine;
      return Leaf{.is_active = is_active,
                  .offset = offset,
                  .size = half_size,
                  .block_count = (node.block_count + 1) >> 1,
                  .first_block = node.first_block + block_offset,
                  .fill_mask = gain == 0 ? Ints{} : node.fill_mask >> block_offset,
                  .gain = node.gain * (ToFloats(gain) * (1.0F / 32768))};
    };
    const Ints first_budget = is_swapped ? budget - lower_budget : lower_budget;
    const Ints expected_remainder = remaining_budget_ - first_budget;
    DecodePartition(make_half(is_swapped, node.offset), size_shift, first_budget);
    const Ints surplus = GetRebalancedBudget(remaining_budget_ - expected_remainder, angle);
    DecodePartition(make_half(~is_swapped, node.offset + half_size), size_shift,
                    budget - first_budget + surplus);
  }

  Ints remaining_budget_;  // Of the frame.
  RangeDecoder& decoder_;
  PartitionTree& tree_;
  int band_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
