#include "gateway/multipart/upload_keys.h"

#include "gateway/legacy/legacy_layout.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

std::string MakeKeyWithHash(std::string_view key, uint64_t hash) {
  return MakeRoutedKey(key.substr(kRoutedKeyPrefix.size()), hash);
}

}  // namespace

std::string EncodeSortableKey(std::string_view key) {
  std::string text(key);
  // A prefix or a marker need not be UTF-8. Its last byte value still sorts after every key.
  for (char& byte : text) byte = byte == '\xFF' ? byte : static_cast<char>(byte + 1);
  return text;
}

std::string DecodeSortableKey(std::string_view text) {
  std::string key(TakeToken(text, '\0'));
  for (char& byte : key) byte = static_cast<char>(byte - 1);
  return key;
}

bool IsValidUploadId(std::string_view upload_id) {
  return (upload_id.size() == kUploadIdSize || legacy::IsUploadId(upload_id)) && DecodeHex(upload_id);
}

std::string GetPartDataKey(const BucketIdentity& bucket, std::string_view upload_id, std::string_view data_id) {
  if (data_id.size() == legacy::kDataIdSize) return legacy::GetPartDataKey(upload_id, data_id);
  return fmt::format("{}{}/{}", bucket.GetKeyPrefix(kPartDataPrefix), upload_id, data_id);
}

UploadKeys UploadKeys::Make(BucketIdentity bucket, std::string_view object_key, std::string upload_id) {
  const uint64_t hash = GetKeyHash(bucket.GetObjectKey(object_key));
  return {std::move(bucket), std::move(upload_id), hash};
}

UploadKeys UploadKeys::Parse(std::string_view routed_key) {
  auto [bucket, name] = ParseObjectKey(GetRoutedKeyName(routed_key));
  std::string_view rest = name;
  const bool is_open_key = routed_key.starts_with(kOpenUploadPrefix);
  if (is_open_key) TakeToken(rest, '\0');
  return {std::move(bucket), std::string(TakeToken(rest, is_open_key ? '\0' : '/')), GetKeyHash(routed_key)};
}

std::string UploadKeys::GetOpenKey(std::string_view object_key) const {
  return MakeKeyWithHash(
      fmt::format("{0}{1}{2}{3}{2}", bucket.GetKeyPrefix(kOpenUploadPrefix), EncodeSortableKey(object_key), '\0', id),
      hash);
}

std::string UploadKeys::GetRecordPrefix() const {
  return fmt::format("{}{}/", bucket.GetKeyPrefix(kPartRecordPrefix), id);
}

std::string UploadKeys::MakeKey(std::string_view prefix, std::string_view name, std::string_view suffix) const {
  return MakeKeyWithHash(fmt::format("{}{}/{}{}", bucket.GetKeyPrefix(prefix), id, name, suffix), hash);
}

}  // namespace kaskade::gateway
