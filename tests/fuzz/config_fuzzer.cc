// The TOML files of the servers and of a cluster, and a mixer's epoch file.

#include "server/cluster/cluster_layout.h"
#include "server/config/epoch_file.h"
#include "server/process/files.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  const TemporaryDirectory directory;
  const ClusterLayout layout =
      PlanCluster({.sites = {"A", "B"}, .first_port = 7000}, directory.GetPath()).value();
  LOCALEMIX_CHECK(WriteCluster(layout));
  const auto epoch_file = EpochFile::Open(layout.directory / "epoch").value();
  epoch_file->StoreEpoch(Epoch{5});
  LOCALEMIX_CHECK(epoch_file->Flush());

  std::vector<Bytes> seeds = {ToBytes(std::string("sites = ['A', 'B']\nmixers_per_site = 2\n")),
                              ToBytes(ReadFile(layout.directory / "cluster.toml").value()),
                              ToBytes(ReadFile(layout.directory / "epoch").value())};
  for (const ProcessLayout& process : layout.processes) {
    seeds.push_back(ToBytes(ReadFile(layout.GetConfigFile(process)).value()));
  }
  return seeds;
}

void RunFuzzInput(ByteView input) {
  static const TemporaryDirectory directory;
  const std::filesystem::path file = directory.GetPath() / "cluster.toml";
  WriteScratchFile(file, input);
  const auto check_result = [](const auto& result) {
    LOCALEMIX_CHECK(result || !result.error().empty());
  };
  check_result(LoadMixerSettings(file));
  check_result(LoadControllerSettings(file));
  check_result(LoadEtcdSettings(file));
  check_result(LoadTopology(file, {}));
  check_result(LoadCluster(directory.GetPath()).map(&ClusterLayout::GetMembers));
  check_result(EpochFile::Open(file));
}

}  // namespace localemix
