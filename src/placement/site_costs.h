#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "placement/capacity_tracker.h"

namespace localemix {

// A dense table with the cost of each item at each live site.
class SiteCosts {
 public:
  SiteCosts() = default;
  SiteCosts(size_t item_count, size_t site_count) { ResetTable(item_count, site_count); }

  // Sets every cost to 0.
  void ResetTable(size_t item_count, size_t site_count) {
    site_count_ = site_count;
    costs_.assign(item_count * site_count, 0);
  }

  size_t GetItemCount() const { return costs_.size() / site_count_; }
  size_t GetSiteCount() const { return site_count_; }
  std::span<float> operator[](size_t item) {
    return {costs_.data() + item * site_count_, site_count_};
  }
  std::span<const float> operator[](size_t item) const {
    return {costs_.data() + item * site_count_, site_count_};
  }

 private:
  size_t site_count_ = 1;
  std::vector<float> costs_;
};

inline SiteIndex FindCheapestSite(std::span<const float> costs) {
  return static_cast<SiteIndex>(std::min_element(costs.begin(), costs.end()) - costs.begin());
}

}  // namespace localemix
