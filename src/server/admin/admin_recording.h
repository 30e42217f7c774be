#pragma once

#include "server/admin/admin_call.h"

namespace localemix {

void HandleFetchRecording(AdminCall& call);

}  // namespace localemix
