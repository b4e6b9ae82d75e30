#pragma once

#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "net/event_loop.h"

namespace kaskade {

// Accepts the connections of a listening socket, as non-blocking sockets.
class Listener final : private DescriptorHandler {
 public:
  // `loop` must outlive the listener.
  Listener(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept);
  ~Listener() override;

 private:
  void HandleEvents(uint32_t events) override;
  void WatchSocket();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::function<void(FileDescriptor)> on_accept_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace kaskade
