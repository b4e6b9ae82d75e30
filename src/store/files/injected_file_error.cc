#include "store/files/injected_file_error.h"

#include <mutex>

#include "store/files/substitute_paths.h"

namespace kaskade {
namespace {

std::mutex rules_mutex;
std::list<InjectedFileError::Rule> rules;

}  // namespace

InjectedFileError::InjectedFileError(Rule rule) {
  const std::lock_guard lock(rules_mutex);
  rule_ = rules.insert(rules.end(), std::move(rule));
  has_rules_ = true;
}

InjectedFileError::InjectedFileError(FileAccess access, const std::filesystem::path& path, int error)
    : InjectedFileError([=](FileAccess actual_access, const std::filesystem::path& actual_path) {
        return actual_access == access && IsWithin(actual_path, path) ? error : 0;
      }) {}

InjectedFileError::~InjectedFileError() {
  const std::lock_guard lock(rules_mutex);
  rules.erase(rule_);
  has_rules_ = !rules.empty();
}

int InjectedFileError::ApplyRules(FileAccess access, const std::filesystem::path& path) {
  const std::lock_guard lock(rules_mutex);
  for (const Rule& rule : rules) {
    if (const int error = rule(access, path)) return error;
  }
  return 0;
}

}  // namespace kaskade
