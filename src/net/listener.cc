#include "net/listener.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/check.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr int kMaxAcceptsPerBatch = 64;
constexpr Duration kExhaustionPause = 200ms;

}  // namespace

Listener::Listener(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept)
    : loop_(loop), socket_(std::move(socket)), on_accept_(std::move(on_accept)) {
  WatchSocket();
}

Listener::~Listener() { loop_.UnwatchDescriptor(socket_.get()); }

void Listener::HandleEvents(uint32_t /*events*/) {
  for (int count = 0; count < kMaxAcceptsPerBatch; ++count) {
    FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      on_accept_(std::move(socket));
      continue;
    }
    if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
    // The socket stays readable, so the loop would spin until a descriptor is free.
    spdlog::warn("{}", MakeErrnoError("cannot accept a connection").message());
    loop_.UnwatchDescriptor(socket_.get());
    loop_.Schedule(loop_.GetClock().now + kExhaustionPause, [this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) WatchSocket();
    });
    return;
  }
}

void Listener::WatchSocket() { KASKADE_CHECK(loop_.WatchDescriptor(socket_.get(), EPOLLIN, *this).ok()); }

}  // namespace kaskade
