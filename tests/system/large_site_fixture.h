#pragma once

#include "tests/system/cluster_fixture.h"

namespace localemix {

// A cluster in which most mixers are no home of a given player, and get none of its probes.
class LargeSiteTest : public ClusterTest {
 protected:
  void GrowSites(size_t mixers_per_site) {
    for (int site = 0; site < kSiteCount; ++site) {
      while (GetSiteMixers(site).size() < mixers_per_site) AddMixer(site);
    }
    WaitUntilSettled();
  }

  void AddMixer(int site) {
    const Address address = AddAddress(site);
    NodeId id = mixers_.rbegin()->first;
    while (GetAddress(id) != address) id = static_cast<NodeId>(ToInteger(id) + 1);
    SubmitCommand(PutMember{{id, MemberRole::kMixer, MemberState::kActive,
                             static_cast<SiteId>(site), address, address, 100}});
    StartMixer(id);
  }
};

}  // namespace localemix
