#pragma once

#include <array>

namespace localemix {

// The cities that have mixers unless the user names others.
inline constexpr std::array kDefaultSiteNames = {
    "Los Angeles", "Dallas",       "Washington", "Sao Paulo", "London", "Frankfurt",
    "Stockholm",   "Johannesburg", "Pune",       "Singapore", "Tokyo",  "Sydney"};

}  // namespace localemix
