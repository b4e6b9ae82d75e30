#include "net/connection.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/status.h"
#include "net/socket.h"

namespace kaskade {
namespace {

constexpr size_t kReadBufferSize = size_t{256} << 10;
// Bytes of a large frame that reach the shared buffer are copied, so only enough for the next header is read there.
constexpr size_t kLargeFrameReadAhead = size_t{16} << 10;
constexpr size_t kMaxTransferSize = (size_t{1} << 20) + kLargeFrameReadAhead;  // Of one system call.
constexpr size_t kBulkBudget = size_t{1} << 20;                                // In each direction and batch.
constexpr size_t kMaxDelayedSize = size_t{8} << 20;
constexpr size_t kMaxVectorCount = 128;

}  // namespace

Status Connection::Open(FileDescriptor socket) {
  KASKADE_RETURN_IF_ERROR(
      scheduler_.loop_.WatchDescriptor(socket.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this));
  socket_ = std::move(socket);
  return {};
}

void Connection::Close() {
  if (!socket_.is_open()) return;
  scheduler_.loop_.UnwatchDescriptor(socket_.get(), *this);
  if (scheduler_.injection_.DropsOutgoing()) scheduler_.lingering_sockets_.push_back(std::move(socket_));
  socket_ = {};
}

FrameQueue& Connection::PrepareOutput() {
  ScheduleWrite();
  return output_;
}

void Connection::HandleEvents(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) hung_up_ = true;
  if ((events & EPOLLIN) != 0 || hung_up_) readable_ = true;
  if ((events & EPOLLOUT) != 0) writable_ = true;
  if (!output_.empty()) ScheduleWrite();
  ScheduleRead();
  if (read_scheduled_) scheduler_.request_read_();
}

void Connection::ScheduleRead() {
  if (!readable_ || read_scheduled_ || input_ended_ || delayed_size_ >= kMaxDelayedSize) return;
  if (output_.size() > policy_.max_output_while_reading && !hung_up_) return;
  read_scheduled_ = true;
  scheduler_.read_queues_[static_cast<size_t>(policy_.channel)].push_back(shared_from_this());
}

void Connection::ScheduleWrite() {
  if (!writable_ || write_scheduled_) return;
  write_scheduled_ = true;
  scheduler_.write_queues_[static_cast<size_t>(policy_.channel)].push_back(shared_from_this());
}

size_t Connection::ReadSocket() {
  read_scheduled_ = false;
  if (!socket_.is_open()) return 0;
  const bool has_delay = scheduler_.injection_.HasDelay();
  const std::span<char> missing = has_delay ? std::span<char>() : reader_.GetMissingBody();
  const size_t direct_size = std::min(missing.size(), kMaxTransferSize);
  size_t buffer_size = direct_size > kLargeFrameReadAhead ? kLargeFrameReadAhead : kReadBufferSize;
  if (direct_size < missing.size()) buffer_size = 0;
  char* buffer = scheduler_.read_buffer_.get();

  std::array vectors{iovec{missing.data(), direct_size}, iovec{buffer, buffer_size}};
  TimestampBuffer timestamp;
  msghdr header{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  if (has_delay) {
    header.msg_control = &timestamp;
    header.msg_controllen = sizeof(timestamp);
  }
  const ssize_t result = direct_size == 0 && !has_delay ? ::recv(socket_.get(), buffer, buffer_size, 0)
                                                        : ::recvmsg(socket_.get(), &header, 0);
  if (result < 0 && errno == EAGAIN && error_ == 0) {
    readable_ = false;
    return 0;
  }
  if (result < 0 && error_ == 0) error_ = errno;
  const auto size = static_cast<size_t>(std::max<ssize_t>(result, 0));
  input_ended_ = size == 0;
  readable_ = hung_up_ || size == direct_size + buffer_size;

  if (has_delay) {
    if (input_ended_) header.msg_controllen = 0;
    last_due_time_ = std::max(last_due_time_, GetArrivalTime(header) + scheduler_.injection_.delay);
    delayed_size_ += size;
    scheduler_.delayed_input_.insert({last_due_time_, {shared_from_this(), Bytes::Copy({buffer, size})}});
  } else if (input_ended_) {
    DeliverEnd();
  } else {
    reader_.CommitBytes(std::min(size, direct_size));
    DeliverBytes({buffer, size - std::min(size, direct_size)});
  }
  ScheduleRead();
  return size;
}

size_t Connection::WriteSocket() {
  write_scheduled_ = false;
  if (!socket_.is_open() || output_.empty()) return 0;
  std::array<iovec, kMaxVectorCount> storage;
  const std::span<iovec> vectors = output_.GatherBytes(storage, kMaxTransferSize);
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = vectors.size() == 1
                           ? ::send(socket_.get(), vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL)
                           : ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL);
  if (size >= 0) {
    output_.ConsumeBytes(size, scheduler_.pool_);
    if (!output_.empty()) ScheduleWrite();
  } else {
    writable_ = false;
    if (errno != EAGAIN) {
      // The reading side reports the error, after the frames that arrived before it.
      if (error_ == 0) error_ = errno;
      hung_up_ = readable_ = true;
    }
  }
  ScheduleRead();
  return std::max<ssize_t>(size, 0);
}

