#include "cli/command.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

// CLI11 would read "" as 0, "010" as 8, and "-1" or an overflow as 2^64 - 1. It validates a suffix, such as a unit.
std::string ValidateInteger(const std::string& text) {
  uint64_t value = 0;
  const std::errc error = std::from_chars(text.data(), text.data() + text.size(), value).ec;
  if (error == std::errc() && value == std::strtoull(text.c_str(), nullptr, /*base=*/0)) return {};
  return fmt::format("'{}' is not a non-negative 64-bit decimal integer without leading zeros", EscapeText(text));
}

// CLI11 would read "" as an absent value, and NaN passes its range checks.
std::string ValidateFloat(const std::string& text) {
  double value = 0;
  const std::errc error = std::from_chars(text.data(), text.data() + text.size(), value).ec;
  if (error == std::errc() && std::isfinite(value)) return {};
  return fmt::format("'{}' is not a finite number", EscapeText(text));
}

// CLI11 takes "++" for the end of a subcommand, and the argument after "--name=" for that option's value. It does
// neither if they end with a zero byte, which no real argument contains.
std::string EscapeArgument(std::string argument) {
  if (argument == "++" || (argument.starts_with("--") && argument.ends_with('='))) argument.push_back('\0');
  return argument;
}

std::string UnescapeValue(std::string value) {
  if (value.ends_with('\0')) value.pop_back();
  return value;
}

// Covers every option of `command` and its subcommands. A transform runs before those that were added earlier.
void AddTransforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT") || type_name.starts_with("INT")) {
      option->transform(CLI::Validator(ValidateInteger, ""));
    } else if (type_name.starts_with("FLOAT")) {
      option->transform(CLI::Validator(ValidateFloat, ""));
    }
    if (option->get_items_expected_max() > 0) option->transform(UnescapeValue);
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) AddTransforms(*subcommand);
}

// A file or socket that is opened later must not become a standard stream. Reads and writes of these descriptors fail.
void ReserveStandardDescriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/", O_PATH);
  }
}

// Unlike fmt::print it does not throw, so an unwritable standard error leaves the exit code as it is.
void PrintError(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

}  // namespace

CommandLine::CommandLine()
    : root_("Kaskade: a replicated object store that keeps serving through failures", "kaskade") {
  root_.add_option("-c,--config", config_path_, "The cluster's kaskade.toml")->envname("KASKADE_CONFIG");
  root_.set_version_flag("--version", KASKADE_VERSION);
  root_.require_subcommand(1);
  root_.fallthrough();
}

CLI::App& CommandLine::AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                                  std::function<Status()> action) {
  return *parent.add_subcommand(name, description)->callback([this, action = std::move(action)] {
    selected_action_ = action;
  });
}

Result<std::string> CommandLine::GetConfigPath() const {
  if (config_path_.empty())
    return MakeError(StatusCode::kInvalidArgument, "this command needs -c PATH/kaskade.toml or KASKADE_CONFIG");
  return config_path_;
}

int CommandLine::Run(int argc, char** argv) {
  AddTransforms(root_);
  ReserveStandardDescriptors();
  std::vector<std::string> reversed_arguments;
  for (int index = argc - 1; index > 0; --index) reversed_arguments.push_back(EscapeArgument(argv[index]));
  try {
    root_.parse(std::move(reversed_arguments));
  } catch (const CLI::RequiredError& error) {
    // CLI11 would report a misspelled subcommand or option only as a missing one.
    if (const std::vector<std::string> unknown_arguments = root_.remaining(/*recurse=*/true);
        !unknown_arguments.empty() && unknown_arguments.front() != "--") {
      PrintError(fmt::format("Unknown argument '{}'", EscapeText(UnescapeValue(unknown_arguments.front()))));
    }
    root_.exit(error);
    return static_cast<int>(StatusCode::kInvalidArgument);
  } catch (const CLI::CallForVersion& request) {
    if (root_.get_subcommands().empty()) return root_.exit(request);
    PrintError("kaskade: --version cannot be combined with a command");  // Code 0 would mean that it has run.
    return static_cast<int>(StatusCode::kInvalidArgument);
  } catch (const CLI::CallForHelp& request) {
    // CLI11 reads a key such as "-hQ3" as "-h -Q3", and code 0 would mean that the command has run.
    const auto is_help_flag = [](std::string_view argument) { return argument == "-h" || argument == "--help"; };
    if (std::any_of(argv + 1, argv + argc, is_help_flag)) return root_.exit(request);
    PrintError("kaskade: -h or --help must be a separate argument; write -- before a key that starts with -");
    return static_cast<int>(StatusCode::kInvalidArgument);
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? 0 : static_cast<int>(StatusCode::kInvalidArgument);
  }
  const Status status = selected_action_();
  if (!status.ok()) PrintError("kaskade: " + status.message());
  return static_cast<int>(status.code());
}

}  // namespace kaskade
