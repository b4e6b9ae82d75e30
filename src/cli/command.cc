#include "cli/command.h"

#include <utility>

#include "base/status.h"

namespace kaskade {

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
  if (config_path_.empty()) return MakeError(StatusCode::kInvalidArgument, "this command needs -c PATH/kaskade.toml");
  return config_path_;
}

int CommandLine::Run(int argc, char** argv) {
  try {
    root_.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? 0 : static_cast<int>(StatusCode::kInvalidArgument);
  }
  const Status status = selected_action_();
  if (!status.ok()) fmt::print(stderr, "kaskade: {}\n", status.message());
  return static_cast<int>(status.code());
}

}  // namespace kaskade
