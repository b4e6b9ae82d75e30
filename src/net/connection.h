#pragma once

// Frames over TCP sockets: when each socket is read and written, back pressure, and injected faults.

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "net/bulk_window.h"
#include "net/event_loop.h"
#include "net/frame.h"
#include "net/injection.h"
#include "net/memory_budget.h"
#include "net/message_rules.h"

namespace kaskade {

class ConnectionScheduler;

// One TCP socket. It must be owned by a std::shared_ptr, and closed before it is destroyed.
class Connection : public std::enable_shared_from_this<Connection>, private DescriptorHandler {
 public:
  struct Policy {
    size_t max_frame_size = 0;
    Channel channel = Channel::kControl;  // Bulk connections share a byte budget in each batch.
    size_t max_output_while_reading = SIZE_MAX;
    bool uses_budget = false;  // Its buffers count against the scheduler's MemoryBudget. It is never reset.
    // Which directions get the configured delay, if any.
    bool delays_input = true;
    bool delays_output = false;
  };

  Connection(ConnectionScheduler& scheduler, const Policy& policy) : scheduler_(scheduler), policy_(policy) {}

  Status Open(FileDescriptor socket);
  // No handler is called afterwards.
  void Close();

  int GetSocket() const { return socket_.get(); }
  // A change applies from the next frame on.
  Policy& GetPolicy() { return policy_; }

  // Returns the output for the caller to append to. It is written at the end of the batch.
  FrameQueue& PrepareOutput();
  size_t GetOutputSize() const { return output_.size(); }

  // Returns when the peer last acknowledged bytes.
  TimePoint GetDeliveryTime() const;
  // Returns the size of the output plus that of the written bytes that the peer has not acknowledged.
  size_t GetUnacknowledgedSize() const;
  // Returns when bytes of the incomplete frame last arrived, or TimePoint::min() between frames.
  TimePoint GetPartialFrameTime() const;

  // Charges the current size of the buffers to the budget. Required after appending to the output.
  void UpdateCharge();
  size_t GetChargedSize() const { return charged_size_; }
  // Whether the budget has room for a reply with `size` bytes of payload in memory.
  bool AdmitsPayload(size_t size) const;
  // Returns whether any bytes were read or written since the previous call.
  bool TakeProgressFlag() { return std::exchange(has_progressed_, false); }

 protected:
  // Both run inside ConnectionScheduler::ReadConnections, and may close any connection. An error from HandleFrame goes
  // to HandleFailure, which must close this connection.
  virtual Status HandleFrame(const Frame& frame) = 0;
  virtual void HandleFailure(const Status& cause) = 0;

 private:
  friend class ConnectionScheduler;

  using QueueHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  void HandleEvents(uint32_t events) override;
  void ScheduleRead();
  void ScheduleWrite();
  // Each makes at most one system call, and returns the number of bytes that it moved.
  size_t ReadSocket();
  size_t WriteSocket();
  // Returns 0 if the connection now waits for its BulkWindow.
  size_t LimitBulkWrite();
  void UpdateWakeUpSize();
  void SetWakeUpSize(int size);
  Duration GetInjectedDelay(bool includes_configured_delay) const;
  // Returns the result of the system call, with errno.
  ssize_t SendOutput(size_t max_size);
  // Returns how many leading bytes of the output may be written now, and starts the delay of new bytes.
  size_t ReleaseOutput();
  bool IsOutputFull() const;
  // The budget only delays the start of a frame. An incomplete frame continues, since only its end frees its memory.
  bool IsBetweenBudgetedFrames() const { return policy_.uses_budget && !reader_.IsInsideFrame(); }
  bool MustWaitForBudget() const;
  Result<std::optional<Frame>> ReadFrame(std::string_view& bytes);
  // Returns the rest of `bytes` if it stops early, because its time slice has ended or it lacks memory.
  std::string_view DeliverBytes(std::string_view bytes);
  void DeliverEnd();

