#include "base/background_writer.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/background_thread.h"
#include "base/check.h"

namespace kaskade {
namespace {

constexpr Duration kFlushTimeout = 1s;
constexpr size_t kMinKeptCapacity = size_t{64} << 10;

// Returns the end of `text` that an error left unwritten.
std::string_view WriteText(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = ::write(descriptor, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      ::poll(&request, 1, -1);
    } else if (errno != EINTR) {
      break;
    }
  }
  return text;
}

}  // namespace

struct BackgroundWriter::Queue {
  void WriteLines(int descriptor) {
    ::pthread_setname_np(::pthread_self(), "log");
    std::string batch;  // It and `text` keep their memory, so that Append rarely allocates.
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_closed || !text.empty(); });
      if (text.empty()) return;
      condition.wait_for(lock, options.batch_delay, [this] { return is_closed; });
      batch.swap(text);
      uint64_t unreported_count = std::exchange(dropped_count, 0);
      is_writing = true;
      lock.unlock();
      unreported_count += std::ranges::count(WriteText(descriptor, batch), '\n');
      if (unreported_count > 0 && WriteText(descriptor, options.format_dropped_count(unreported_count)).empty()) {
        unreported_count = 0;
      }
      if (batch.capacity() > std::max(kMinKeptCapacity, 4 * batch.size())) std::string().swap(batch);
      batch.clear();
      lock.lock();
      dropped_count += unreported_count;
      is_writing = false;
      condition.notify_all();
    }
  }

  Options options;
  std::mutex mutex;
  std::condition_variable condition;
  std::string text;
  uint64_t dropped_count = 0;
  bool is_writing = false;
  bool is_closed = false;
};

BackgroundWriter::BackgroundWriter(int descriptor, const Options& options) : queue_(std::make_shared<Queue>()) {
  queue_->options = options;
  std::optional<std::thread> thread =
      StartBackgroundThread([queue = queue_, descriptor] { queue->WriteLines(descriptor); });
  const bool is_below_thread_limit = thread.has_value();
  KASKADE_CHECK(is_below_thread_limit);
  thread->detach();
}

BackgroundWriter::~BackgroundWriter() {
  Flush();
  const std::lock_guard lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->condition.notify_all();
}

void BackgroundWriter::Append(std::string_view line) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->text.size() >= queue_->options.max_queued_size) {
    ++queue_->dropped_count;
    return;
  }
  if (queue_->text.empty()) queue_->condition.notify_all();
  queue_->text += line;
}

void BackgroundWriter::Flush() {
  std::unique_lock lock(queue_->mutex);
  queue_->condition.wait_for(lock, kFlushTimeout, [this] { return queue_->text.empty() && !queue_->is_writing; });
}

}  // namespace kaskade
