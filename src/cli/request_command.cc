#include "cli/request_command.h"

#include <fmt/core.h>

namespace localemix {

void PrintBody(const AdminOptions& options, const std::string& body, BodyFormatter format_text) {
  fmt::print("{}", options.is_json ? FormatIndentedJson(body) : format_text(body));
}

Result<> PrintResponse(const AdminOptions& options, const AdminHttpRequest& request,
                       BodyFormatter format_text) {
  return SendAdminRequest(options, request).map([&](const std::string& body) {
    PrintBody(options, body, format_text);
  });
}

RequestCommand::RequestCommand(CLI::App& command, HttpMethod method, const std::string& path,
                               BodyFormatter format_text)
    : command_(command), state_(std::make_shared<State>(State{path})) {
  SetAction(command_, [options = AddAdminOptions(command_), state = state_, method, format_text] {
    const std::string body = state->body.is_null() ? "" : state->body.dump();
    return PrintResponse(*options, {method, state->path, body}, format_text);
  });
}

RequestCommand& RequestCommand::AddPathArgument(const std::string& name,
                                                const std::string& description) {
  const auto substitute = [state = state_, name](const std::string& value) {
    state->path.replace(state->path.find('{' + name + '}'), name.size() + 2,
                        EncodeUrlComponent(value));
  };
  command_.add_option_function<std::string>(name, substitute, description)->required();
  return *this;
}

RequestCommand& RequestCommand::AddQueryOption(const std::string& name,
                                               const std::string& description) {
  const auto append = [state = state_, name](const std::string& value) {
    const char separator = state->path.find('?') == std::string::npos ? '?' : '&';
    state->path += fmt::format("{}{}={}", separator, name, EncodeUrlComponent(value));
  };
  command_.add_option_function<std::string>("--" + name, append, description);
  return *this;
}

RequestCommand& RequestCommand::AddRequiredField(const std::string& name,
                                                 const std::string& description) {
  AddField(name, description);
  command_.get_option(name)->required();
  return *this;
}

RequestCommand& RequestCommand::SetField(const std::string& field, const std::string& value) {
  state_->body[field] = value;
  return *this;
}

RequestCommand AddRequestCommand(CLI::App& parent, const std::string& name,
                                 const std::string& description, HttpMethod method,
                                 const std::string& path, BodyFormatter format_text) {
  return {*parent.add_subcommand(name, description), method, path, format_text};
}

}  // namespace localemix