  ConnectionScheduler& scheduler_;
  Policy policy_;
  FileDescriptor socket_;
  FrameReader reader_;
  Bytes undelivered_;  // Input that was read, and waits for a later batch.
  FrameQueue output_;
  std::optional<BulkWindow> bulk_window_;  // From the first large write on.
  QueueHook read_hook_;
  QueueHook write_hook_;
  size_t delayed_size_ = 0;   // Of the input.
  size_t released_size_ = 0;  // The output starts with these bytes, whose delay is over,
  size_t held_size_ = 0;      // and continues with these, whose delay has started.
  size_t charged_size_ = 0;
  TimePoint last_due_time_;  // Of the input.
  TimePoint last_release_time_;
  int error_ = 0;  // The first errno of the socket.
  // An attachment that arrives in the read buffer is copied, so reads stay short for this many frames after one.
  static constexpr uint64_t kAttachmentHistory = 8;
  uint64_t frames_since_attachment_ = kAttachmentHistory;
  int wake_up_size_ = 1;  // SO_RCVLOWAT.
  int max_wake_up_size_ = 0;
  bool readable_ = false;
  bool writable_ = true;
  bool hung_up_ = false;  // Input ends, so a short read does not mean that nothing is left to report.
  bool input_ended_ = false;
  bool has_progressed_ = true;
};

// Reads and writes each ready connection once in a batch: control connections first, then bulk connections in rotation
// until a byte budget is spent. On a limited link all connections take turns, and the unread bytes fill TCP's buffers.
class ConnectionScheduler {
 public:
  ConnectionScheduler(EventLoop& loop, NetworkInjection injection, size_t budget_size);

  void ReadConnections();
  // Returns when ReadConnections and WriteConnections must run again at the latest.
  TimePoint WriteConnections();

  BufferPool& GetBufferPool() { return pool_; }
  const MemoryBudget& GetBudget() const { return budget_; }

 private:
  friend class Connection;

  // Indexed by Channel.
  template <Connection::QueueHook Connection::* Hook>
  using ChannelQueues = std::array<
      boost::intrusive::list<Connection, boost::intrusive::member_hook<Connection, Connection::QueueHook, Hook>,
                             boost::intrusive::constant_time_size<false>>,
      2>;

  struct DelayedInput {
    TimePoint due_time;
    std::shared_ptr<Connection> connection;
    Bytes bytes;  // Empty at the end of the input.
  };

  struct DelayedOutput {
    TimePoint due_time;
    std::shared_ptr<Connection> connection;
    size_t size = 0;
  };

  template <typename Queues>
  void ServeQueues(Queues& queues, size_t (Connection::*transfer)(), LinkLimiter& link);
  void ReleaseDelayedOutput();
  void DeliverDelayedInput();

  EventLoop& loop_;
  const Clock& clock_;
  const NetworkInjection injection_;
  std::unique_ptr<char[]> read_buffer_;
  BufferPool pool_;
  MemoryBudget budget_;
  const std::shared_ptr<AttachmentPool> attachment_pool_ = std::make_shared<AttachmentPool>();
  ChannelQueues<&Connection::read_hook_> read_queues_;
  ChannelQueues<&Connection::read_hook_> budget_queues_;  // They wait while `budget_` is exhausted.
  ChannelQueues<&Connection::write_hook_> write_queues_;
  ChannelQueues<&Connection::write_hook_>::value_type window_queue_;  // They wait for their BulkWindow,
  TimePoint window_check_time_ = kNever;                              // which is checked at this time.
  BulkWindow initial_bulk_window_;                                    // Follows the connection that wrote last.
  std::vector<DelayedInput> delayed_input_;                           // In order of `due_time`.
  std::vector<DelayedOutput> delayed_output_;                         // The same.
  std::vector<FileDescriptor> lingering_sockets_;  // Closed once outgoing traffic, and so a reset, may pass again.
};

}  // namespace kaskade
