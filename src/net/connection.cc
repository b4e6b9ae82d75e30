#include "net/connection.h"

#include <sys/epoll.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <functional>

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
  scheduler_.loop_.UnwatchDescriptor(socket_.get());
  if (scheduler_.injection_.DropsOutgoing()) scheduler_.lingering_sockets_.push_back(std::move(socket_));
  socket_ = {};
  read_hook_.unlink();
  write_hook_.unlink();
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
}

void Connection::ScheduleRead() {
  if (!readable_ || read_hook_.is_linked() || !socket_.is_open() || input_ended_ || delayed_size_ >= kMaxDelayedSize)
    return;
  if (output_.size() > policy_.max_output_while_reading && !hung_up_) return;
  scheduler_.read_queues_[static_cast<size_t>(policy_.channel)].push_back(*this);
}

void Connection::ScheduleWrite() {
  if (!writable_ || write_hook_.is_linked() || !socket_.is_open()) return;
  scheduler_.write_queues_[static_cast<size_t>(policy_.channel)].push_back(*this);
}

size_t Connection::ReadSocket() {
  const bool has_delay = policy_.delays_input && scheduler_.injection_.HasDelay();
  const std::span<char> missing = has_delay ? std::span<char>() : reader_.GetMissingBody();
  const size_t direct_size = std::min(missing.size(), kMaxTransferSize);
  const bool expects_large_frame =
      direct_size > kLargeFrameReadAhead || (policy_.channel == Channel::kBulk && !has_delay);
  size_t buffer_size = expects_large_frame ? kLargeFrameReadAhead : kReadBufferSize;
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
    last_due_time_ = std::max(last_due_time_, GetArrivalTime(header, scheduler_.clock_) + scheduler_.injection_.delay);
    delayed_size_ += size;
    auto& delayed = scheduler_.delayed_input_;
    delayed.insert(std::ranges::upper_bound(delayed, last_due_time_, {}, &ConnectionScheduler::DelayedInput::due_time),
                   {last_due_time_, shared_from_this(), Bytes::Copy({buffer, size})});
  } else if (input_ended_) {
    DeliverEnd();
  } else {
    reader_.CommitBytes(std::min(size, direct_size));
    DeliverBytes({buffer, size - std::min(size, direct_size)});
    if (wake_up_size_ > 1 || reader_.IsInsideFrame()) UpdateWakeUpSize();
  }
  ScheduleRead();
  return size;
}

// Without this, each packet of a large frame would wake the process.
void Connection::UpdateWakeUpSize() {
  const size_t missing_size = std::min(reader_.GetMissingBody().size(), kMaxTransferSize);
  const int size = missing_size >= Chunk::kMinAttachmentSize ? static_cast<int>(missing_size) : 1;
  if (!socket_.is_open() || std::exchange(wake_up_size_, size) == size) return;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, &size, sizeof(size));
}

ssize_t Connection::SendOutput(size_t max_size) {
  if (const std::optional<FileExtent> extent = output_.GetLeadingExtent()) {
    auto offset = static_cast<off_t>(extent->offset);
    const ssize_t size = ::sendfile(socket_.get(), extent->descriptor, &offset, std::min(extent->size, max_size));
    if (size == 0) errno = EIO;  // The file was truncated.
    return size == 0 ? -1 : size;
  }
  std::array<iovec, kMaxVectorCount> storage;
  const std::span<iovec> vectors = output_.GatherBytes(storage, max_size);
  // The header of a file extent shares its packet.
  const int flags = MSG_NOSIGNAL | (vectors.size() == 1 && vectors[0].iov_len < max_size ? MSG_MORE : 0);
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return vectors.size() == 1 ? ::send(socket_.get(), vectors[0].iov_base, vectors[0].iov_len, flags)
                             : ::sendmsg(socket_.get(), &header, flags);
}

