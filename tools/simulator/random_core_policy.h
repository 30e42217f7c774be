#pragma once

#include "mixer/control/core_policy.h"

namespace localemix {

// Scatters neighbours over all cores, and keeps moving them.
class RandomCorePolicy : public CorePolicy {
 public:
  RandomCorePolicy(size_t core_count, Duration migration_interval, uint64_t seed)
      : core_count_(core_count), migration_interval_(migration_interval), random_(seed) {}

  CoreIndex SelectCore(const AttachmentRecord& /*record*/) override {
    return random_() % core_count_;
  }

  std::vector<Migration> PlanMigrations(TimePoint now, std::span<AttachmentRecord* const> records,
                                        std::span<const double> /*utilizations*/) override {
    std::vector<Migration> migrations;
    for (const AttachmentRecord* record : records) {
      if (random_.DrawFraction() * migration_interval_ < kStatusInterval)
        migrations.push_back({record->connection_id, {SelectCore(*record), now}});
    }
    return migrations;
  }

 private:
  size_t core_count_;
  Duration migration_interval_;
  Random random_;
};

}  // namespace localemix
