// The key functions of kaskade/batch.h.

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"

namespace kaskade {
namespace {

void AppendNumber(std::string& output, uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  output.append(reinterpret_cast<const char*>(&number), sizeof(number));
}

// Returns the 8 bytes that start `distance` bytes before the end of `key`.
uint64_t LoadNumberBeforeEnd(std::string_view key, size_t distance) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data() + key.size() - distance));
}

std::string MakeKeyWithHash(std::string_view prefix, std::string_view name, uint64_t hash) {
  std::string key;
  key.reserve(prefix.size() + name.size() + kKeyHashSize);
  AppendNumber(key.append(prefix).append(name), hash);
  return key;
}

}  // namespace

uint64_t GetKeyHash(std::string_view key) {
  if (key.starts_with('\xff')) [[unlikely]] {
    if (IsRoutedKey(key) || IsGroupLocalKey(key)) return LoadNumberBeforeEnd(key, kKeyHashSize);
    if (const std::optional<uint64_t> hash = ParseRetainedKeyHash(key)) return *hash;
  }
  return HashKey(key);
}

std::string MakeRoutedKey(std::string_view name, uint64_t hash) {
  return MakeKeyWithHash(kRoutedKeyPrefix, name, hash);
}

std::string MakeGroupLocalKey(std::string_view name, uint64_t hash) {
  return MakeKeyWithHash(kGroupLocalKeyPrefix, name, hash);
}

std::string AppendKeyVersion(std::string_view routed_key, Version version) {
  std::string name(GetRoutedKeyName(routed_key));
  AppendNumber(name, ~version.term);
  AppendNumber(name, ~version.index);
  return MakeRoutedKey(name, GetKeyHash(routed_key));
}

Version ParseKeyVersion(std::string_view routed_key) {
  return {~LoadNumberBeforeEnd(routed_key, kKeyHashSize + kKeyVersionSize),
          ~LoadNumberBeforeEnd(routed_key, kKeyHashSize + (kKeyVersionSize / 2))};
}

}  // namespace kaskade
