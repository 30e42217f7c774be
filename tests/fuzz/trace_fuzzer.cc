// The CSV files of a trace and of a latency matrix. An accepted trace must round-trip.

#include <array>
#include <sstream>

#include "tests/fuzz/fuzzer.h"
#include "tests/support/temporary_directory.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {
namespace {

constexpr char kFileSeparator = '\f';

struct SeedFile {
  const char* name;
  const char* content;
};

constexpr std::array<SeedFile, 6> kFiles = {{
    {"players.csv",
     "player_id,city,access_delay_ms,jitter_ms,loss_percent\n1,A,5,1,0.5\n2,\"B\",0,0,0\n"},
    {"moves.csv",
     "time_ms,player_id,x,y,z,kind\n0,1,0,0,0,join\n0,2,1,0,0,join\n"
     "500,1,-2.5,0,0,move\n600,2,90,0,0,teleport\n900,2,90,0,0,leave\n"},
    {"talk.csv", "start_ms,end_ms,player_id\r\n100,800,1\r\n"},
    {"faults.csv",
     "time_ms,action,target,value\n100,kill,city:A,\n200,delay,link:A/B,30\n300,heal,all,\n"},
    {"rtt_ms.csv", "city,A,B\nA,0,20\nB,22,0\n"},
    {"cities.csv", "name;continent;lat;lon\nA;EU;50.1;8.7\nB;OC;-33.9;151.2\n"},
}};

}  // namespace

std::vector<Bytes> MakeSeedInputs() {
  std::string text;
  for (const SeedFile& file : kFiles) text.append(file.content).push_back(kFileSeparator);
  return {ToBytes(text)};
}

void RunFuzzInput(ByteView input) {
  static const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.GetPath();
  std::istringstream stream(ToText(input));
  for (const SeedFile& file : kFiles) {
    std::string content;
    std::getline(stream, content, kFileSeparator);
    WriteScratchFile(path / file.name, ToBytes(content));
  }
  const Result<Geography> geography = LoadGeography(path / "rtt_ms.csv", {});
  const Result<Trace> trace = ReadTrace(path);
  LOCALEMIX_CHECK((geography && trace) || ToBytes(input) != MakeSeedInputs()[0]);
  if (trace) LOCALEMIX_CHECK(WriteTrace(*trace, path) && ReadTrace(path) == trace);
}

}  // namespace localemix
