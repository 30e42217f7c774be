// Divides a packet among its bands (RFC 6716, section 4.3.3). tables.h defines the units.

#if defined(LOCALEMIX_CODEC_CELT_ALLOCATION_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_ALLOCATION_INL_H_
#undef LOCALEMIX_CODEC_CELT_ALLOCATION_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_ALLOCATION_INL_H_
#endif

#include "codec/celt/lanes-inl.h"
#include "codec/celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// What all lanes have in common.
struct FrameFormat {
  int channel_count = 1;
  int size_shift = 3;
  int band_count = kBandCount;

  HWY_INLINE int GetBandStart(int band) const { return kBandEdges[band] << size_shift; }
  HWY_INLINE int GetBandSize(int band) const { return GetBandWidth(band) << size_shift; }
  HWY_INLINE int GetBandCap(int band) const {
    return kBandCaps[channel_count - 1][size_shift - 1][band];
  }
  // The budget that each boost flag adds to `band`.
  HWY_INLINE int GetBoostStep(int band) const {
    const int bin_count = channel_count * GetBandSize(band);
    return std::clamp(6 * kBitCost, bin_count, bin_count * kBitCost);
  }
  // The cost of one bit of fine energy in each channel.
  HWY_INLINE int GetFineCost() const { return channel_count * kBitCost; }
  // With a smaller budget, `band` gets no shape.
  HWY_INLINE int GetShapeThreshold(int band) const {
    return std::max(GetFineCost(), 3 * GetBandSize(band) / 2);
  }
  // The budget reserved for the first intensity band among `coded_band_count` bands.
  HWY_INLINE int GetIntensityCost(int coded_band_count) const {
    static constexpr uint8_t kCosts[] = {0,  8,  13, 16, 19, 21, 23, 24, 26, 27, 28,
                                         29, 30, 31, 32, 32, 33, 34, 34, 35, 36, 36};
    return channel_count == 2 ? kCosts[coded_band_count] : 0;
  }
};

struct AllocationRequest {
  // What the packet has left after the trim, less 1. In stereo, at least 7 bits.
  Ints budget;
  Ints trim;
  Ints boosts[kBandCount];  // Budgets.
  Ints intensity_band;      // At least 1 in stereo, which is never dual. 0 in mono.
};

struct Allocation {
  Ints shape_budgets[kBandCount];
  Ints fine_bits[kBandCount];         // For each channel.
  Mask has_low_priority[kBandCount];  // For the bits that are left at the end of the packet.
  Ints coded_band_count;              // Later bands have no shape.
  Ints intensity_band;                // At most coded_band_count.
  Ints balance;                       // The budget that exceeds the caps.
};

class BitAllocator {
 public:
  HWY_INLINE BitAllocator(const FrameFormat& format, const AllocationRequest& request,
                          Allocation& allocation)
      : format_(format), request_(request), allocation_(allocation) {}

  // `code_stop_flag(band, is_coded, band_budget)` codes a flag in the lanes of the mask `is_coded`.
  // It returns the lanes in which `band` is the last band with a shape; the others skip it.
  // In stereo, the caller then codes the intensity band and the dual stereo flag.
  template <typename CodeStopFlag>
  HWY_INLINE void ComputeAllocation(const CodeStopFlag& code_stop_flag) {
    Ints total = Max(request_.budget, 0);
    const Ints stop_flag_cost = total >= kBitCost ? kBitCost : Ints{};
    total -= stop_flag_cost;
    if (format_.channel_count == 2)
      total -= format_.GetIntensityCost(format_.band_count) + kBitCost;
    const Ints spare = total - InterpolateLevels(total);
    DistributeSpare(SkipBands(spare, stop_flag_cost, code_stop_flag));
    allocation_.intensity_band = Min(request_.intensity_band, allocation_.coded_band_count);
    allocation_.balance = Ints{};
    for (int band = 0; band < format_.band_count; ++band) AllocateFineBits(band);
  }

 private:
  // The static allocation of `band` at quality `level`, with the trim. The cap follows the last
  // level.
  HWY_INLINE Ints GetLevelBudget(int band, Ints level) const {
    const int bin_count = format_.channel_count * format_.GetBandSize(band);
    const Ints budget = level == kQualityLevelCount
                            ? format_.GetBandCap(band)
                            : LookUp(kStaticAllocation[band], 16, level) * bin_count >> 2;
    const int slope = bin_count * (format_.band_count - 1 - band);
    const Ints tilt = (request_.trim - 5 - format_.size_shift) * slope >> 3;
    return budget > 0 ? Max(budget + tilt, 0) : 0;
  }

  // Stores the usable part of each `get_budget(band)`, and returns their sum.
  template <typename GetBudget>
  HWY_INLINE Ints AssignBudgets(const GetBudget& get_budget) {
    Ints sum{};
    Ints max_surplus = Broadcast(-1);
    for (int band = format_.band_count - 1; band >= 0; --band) {
      const Ints budget = get_budget(band);
      max_surplus = Max(max_surplus, budget - format_.GetShapeThreshold(band));
      const Ints fine_only = budget >= format_.GetFineCost() ? format_.GetFineCost() : Ints{};
      sum += allocation_.shape_budgets[band] =
          max_surplus >= 0 ? Min(budget, format_.GetBandCap(band)) : fine_only;
    }
    return sum;
  }

