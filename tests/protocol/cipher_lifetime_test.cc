#include <gtest/gtest.h>

#include <cstdlib>

#include "protocol/cipher.h"

namespace localemix {
namespace {

// A game's global object may disconnect in its destructor. An optimizer can hide the defect.
TEST(DefaultCipherDeathTest, OutlivesObjectsThatWereConstructedBeforeIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process has not constructed it yet.
  const auto use_cipher = [] { GetDefaultCipher().GetPreferredSuite(); };
  EXPECT_EXIT(
      {
        std::atexit(use_cipher);
        use_cipher();
        std::exit(0);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace localemix
