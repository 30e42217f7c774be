#pragma once

#include "checker/judge.h"
#include "testbed/host_summary.h"

namespace localemix {

// The report's key `hosts`.
RunReport DescribeHosts(std::span<const HostSummary> hosts);

// Markdown tables of where the time went, from that key. Empty without hosts.
std::string FormatHostTables(const RunReport& hosts);

}  // namespace localemix
