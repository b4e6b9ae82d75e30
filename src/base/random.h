#pragma once

// Values from the kernel's cryptographic generator. For drivers only: a state machine takes a seed.

#include <cstddef>
#include <cstdint>
#include <string>

namespace kaskade {

// Requires: `size` is at most 256.
void FillRandom(void* destination, size_t size);

uint64_t GenerateRandomInteger();

// Returns `byte_count` random bytes as twice as many hexadecimal digits. Requires: `byte_count` is at most 256.
std::string GenerateRandomHex(size_t byte_count);

}  // namespace kaskade
