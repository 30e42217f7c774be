#include "server/etcd/etcd_version.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

Result<> CheckVersion(const std::string& version) {
  return CheckEtcdVersion("etcd Version: " + version + "\nGo Version: go1.19.8\n");
}

TEST(EtcdVersionTest, AcceptsOnlySupportedReleases) {
  for (const char* version : {"3.4.21", "3.4.23", "3.5.5", "3.5.16"}) {
    EXPECT_TRUE(CheckVersion(version)) << version;
  }
  for (const char* version : {"3.3.27", "3.4.20", "3.5.4", "3.5.9-rc.0", "3.6.30", "3.50.9", ""}) {
    EXPECT_FALSE(CheckVersion(version)) << version;
  }
}

TEST(EtcdVersionTest, ErrorNamesTheInstalledAndTheSupportedVersions) {
  EXPECT_EQ(CheckVersion("3.6.0").error(),
            "`etcd --version` prints \"etcd Version: 3.6.0\"; the supported versions are "
            "3.4.x from 3.4.21 and 3.5.x from 3.5.5");
}

}  // namespace
}  // namespace localemix
