#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/admin_options.h"
#include "cli/admin_output.h"

namespace localemix {

using BodyFormatter = std::string (*)(const std::string& body);

// Both print JSON if `options` ask for it, and otherwise the result of `format_text`.
void PrintBody(const AdminOptions& options, const std::string& body,
               BodyFormatter format_text = FormatFieldsAndTables);
Result<> PrintResponse(const AdminOptions& options, const AdminHttpRequest& request,
                       BodyFormatter format_text = FormatFieldsAndTables);

// Declares a subcommand that sends one request. The controller validates the values.
class RequestCommand {
 public:
  RequestCommand(CLI::App& command, HttpMethod method, const std::string& path,
                 BodyFormatter format_text);

  // Adds a positional argument that replaces "{name}" in the path.
  RequestCommand& AddPathArgument(const std::string& name, const std::string& description);
  // Adds the flag --name for a query parameter.
  RequestCommand& AddQueryOption(const std::string& name, const std::string& description);

  // Adds a positional argument or a flag for a field of the body: --peer-address for peer_address.
  template <typename T = std::string>
  RequestCommand& AddField(const std::string& name, const std::string& description) {
    std::string field = name.substr(name.find_first_not_of('-'));
    std::replace(field.begin(), field.end(), '-', '_');
    const auto assign = [state = state_, field](const T& value) { state->body[field] = value; };
    CLI::Option* option = command_.add_option_function<T>(name, assign, description);
    option->required(name[0] != '-');
    if constexpr (std::is_unsigned_v<T>) option->transform(MakeDecimalValidator());
    return *this;
  }
  RequestCommand& AddRequiredField(const std::string& name, const std::string& description);
  RequestCommand& SetField(const std::string& field, const std::string& value);

 private:
  struct State {
    std::string path;
    nlohmann::json body;
  };

  CLI::App& command_;
  std::shared_ptr<State> state_;
};

RequestCommand AddRequestCommand(CLI::App& parent, const std::string& name,
                                 const std::string& description, HttpMethod method,
                                 const std::string& path,
                                 BodyFormatter format_text = FormatFieldsAndTables);

}  // namespace localemix
