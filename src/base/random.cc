#include "base/random.h"

#include <unistd.h>

#include "base/check.h"
#include "base/text.h"

namespace kaskade {

void FillRandom(void* destination, size_t size) { KASKADE_CHECK(::getentropy(destination, size) == 0); }

uint64_t GenerateRandomInteger() {
  uint64_t value = 0;
  FillRandom(&value, sizeof(value));
  return value;
}

std::string GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  FillRandom(bytes.data(), bytes.size());
  return EncodeHex(bytes);
}

}  // namespace kaskade
