#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "kaskade/status.h"

namespace kaskade {

// Makes the sockets of this process close at once when it is killed.
//
// Linux frees a dying process's memory before it closes its descriptors, so peers learn of a crash later the more
// memory it used (journal/crash-detection.md). This object owns a sleeping child process that shares the memory and no
// descriptor. The memory is then freed by the child, which exits after this process has closed its descriptors.
class AddressSpaceHolder {
 public:
  static Result<std::unique_ptr<AddressSpaceHolder>> Create();
  // Ends the child and waits for it.
  ~AddressSpaceHolder();

 private:
  AddressSpaceHolder() = default;

  std::vector<char> child_stack_;
  FileDescriptor pipe_input_;  // The child exits when this closes.
  pid_t child_pid_ = -1;
};

}  // namespace kaskade
