#include "store/index/record_view.h"

#include "base/check.h"
#include "base/codec.h"

namespace kaskade {

[[gnu::flatten]] std::optional<RecordView> RecordView::Parse(std::string_view encoded) {
  static_assert(boost::pfr::tuple_size_v<ObjectRecord> == 8, "RecordView must follow ObjectRecord");
  RecordView view{.encoded = encoded};
  Decoder decoder(encoded);
  decoder.Read(view.position);
  decoder.Read(view.kind);
  view.key = decoder.ReadView();
  decoder.Read(view.size);
  decoder.Read(view.crc32c);
  decoder.Read(view.modified_unix_us);
  view.metadata = decoder.ReadView();
  decoder.Read(view.blob);
  if (!decoder.ok() || !decoder.remaining().empty()) return std::nullopt;
  return view;
}

RecordView RecordView::ParseTrusted(std::string_view encoded) {
  const auto view = Parse(encoded);
  if (!view) FailCheck("the encoded record is valid", __FILE__, __LINE__);
  return *view;
}

ObjectRecord RecordView::ToRecord() const {
  return {position, kind, std::string(key), size, crc32c, modified_unix_us, std::string(metadata), blob};
}

}  // namespace kaskade
