#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace kaskade {

// What the kernel knows of a TCP connection.
struct TcpSample {
  Duration round_trip{};  // Smoothed.
  Duration min_round_trip{};
  uint64_t bytes_per_second = 0;   // Of the latest delivery.
  uint64_t acknowledged_size = 0;  // Since the connection began.
  size_t queued_size = 0;          // Written and not acknowledged.
  size_t unsent_size = 0;          // A part of that.
  bool is_receiver_limited = false;
  // The times since the latest packet of each kind.
  Duration sent_data_age{};
  Duration acknowledgement_age{};
  Duration received_data_age{};
};

// Fields that the kernel does not report are 0.
TcpSample TakeTcpSample(int socket);

}  // namespace kaskade