  // Assigns the highest quality, in 1/64 of a level, that fits `total`. Returns its cost.
  HWY_INLINE Ints InterpolateLevels(Ints total) {
    Ints level{};
    for (int step = 8; step > 0; step /= 2) {
      const Ints candidate = Min(level + step, kQualityLevelCount - 1);
      const Ints cost = AssignBudgets([&](int band) HWY_ATTR {
        return GetLevelBudget(band, candidate) + request_.boosts[band];
      });
      level = cost > total ? level : candidate;
    }
    Ints lower[kBandCount];
    Ints increments[kBandCount];
    for (int band = 0; band < format_.band_count; ++band) {
      const Ints boost = request_.boosts[band];
      lower[band] = level > 0 ? GetLevelBudget(band, level) + boost : 0;
      const Ints upper = GetLevelBudget(band, level + 1);
      increments[band] = Max(upper + boost - lower[band], 0);
    }
    const auto assign_fraction = [&](Ints fraction) HWY_ATTR {
      return AssignBudgets(
          [&](int band) HWY_ATTR { return lower[band] + (fraction * increments[band] >> 6); });
    };
    Ints fraction{};
    for (int step = 32; step > 0; step /= 2)
      fraction = assign_fraction(fraction + step) > total ? fraction : fraction + step;
    return assign_fraction(fraction);
  }

  // Sets coded_band_count. Returns `spare` plus the budgets that the skipped bands release.
  template <typename CodeStopFlag>
  HWY_INLINE Ints SkipBands(Ints spare, Ints stop_flag_cost, const CodeStopFlag& code_stop_flag) {
    const int fine_cost = format_.GetFineCost();
    Mask is_skipping = Broadcast(-1);
    allocation_.coded_band_count = Broadcast(format_.band_count);
    for (int band = format_.band_count - 1;; --band) {
      const Mask is_required = band == 0 ? is_skipping : is_skipping & (request_.boosts[band] > 0);
      spare += stop_flag_cost & is_required;
      is_skipping &= ~is_required;
      if (!IsAnyTrue(is_skipping)) return spare;

      Ints& assigned = allocation_.shape_budgets[band];
      const int start = kBandEdges[band];
      const int end = kBandEdges[band + 1];
      const Ints share = DivideSmall(spare, Broadcast(end));
      Ints budget = assigned + share * (end - start) + Max(spare - share * end - start, 0);
      const Mask has_flag =
          is_skipping & (budget >= std::max(format_.GetShapeThreshold(band), fine_cost + kBitCost));
      is_skipping &= ~(code_stop_flag(band, has_flag, budget) & has_flag);
      budget -= has_flag & kBitCost;
      const Ints kept = budget >= fine_cost ? fine_cost : Ints{};
      const int saving = format_.GetIntensityCost(band + 1) - format_.GetIntensityCost(band);
      spare += (assigned - kept - (has_flag & kBitCost) + saving) & is_skipping;
      assigned = is_skipping ? kept : assigned;
      allocation_.coded_band_count += is_skipping;
    }
  }

  HWY_INLINE void DistributeSpare(Ints spare) {
    Ints coded_width{};
    for (int band = 0; band < format_.band_count; ++band)
      coded_width += (band < allocation_.coded_band_count) & GetBandWidth(band);
    const Ints share = DivideSmall(spare, coded_width);
    const Ints remainder = spare - share * coded_width;
    for (int band = 0; band < format_.band_count; ++band) {
      const int width = GetBandWidth(band);
      const Ints extra = share * width + Clamp(remainder - int{kBandEdges[band]}, 0, width);
      allocation_.shape_budgets[band] += (band < allocation_.coded_band_count) & extra;
    }
  }

  // Moves a part of the budget of `band` to its fine energy, and its excess to the balance.
  HWY_INLINE void AllocateFineBits(int band) {
    const int size = format_.GetBandSize(band);
    const int fine_shift = format_.channel_count + 2;
    const Ints assigned = allocation_.shape_budgets[band];
    const Ints balance = allocation_.balance;
    const Ints budget = Min(assigned + balance, format_.GetBandCap(band));
    const Ints excess = assigned + balance - budget;

    Ints degrees = Broadcast(format_.channel_count * size);
    if (size > 2) degrees -= band < allocation_.intensity_band;
    const Ints log_term = degrees * (kLogBandWidths[band] + format_.size_shift * kBitCost);
    Ints target = budget + (log_term >> 1) - degrees * (size == 2 ? 19 : 21);
    target += target < degrees * 16 ? log_term >> 2 : target < degrees * 24 ? log_term >> 3 : 0;
    const Ints rounded = DivideSmall(Max(target + degrees * 4, 0), degrees * kBitCost);
    const Ints fine_bits = Min(Min(rounded, budget >> fine_shift), kMaxFineBits);
    const Ints extra_bits = Min(excess >> fine_shift, kMaxFineBits - fine_bits);
    const Ints extra_cost = extra_bits << fine_shift;
    const Mask is_rounded_up =
        excess > 0 ? extra_cost >= excess - balance : fine_bits * degrees * kBitCost >= target;

    const Mask is_coded = band < allocation_.coded_band_count;
    allocation_.shape_budgets[band] = is_coded & (budget - (fine_bits << fine_shift));
    allocation_.fine_bits[band] = is_coded ? fine_bits + extra_bits : assigned >> fine_shift;
    allocation_.has_low_priority[band] = is_coded ? is_rounded_up : assigned == 0;
    // An excess is rare, and the branch lets consecutive bands overlap in the processor.
    if (IsAnyTrue((excess | balance) != 0))
      allocation_.balance = is_coded ? excess - extra_cost : balance;
  }

  FrameFormat format_;
  const AllocationRequest& request_;
  Allocation& allocation_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
