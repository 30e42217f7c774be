#pragma once

#include <string_view>

#include "base/result.h"

namespace localemix {

// `version_output` is what `etcd --version` prints. Fails for a release that can lose an
// acknowledged write, and for one whose files a recovery is not known to read and write correctly.
Result<> CheckEtcdVersion(std::string_view version_output);

}  // namespace localemix
