#pragma once

// Frames over TCP sockets: when each socket is read and written, back pressure, and injected faults.

#include <array>
#include <deque>
#include <functional>
#include <map>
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
  };

  Connection(ConnectionScheduler& scheduler, const Policy& policy) : scheduler_(scheduler), policy_(policy) {}

  Status Open(FileDescriptor socket);
  // No handler is called afterwards.
  void Close();

  int GetSocket() const { return socket_.get(); }
  // Applies from the next frame on.
  void SetPolicy(const Policy& policy) { policy_ = policy; }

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

  void HandleEvents(uint32_t events) override;
  void ScheduleRead();
  void ScheduleWrite();
  // Each makes one system call, and returns the number of bytes that it moved.
  size_t ReadSocket();
  size_t WriteSocket();
  void DeliverBytes(std::string_view bytes);
  void DeliverEnd();

  ConnectionScheduler& scheduler_;
  Policy policy_;
  FileDescriptor socket_;
  FrameReader reader_;
  FrameQueue output_;
  size_t delayed_size_ = 0;
  TimePoint last_due_time_;
  int error_ = 0;  // The first errno of the socket.
  bool readable_ = false;
  bool writable_ = true;
  bool hung_up_ = false;  // Input ends, so a short read does not mean that nothing is left to report.
  bool input_ended_ = false;
  bool read_scheduled_ = false;
  bool write_scheduled_ = false;
};

// Reads and writes each ready connection once in a batch: control connections first, then bulk connections in rotation
// until a byte budget is spent.
class ConnectionScheduler {
 public:
  // `request_read` must cause a call to ReadConnections in this batch or the next.
  ConnectionScheduler(EventLoop& loop, NetworkInjection injection, std::function<void()> request_read);

  void ReadConnections();
  // Returns when ReadConnections and WriteConnections must run again at the latest.
  TimePoint WriteConnections();

  BufferPool& GetBufferPool() { return pool_; }

 private:
  friend class Connection;

  using ConnectionQueue = std::deque<std::shared_ptr<Connection>>;
  using ChannelQueues = std::array<ConnectionQueue, 2>;

  struct DelayedInput {
    std::shared_ptr<Connection> connection;
    Bytes bytes;  // Empty at the end of the input.
  };

  static void ServeQueues(ChannelQueues& queues, size_t (Connection::*transfer)());
  void DeliverDelayedInput();

  EventLoop& loop_;
  const NetworkInjection injection_;
  const std::function<void()> request_read_;
  std::unique_ptr<char[]> read_buffer_;
  BufferPool pool_;
  ChannelQueues read_queues_;
  ChannelQueues write_queues_;
  std::multimap<TimePoint, DelayedInput> delayed_input_;
  std::vector<FileDescriptor> lingering_sockets_;  // Closed once outgoing traffic, and so a reset, may pass again.
};

}  // namespace kaskade
