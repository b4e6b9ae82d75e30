#include "net/connection.h"

#include <sys/epoll.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <functional>
#include <new>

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
// One read may hold thousands of requests that are expensive or have large replies. Their handlers run for at most
// about this time in a batch.
constexpr Duration kTimeSlice = 4ms;
// All budgeted connections of a channel together. Otherwise probes and replication would wait for a slice of each.
constexpr Duration kBudgetedTimeSlice = 8ms;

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
  UpdateCharge();
}

void Connection::UpdateCharge() {
  if (!policy_.uses_budget) return;
  const size_t size = socket_.is_open() ? output_.GetMemorySize() + reader_.GetMemorySize() + undelivered_.size() : 0;
  scheduler_.budget_.ReplaceCharge(std::exchange(charged_size_, size), size);
}

// A peer that does not read still acknowledges probes, and one that is gone still gets retransmissions.
TimePoint Connection::GetDeliveryTime() const {
  const TcpSample sample = TakeTcpSample(socket_.get());
  // Behind a deep queue, a connection whose bytes move is silent for up to a round trip, which can be seconds.
  const Duration silence = std::max(sample.acknowledgement_age, sample.sent_data_age);
  return scheduler_.clock_.now - std::max(silence - sample.round_trip, Duration());
}

size_t Connection::GetUnacknowledgedSize() const { return output_.size() + TakeTcpSample(socket_.get()).queued_size; }

TimePoint Connection::GetPartialFrameTime() const {
  if (!reader_.IsInsideFrame()) return TimePoint::min();
  return scheduler_.clock_.now - TakeTcpSample(socket_.get()).received_data_age;
}

bool Connection::AdmitsPayload(size_t size) const {
  return !policy_.uses_budget || scheduler_.budget_.AdmitsPayload(output_.GetMemorySize(), size);
}

bool Connection::IsOutputFull() const {
  if (hung_up_) return false;
  return output_.size() > policy_.max_output_while_reading ||
         (IsBetweenBudgetedFrames() && !scheduler_.budget_.AdmitsRequests(output_.GetMemorySize()));
}

bool Connection::MustWaitForBudget() const {
  return IsBetweenBudgetedFrames() && !hung_up_ && scheduler_.budget_.IsExhausted();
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
  if ((!readable_ && undelivered_.empty()) || read_hook_.is_linked() || !socket_.is_open() || input_ended_ ||
      delayed_size_ >= kMaxDelayedSize || IsOutputFull()) {
    return;
  }
  scheduler_.read_queues_[static_cast<size_t>(policy_.channel)].push_back(*this);
}

void Connection::ScheduleWrite() {
  if (!writable_ || write_hook_.is_linked() || !socket_.is_open()) return;
  scheduler_.write_queues_[static_cast<size_t>(policy_.channel)].push_back(*this);
}

size_t Connection::ReadSocket() {
  if (MustWaitForBudget()) {
    scheduler_.budget_queues_[static_cast<size_t>(policy_.channel)].push_back(*this);
    return 0;
  }
  if (!undelivered_.empty()) {
    const Bytes bytes = std::exchange(undelivered_, {});
    const size_t remaining_size = DeliverBytes(bytes.view()).size();
    undelivered_ = remaining_size == 0 ? Bytes() : bytes.Slice(bytes.size() - remaining_size, remaining_size);
    UpdateWakeUpSize();
    ScheduleRead();
    return bytes.size() - remaining_size;
  }
  const Duration delay = GetInjectedDelay(policy_.delays_input);
  const bool has_delay = delay > Duration::zero() || delayed_size_ > 0;
  LinkLimiter& link = *scheduler_.injection_.incoming_link;
  const std::span<char> missing = has_delay ? std::span<char>() : reader_.GetMissingBody();
  const size_t direct_size = std::min({missing.size(), kMaxTransferSize, link.GetQuantum()});
  const bool carries_attachments = policy_.channel == Channel::kBulk || frames_since_attachment_ < kAttachmentHistory;
  const bool expects_large_frame = direct_size > kLargeFrameReadAhead || (carries_attachments && !has_delay);
  size_t buffer_size = expects_large_frame ? kLargeFrameReadAhead : kReadBufferSize;
  if (policy_.uses_budget) buffer_size = std::min(buffer_size, scheduler_.budget_.GetMaxReadSize());
  buffer_size = direct_size < missing.size() ? 0 : std::min(buffer_size, link.GetQuantum() - direct_size);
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
  link.AddTransfer(size, scheduler_.clock_.now);

  if (has_delay) {
    if (input_ended_) header.msg_controllen = 0;
    last_due_time_ = std::max(last_due_time_, GetArrivalTime(header, scheduler_.clock_) + delay);
    SetWakeUpSize(1);
    delayed_size_ += size;
    auto& delayed = scheduler_.delayed_input_;
    delayed.insert(std::ranges::upper_bound(delayed, last_due_time_, {}, &ConnectionScheduler::DelayedInput::due_time),
                   {last_due_time_, shared_from_this(), Bytes::Copy({buffer, size})});
  } else if (input_ended_) {
    DeliverEnd();
  } else {
    reader_.CommitBytes(std::min(size, direct_size));
    const std::string_view remaining = DeliverBytes({buffer, size - std::min(size, direct_size)});
    if (!remaining.empty()) undelivered_ = Bytes::Copy(remaining);
    if (wake_up_size_ > 1 || reader_.IsInsideFrame()) UpdateWakeUpSize();
  }
  ScheduleRead();
  return size;
}

