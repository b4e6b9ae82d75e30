#pragma once

// Messages with which a starting node learns whether others reach its address (docs/wire.md).

#include <string>

#include "base/types.h"

namespace kaskade {

// Asks the receiver to connect to `address`. A node sends it to the monitors, which pass it on to some other nodes.
struct AddressCheckRequest {
  NodeId node = 0;
  std::string address;
  uint64_t instance = 0;  // Of the process that must answer there.
  uint32_t round = 0;
};

// A monitor sends its own result, and passes on those of the nodes that it asked.
struct AddressCheckReply {
  AddressCheckRequest request;
  uint32_t witness_count = 0;  // The nodes that the monitor asked; 0 in their own results.
  bool is_from_witness = false;
  std::string error;  // Empty if the process answered at the address.
};

}  // namespace kaskade