size_t Connection::WriteSocket() {
  if (ReleaseOutput() == 0) return 0;
  const ssize_t size = SendOutput(std::min(released_size_, kMaxTransferSize));
  if (size >= 0) {
    output_.ConsumeBytes(size, scheduler_.pool_);
    released_size_ -= size;
    if (released_size_ > 0) ScheduleWrite();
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

size_t Connection::ReleaseOutput() {
  const size_t new_size = output_.size() - released_size_ - held_size_;
  if (!policy_.delays_output || !scheduler_.injection_.HasDelay()) return released_size_ += new_size;
  if (new_size > 0) {
    held_size_ += new_size;
    scheduler_.delayed_output_.push_back(
        {std::chrono::steady_clock::now() + scheduler_.injection_.delay, shared_from_this(), new_size});
  }
  return released_size_;
}

void Connection::DeliverBytes(std::string_view bytes) {
  do {
    const Result<std::optional<Frame>> frame =
        reader_.ReadFrame(bytes, policy_.max_frame_size, *scheduler_.attachment_pool_);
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

ConnectionScheduler::ConnectionScheduler(EventLoop& loop, NetworkInjection injection)
    : loop_(loop),
      clock_(loop.GetClock()),
      injection_(std::move(injection)),
      read_buffer_(std::make_unique_for_overwrite<char[]>(kReadBufferSize)) {}

void ConnectionScheduler::ReadConnections() {
  if (!injection_.DropsIncoming()) ServeQueues(read_queues_, &Connection::ReadSocket);
  if (!delayed_input_.empty()) DeliverDelayedInput();
}

TimePoint ConnectionScheduler::WriteConnections() {
  if (!delayed_output_.empty()) ReleaseDelayedOutput();
  const bool drops_outgoing = injection_.DropsOutgoing();
  if (!drops_outgoing) {
    lingering_sockets_.clear();
    ServeQueues(write_queues_, &Connection::WriteSocket);
  }

  TimePoint deadline = delayed_input_.empty() ? kNever : delayed_input_.front().due_time;
  deadline = std::min(deadline, attachment_pool_->TrimMemory(clock_.now));
  if (!delayed_output_.empty()) deadline = std::min(deadline, delayed_output_.front().due_time);
  const auto add_work = [&](bool is_blocked) {
    deadline = std::min(deadline, clock_.now + (is_blocked ? NetworkInjection::kSwitchCheckInterval : 0s));
  };
  if (!read_queues_[0].empty() || !read_queues_[1].empty()) add_work(injection_.DropsIncoming());
  if (!write_queues_[0].empty() || !write_queues_[1].empty() || !lingering_sockets_.empty()) add_work(drops_outgoing);
  return deadline;
}

template <typename Queues>
void ConnectionScheduler::ServeQueues(Queues& queues, size_t (Connection::*transfer)()) {
  for (const Channel channel : {Channel::kControl, Channel::kBulk}) {
    auto& queue = queues[static_cast<size_t>(channel)];
    if (queue.empty()) continue;
    typename Queues::value_type unserved;
    unserved.swap(queue);
    const size_t budget = channel == Channel::kBulk ? kBulkBudget : SIZE_MAX;
    for (size_t transferred_size = 0; !unserved.empty() && transferred_size < budget;) {
      const std::shared_ptr<Connection> connection = unserved.front().shared_from_this();
      unserved.pop_front();
      transferred_size += std::invoke(transfer, *connection);
    }
    queue.splice(queue.begin(), unserved);
  }
}

void ConnectionScheduler::ReleaseDelayedOutput() {
  auto end = delayed_output_.begin();
  for (; end != delayed_output_.end() && end->due_time <= clock_.now; ++end) {
    end->connection->held_size_ -= end->size;
    end->connection->released_size_ += end->size;
    end->connection->ScheduleWrite();
  }
  delayed_output_.erase(delayed_output_.begin(), end);
}

void ConnectionScheduler::DeliverDelayedInput() {
  auto end = delayed_input_.begin();
  for (; end != delayed_input_.end() && end->due_time <= clock_.now; ++end) {
    Connection& connection = *end->connection;
    if (!connection.socket_.is_open()) continue;
    connection.delayed_size_ -= end->bytes.size();
    if (end->bytes.empty()) {
      connection.DeliverEnd();
    } else {
      connection.DeliverBytes(end->bytes.view());
      connection.ScheduleRead();
    }
  }
  delayed_input_.erase(delayed_input_.begin(), end);
}

}  // namespace kaskade
