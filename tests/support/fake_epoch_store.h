#pragma once

#include "map/map_follower.h"

namespace localemix {

struct FakeEpochStore : EpochStore {
  void StoreEpoch(Epoch new_epoch) override {
    if (!is_full) epoch = new_epoch;
  }
  Epoch GetStoredEpoch() const override { return epoch; }
  void StoreMap(const LocaleMap& new_map) override {
    if (!is_full) map = new_map;
  }
  LocaleMap LoadMap() const override { return map; }

  Epoch epoch{};
  LocaleMap map;
  bool is_full = false;
};

}  // namespace localemix
