#include "store/index/index_keys.h"

#include <boost/endian/conversion.hpp>

#include "base/codec.h"

namespace kaskade {

void AppendBigEndian(uint64_t number, std::string& output) {
  boost::endian::native_to_big_inplace(number);
  output.append(reinterpret_cast<const char*>(&number), sizeof(number));
}

std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, std::string_view suffix) {
  std::string key;
  key.reserve(sizeof(instance) + 1 + std::max(suffix.size(), 2 * sizeof(uint64_t)));
  AppendBigEndian(instance, key);
  key.push_back(static_cast<char>(space));
  key.append(suffix);
  return key;
}

std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, uint64_t number) {
  std::string key = MakeIndexKey(instance, space);
  AppendBigEndian(number, key);
  return key;
}

void AppendShortSuffix(LogIndex index, uint64_t key_hash, std::string& output) {
  AppendBigEndian(index, output);
  AppendBigEndian(key_hash, output);
}

std::string MakeIndexLimit(GroupInstance instance, IndexKeySpace space) {
  std::string key = MakeIndexKey(instance, space);
  ++key.back();
  return key;
}

GroupInstance ParseIndexKeyInstance(std::string_view key) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()));
}

bool IsPointLookupKey(std::string_view key) {
  const auto space = static_cast<IndexKeySpace>(key[sizeof(GroupInstance)]);
  if (space == IndexKeySpace::kByIndex) return key.size() > sizeof(GroupInstance) + 1 + (2 * sizeof(uint64_t));
  return space == IndexKeySpace::kByKey || space == IndexKeySpace::kResults;
}

IndexedRecord IndexedRecord::Parse(std::string_view value) {
  IndexedRecord indexed;
  Decoder decoder(value);
  decoder.Read(indexed.missing);
  decoder.Read(indexed.location);
  indexed.record = RecordView::ParseTrusted(decoder.remaining());
  return indexed;
}

void IndexedRecord::AppendValue(std::string_view encoded_record, bool missing, Location location, std::string& output) {
  Encoder encoder(output);
  encoder.Write(missing);
  encoder.Write(location);
  output.append(encoded_record);
}

}  // namespace kaskade
