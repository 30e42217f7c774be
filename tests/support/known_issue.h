#pragma once

// Expected-failure tests, for the bugs in docs/known-issues.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace localemix {

// Runs `assertions`, which assert the right result, and fails the test unless one of them fails.
// The set-up and its checks belong outside, so that only the bug can satisfy the expectation.
// The test suite's name ends in "KnownIssueTest", and that page names the test.
template <typename Function>
void ExpectKnownFailure(Function assertions) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(
        testing::ScopedFakeTestPartResultReporter::INTERCEPT_ONLY_CURRENT_THREAD, &results);
    assertions();
  }
  bool has_failed = false;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (!result.failed()) continue;
    has_failed = true;
    std::cout << "Expected failure: " << result.message() << '\n';
  }
  EXPECT_TRUE(has_failed) << "The assertions passed. If the bug is fixed, remove "
                             "ExpectKnownFailure and its row in docs/known-issues.md.";
}

}  // namespace localemix
