#pragma once

// Makes system calls on chosen paths fail, since a real device error or a damaged inode needs root.

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>

namespace kaskade {

enum class FileAccess : uint8_t {
  kLookup,  // Any call that takes a path.
  kRead,
};

// Affects all threads while it exists. For tests.
class InjectedFileError {
 public:
  // Returns the errno of the access, or 0 if it succeeds. Calls never overlap.
  using Rule = std::function<int(FileAccess, const std::filesystem::path&)>;

  explicit InjectedFileError(Rule rule);
  // Each `access` to `path`, or to anything under it, fails with `error`.
  InjectedFileError(FileAccess access, const std::filesystem::path& path, int error);
  InjectedFileError(const InjectedFileError&) = delete;
  InjectedFileError& operator=(const InjectedFileError&) = delete;
  ~InjectedFileError();

  // Returns the errno that a rule gives the access, or 0.
  static int Find(FileAccess access, const std::filesystem::path& path) {
    return has_rules_.load(std::memory_order_relaxed) ? ApplyRules(access, path) : 0;
  }

 private:
  static int ApplyRules(FileAccess access, const std::filesystem::path& path);

  static inline std::atomic<bool> has_rules_ = false;
  std::list<Rule>::iterator rule_;
};

// Returns the result of `system_call`, which is repeated after EINTR, or -1 with an injected errno.
template <typename SystemCall>
auto RunSystemCall(FileAccess access, const std::filesystem::path& path, const SystemCall& system_call) {
  decltype(system_call()) result = -1;
  if (const int error = InjectedFileError::Find(access, path)) {
    errno = error;
    return result;
  }
  do {
    result = system_call();
  } while (result < 0 && errno == EINTR);
  return result;
}

}  // namespace kaskade
