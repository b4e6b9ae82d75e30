#pragma once

// Frames over TCP sockets: when each socket is read and written, back pressure, and injected faults.

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "net/event_loop.h"
#include "net/frame.h"
#include "net/injection.h"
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
    // Which directions get the injected delay, if any. Clear `delays_input` or set `delays_output` only while no bytes
    // are in flight in that direction.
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
  // Each makes one system call, and returns the number of bytes that it moved.
  size_t ReadSocket();
  size_t WriteSocket();
  void UpdateWakeUpSize();
  // Returns the result of the system call, with errno.
  ssize_t SendOutput(size_t max_size);
  // Returns how many leading bytes of the output may be written now, and starts the delay of new bytes.
  size_t ReleaseOutput();
  void DeliverBytes(std::string_view bytes);
  void DeliverEnd();

  ConnectionScheduler& scheduler_;
  Policy policy_;
  FileDescriptor socket_;
  FrameReader reader_;
  FrameQueue output_;
  QueueHook read_hook_;
  QueueHook write_hook_;
  size_t delayed_size_ = 0;   // Of the input.
  size_t released_size_ = 0;  // The output starts with these bytes, whose delay is over,
  size_t held_size_ = 0;      // and continues with these, whose delay has started.
  TimePoint last_due_time_;
  int error_ = 0;         // The first errno of the socket.
  int wake_up_size_ = 1;  // SO_RCVLOWAT.
  bool readable_ = false;
  bool writable_ = true;
  bool hung_up_ = false;  // Input ends, so a short read does not mean that nothing is left to report.
  bool input_ended_ = false;
};

// Reads and writes each ready connection once in a batch: control connections first, then bulk connections in rotation
// until a byte budget is spent.
class ConnectionScheduler {
 public:
  ConnectionScheduler(EventLoop& loop, NetworkInjection injection);

  void ReadConnections();
  // Returns when ReadConnections and WriteConnections must run again at the latest.
  TimePoint WriteConnections();

  BufferPool& GetBufferPool() { return pool_; }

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
  static void ServeQueues(Queues& queues, size_t (Connection::*transfer)());
  void ReleaseDelayedOutput();
  void DeliverDelayedInput();

  EventLoop& loop_;
  const Clock& clock_;
  const NetworkInjection injection_;
  std::unique_ptr<char[]> read_buffer_;
  BufferPool pool_;
  const std::shared_ptr<AttachmentPool> attachment_pool_ = std::make_shared<AttachmentPool>();
  ChannelQueues<&Connection::read_hook_> read_queues_;
  ChannelQueues<&Connection::write_hook_> write_queues_;
  std::vector<DelayedInput> delayed_input_;        // In order of `due_time`.
  std::vector<DelayedOutput> delayed_output_;      // The same.
  std::vector<FileDescriptor> lingering_sockets_;  // Closed once outgoing traffic, and so a reset, may pass again.
};

}  // namespace kaskade
