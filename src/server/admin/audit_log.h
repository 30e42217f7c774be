#pragma once

#include "server/admin/admin_api.h"

namespace localemix {

// Logs a request that may have changed something, with its status and the players that it names.
void LogAdminRequest(const AdminRequest& request, HttpAccess role, int status);

}  // namespace localemix
