#include "tests/fuzz/fuzz_script.h"

#include "base/random.h"
#include "base/serialization.h"

namespace localemix {

std::vector<ScriptStep> ParseScript(ByteView script) {
  std::vector<ScriptStep> steps;
  Reader reader(script);
  for (ScriptStep step; reader.Read(step);) steps.push_back(step);
  return steps;
}

std::vector<Bytes> MakeSeedScripts() {
  Random random(1);
  std::vector<Bytes> scripts;
  for (const size_t step_count : {4, 8, 12, 16, 24, 32, 48, 64, 96, 128}) {
    for (uint8_t& byte : scripts.emplace_back(step_count * sizeof(ScriptStep))) byte = random();
  }
  return scripts;
}

}  // namespace localemix