// Without this, each packet of a large frame would wake the process.
void Connection::UpdateWakeUpSize() {
  const size_t missing_size = std::min(reader_.GetMissingBody().size(), kMaxTransferSize);
  SetWakeUpSize(missing_size >= Chunk::kMinAttachmentSize ? static_cast<int>(missing_size) : 1);
}

void Connection::SetWakeUpSize(int size) {
  if (!socket_.is_open() || std::exchange(wake_up_size_, size) == size) return;
  // Linux grows the receive window to exactly the largest mark so far. A sender does not fill the last part of a
  // window, so both sides would wait for TCP's probe after 200 ms.
  if (size > 1 && 2 * size > max_wake_up_size_) {
    max_wake_up_size_ = 2 * size;
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, &max_wake_up_size_, sizeof(max_wake_up_size_));
  }
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, &size, sizeof(size));
}

Duration Connection::GetInjectedDelay(bool includes_configured_delay) const {
  const NetworkInjection& injection = scheduler_.injection_;
  return injection.GetExtraDelay() + (includes_configured_delay ? injection.delay : Duration::zero());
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
  const bool is_bulk = policy_.channel == Channel::kBulk && released_size_ > BulkWindow::kMinWriteSize && !hung_up_;
  const size_t max_size = is_bulk ? LimitBulkWrite() : SIZE_MAX;
  if (max_size == 0) return 0;
  LinkLimiter& link = *scheduler_.injection_.outgoing_link;
  const ssize_t size = SendOutput(std::min({released_size_, kMaxTransferSize, link.GetQuantum(), max_size}));
  if (size >= 0) {
    link.AddTransfer(size, scheduler_.clock_.now);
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

size_t Connection::LimitBulkWrite() {
  if (!bulk_window_) bulk_window_ = scheduler_.initial_bulk_window_;
  const TimePoint now = scheduler_.clock_.now;
  const size_t size = bulk_window_->ComputeWriteSize(TakeTcpSample(socket_.get()), now);
  scheduler_.initial_bulk_window_ = bulk_window_->MakeSibling();
  if (size > 0) return size;
  scheduler_.window_queue_.push_back(*this);
  scheduler_.window_check_time_ = std::min(scheduler_.window_check_time_, bulk_window_->GetCheckTime(now));
  return 0;
}

size_t Connection::ReleaseOutput() {
  const size_t new_size = output_.size() - released_size_ - held_size_;
  const Duration delay = GetInjectedDelay(policy_.delays_output);
  if (delay == Duration::zero() && held_size_ == 0) return released_size_ += new_size;
  if (new_size > 0) {
    held_size_ += new_size;
    last_release_time_ = std::max(last_release_time_, std::chrono::steady_clock::now() + delay);
    auto& delayed = scheduler_.delayed_output_;
    delayed.insert(
        std::ranges::upper_bound(delayed, last_release_time_, {}, &ConnectionScheduler::DelayedOutput::due_time),
        {last_release_time_, shared_from_this(), new_size});
  }
  return released_size_;
}

// Frames are the largest allocations of a process, so under a limit they fail first. The sender repeats its requests.
Result<std::optional<Frame>> Connection::ReadFrame(std::string_view& bytes) {
  try {
    return reader_.ReadFrame(bytes, policy_.max_frame_size, *scheduler_.attachment_pool_);
  } catch (const std::bad_alloc&) {
    return Status(StatusCode::kUnavailable, "out of memory for a frame");
  }
}

std::string_view Connection::DeliverBytes(std::string_view bytes) {
  TimePoint deadline = kNever;
  for (size_t count = 1;; ++count) {
    const Result<std::optional<Frame>> frame = ReadFrame(bytes);
    if (frame.ok() && !frame->has_value()) return {};
    frames_since_attachment_ = frame.ok() && !(*frame)->attachment.empty() ? 0 : frames_since_attachment_ + 1;
    if (const Status status = frame.ok() ? HandleFrame(**frame) : frame.status(); !status.ok()) HandleFailure(status);
    if (bytes.empty() || !socket_.is_open()) return {};
    if (MustWaitForBudget()) return bytes;
    if (count % kMaxMessageBatchSize != 0) continue;
    const TimePoint now = std::chrono::steady_clock::now();
    deadline = std::min(deadline, now + kTimeSlice);
    if (now >= deadline || IsOutputFull()) return bytes;
  }
}

void Connection::DeliverEnd() {
  const std::string cause = error_ != 0 ? std::generic_category().message(error_) : "connection closed by the peer";
  // Other errors, such as a timeout or a missing route, may be this machine's fault.
  const bool is_from_peer = error_ == 0 || error_ == ECONNRESET || error_ == ECONNREFUSED || error_ == EPIPE;
  HandleFailure({is_from_peer ? StatusCode::kIoError : StatusCode::kUnavailable,
                 reader_.IsInsideFrame() ? "truncated frame: " + cause : cause});
}

ConnectionScheduler::ConnectionScheduler(EventLoop& loop, NetworkInjection injection, size_t budget_size)
    : loop_(loop),
      clock_(loop.GetClock()),
      injection_(std::move(injection)),
      read_buffer_(std::make_unique_for_overwrite<char[]>(kReadBufferSize)),
      budget_(budget_size) {}

void ConnectionScheduler::ReadConnections() {
  if (!injection_.DropsIncoming()) ServeQueues(read_queues_, &Connection::ReadSocket, *injection_.incoming_link);
  if (!delayed_input_.empty()) DeliverDelayedInput();
}

TimePoint ConnectionScheduler::WriteConnections() {
  if (!delayed_output_.empty()) ReleaseDelayedOutput();
  if (clock_.now >= window_check_time_) {
    window_check_time_ = kNever;
    write_queues_[1].splice(write_queues_[1].end(), window_queue_);
  }
  const bool drops_outgoing = injection_.DropsOutgoing();
  if (!drops_outgoing) {
    lingering_sockets_.clear();
    ServeQueues(write_queues_, &Connection::WriteSocket, *injection_.outgoing_link);
  }

  if (!budget_.IsExhausted()) {
    for (size_t channel = 0; channel < read_queues_.size(); ++channel) {
      read_queues_[channel].splice(read_queues_[channel].begin(), budget_queues_[channel]);
    }
  }

  TimePoint deadline = delayed_input_.empty() ? kNever : delayed_input_.front().due_time;
  deadline = std::min({deadline, attachment_pool_->TrimMemory(clock_.now), window_check_time_});
  if (!delayed_output_.empty()) deadline = std::min(deadline, delayed_output_.front().due_time);
  const auto add_work = [&](bool is_blocked, const LinkLimiter& link) {
    const TimePoint check_time = clock_.now + NetworkInjection::kSwitchCheckInterval;
    deadline = std::min(deadline, is_blocked ? check_time : std::clamp(link.GetIdleTime(), clock_.now, check_time));
  };
  if (!read_queues_[0].empty() || !read_queues_[1].empty()) {
    add_work(injection_.DropsIncoming(), *injection_.incoming_link);
  }
  if (!write_queues_[0].empty() || !write_queues_[1].empty() || !lingering_sockets_.empty()) {
    add_work(drops_outgoing, *injection_.outgoing_link);
  }
  return deadline;
}

template <typename Queues>
void ConnectionScheduler::ServeQueues(Queues& queues, size_t (Connection::*transfer)(), LinkLimiter& link) {
  if (link.UpdateRate()) queues[0].splice(queues[0].end(), queues[1]);
  for (const Channel channel : {Channel::kControl, Channel::kBulk}) {
    auto& queue = queues[static_cast<size_t>(channel)];
    if (queue.empty()) continue;
    typename Queues::value_type unserved;
    unserved.swap(queue);
    typename Queues::value_type postponed;
    TimePoint slice_end_time = kNever;
    bool has_slice_ended = false;
    const size_t budget = channel == Channel::kBulk ? kBulkBudget : SIZE_MAX;
    for (size_t transferred_size = 0;
         !unserved.empty() && transferred_size < budget && link.GetIdleTime() <= clock_.now;) {
      const std::shared_ptr<Connection> connection = unserved.front().shared_from_this();
      unserved.pop_front();
      if (has_slice_ended && connection->policy_.uses_budget) {
        postponed.push_back(*connection);
        continue;
      }
      // The last connection needs no clock reading.
      if (connection->policy_.uses_budget && !unserved.empty()) {
        const TimePoint now = std::chrono::steady_clock::now();
        slice_end_time = std::min(slice_end_time, now + kBudgetedTimeSlice);
        has_slice_ended = now >= slice_end_time;
      }
      const size_t size = std::invoke(transfer, *connection);
      transferred_size += size;
      if (size > 0) connection->has_progressed_ = true;
      connection->UpdateCharge();
    }
    queue.splice(queue.begin(), unserved);
    queue.splice(queue.begin(), postponed);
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
      for (std::string_view bytes = end->bytes.view(); !bytes.empty();) bytes = connection.DeliverBytes(bytes);
      connection.UpdateCharge();
      connection.ScheduleRead();
    }
  }
  delayed_input_.erase(delayed_input_.begin(), end);
}

}  // namespace kaskade
