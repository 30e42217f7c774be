#include "mixer/core/sealed_resume_point.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(SealedResumePointTest, ClientCopyHasOneLengthForAnyNumberOfSpeakers) {
  const KeyRing keys{{{1, Key{2}}}};
  for (const size_t speaker_count : {0, 1, 20, 2800}) {
    ResumePoint point;
    point.cursors.assign(speaker_count, {PlayerId{UINT64_MAX}, UINT16_MAX, UINT32_MAX});
    const Bytes sealed = SealResumePoint(keys.keys[0], point);
    EXPECT_EQ(OpenResumePoint(keys, sealed).value().cursors.size(), speaker_count);
    const Bytes copy = MakeClientCopy(sealed);
    EXPECT_EQ(copy.size(), kSealedResumePointSize);
    EXPECT_EQ(OpenResumePoint(keys, copy).has_value(), speaker_count <= 20);
  }
}

}  // namespace
}  // namespace localemix
