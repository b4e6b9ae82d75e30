#include "base/log_sink.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <string>
#include <utility>

#include "base/background_thread.h"
#include "base/check.h"
#include "base/clock.h"

namespace kaskade {
namespace {

constexpr Duration kFlushTimeout = 1s;

// Drops the rest after an error.
void WriteText(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = ::write(descriptor, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

struct BackgroundLogSink::Queue {
  void WriteLines(int descriptor) {
    ::pthread_setname_np(::pthread_self(), "log");
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_closed || !text.empty(); });
      if (text.empty()) return;
      std::string batch = std::exchange(text, {});
      if (dropped_count > 0) {
        batch += fmt::format("{} log lines were dropped because the log's reader was too slow\n", dropped_count);
      }
      dropped_count = 0;
      is_writing = true;
      lock.unlock();
      WriteText(descriptor, batch);
      lock.lock();
      is_writing = false;
      condition.notify_all();
    }
  }

  void WaitUntilWritten() {
    std::unique_lock lock(mutex);
    condition.wait_for(lock, kFlushTimeout, [this] { return text.empty() && !is_writing; });
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::string text;
  uint64_t dropped_count = 0;
  bool is_writing = false;
  bool is_closed = false;
};

BackgroundLogSink::BackgroundLogSink(int descriptor) : queue_(std::make_shared<Queue>()) {
  std::optional<std::thread> thread =
      StartBackgroundThread([queue = queue_, descriptor] { queue->WriteLines(descriptor); });
  const bool is_below_thread_limit = thread.has_value();
  KASKADE_CHECK(is_below_thread_limit);
  thread->detach();
}

BackgroundLogSink::~BackgroundLogSink() {
  queue_->WaitUntilWritten();
  const std::lock_guard lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->condition.notify_all();
}

void BackgroundLogSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  const std::lock_guard lock(queue_->mutex);
  if (queue_->text.size() >= kMaxQueuedBytes) {
    ++queue_->dropped_count;
    return;
  }
  queue_->text.append(line.data(), line.size());
  queue_->condition.notify_all();
}

void BackgroundLogSink::flush_() { queue_->WaitUntilWritten(); }

}  // namespace kaskade
