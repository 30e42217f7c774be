#include "server/cpu_quota.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>

#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, const std::string& content) {
    const std::filesystem::path path = root.GetPath() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  TemporaryDirectory root;
};

TEST_F(CpuQuotaTest, TakesTheLowestQuotaOfAnAncestorInVersion2) {
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), INFINITY);
  WriteFile("proc/self/cgroup", "0::/pods/mixer:1\n");
  WriteFile("sys/fs/cgroup/pods/mixer:1/cpu.max", "max 100000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), INFINITY);
  WriteFile("sys/fs/cgroup/pods/mixer:1/cpu.max", "400000 100000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), 4);
  WriteFile("sys/fs/cgroup/pods/cpu.max", "125000 50000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), 2.5);
}

TEST_F(CpuQuotaTest, FindsAContainersGroupAtTheRootOfVersion1) {
  WriteFile("proc/self/cgroup", "5:cpuset:/docker/1\n4:cpu,cpuacct:/docker/1\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), INFINITY);
  WriteFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath()), 0.5);
}

}  // namespace
}  // namespace localemix
