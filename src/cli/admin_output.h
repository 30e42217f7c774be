#pragma once

#include <string>

namespace localemix {

// Each renders the JSON body of a response of the admin API for a terminal.
std::string FormatIndentedJson(const std::string& body);
// One line for each field, and then one table for each array of objects.
std::string FormatFieldsAndTables(const std::string& body);
std::string FormatPlayerHistory(const std::string& body);
std::string FormatExplanation(const std::string& body);

}  // namespace localemix