void Connection::DeliverBytes(std::string_view bytes) {
  do {
    const Result<std::optional<Frame>> frame = reader_.ReadFrame(bytes, policy_.max_frame_size);
    if (!frame.ok()) return HandleFailure(frame.status());
    if (!frame->has_value()) return;
    if (const Status status = HandleFrame(**frame); !status.ok()) return HandleFailure(status);
  } while (!bytes.empty() && socket_.is_open());
}

void Connection::DeliverEnd() {
  const std::string cause = error_ != 0 ? std::generic_category().message(error_) : "connection closed by the peer";
  // Other errors, such as a timeout or a missing route, may be this machine's fault.
  const bool is_from_peer = error_ == 0 || error_ == ECONNRESET || error_ == ECONNREFUSED || error_ == EPIPE;
  HandleFailure({is_from_peer ? StatusCode::kIoError : StatusCode::kUnavailable,
                 reader_.IsInsideFrame() ? "truncated frame: " + cause : cause});
}

ConnectionScheduler::ConnectionScheduler(EventLoop& loop, NetworkInjection injection,
                                         std::function<void()> request_read)
    : loop_(loop),
      injection_(std::move(injection)),
      request_read_(std::move(request_read)),
      read_buffer_(std::make_unique_for_overwrite<char[]>(kReadBufferSize)) {}

void ConnectionScheduler::ReadConnections() {
  if (!injection_.DropsIncoming()) ServeQueues(read_queues_, &Connection::ReadSocket);
  if (!delayed_input_.empty()) DeliverDelayedInput();
}

TimePoint ConnectionScheduler::WriteConnections() {
  const bool drops_outgoing = injection_.DropsOutgoing();
  if (!drops_outgoing) {
    lingering_sockets_.clear();
    ServeQueues(write_queues_, &Connection::WriteSocket);
  }

  TimePoint deadline = delayed_input_.empty() ? kNever : delayed_input_.begin()->first;
  const auto add_work = [&](bool is_blocked) {
    deadline = std::min(deadline, loop_.GetClock().now + (is_blocked ? NetworkInjection::kSwitchCheckInterval : 0s));
  };
  if (!read_queues_[0].empty() || !read_queues_[1].empty()) add_work(injection_.DropsIncoming());
  if (!write_queues_[0].empty() || !write_queues_[1].empty() || !lingering_sockets_.empty()) add_work(drops_outgoing);
  return deadline;
}

void ConnectionScheduler::ServeQueues(ChannelQueues& queues, size_t (Connection::*transfer)()) {
  for (const Channel channel : {Channel::kControl, Channel::kBulk}) {
    ConnectionQueue& queue = queues[static_cast<size_t>(channel)];
    const size_t budget = channel == Channel::kBulk ? kBulkBudget : SIZE_MAX;
    size_t transferred_size = 0;
    for (size_t count = queue.size(); count > 0 && transferred_size < budget; --count) {
      const std::shared_ptr<Connection> connection = std::move(queue.front());
      queue.pop_front();
      transferred_size += std::invoke(transfer, *connection);
    }
  }
}

void ConnectionScheduler::DeliverDelayedInput() {
  const TimePoint now = std::chrono::steady_clock::now();
  while (!delayed_input_.empty() && delayed_input_.begin()->first <= now) {
    const auto [connection, bytes] = std::move(delayed_input_.extract(delayed_input_.begin()).mapped());
    if (!connection->socket_.is_open()) continue;
    connection->delayed_size_ -= bytes.size();
    if (bytes.empty()) {
      connection->DeliverEnd();
    } else {
      connection->DeliverBytes(bytes.view());
      connection->ScheduleRead();
    }
  }
}

}  // namespace kaskade
