#include "cli/object_format.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/status.h"
#include "base/text.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

std::string DumpJson(const Json& json, Json::error_handler_t handler) { return json.dump(-1, ' ', true, handler); }

bool IsUtf8(const std::string& text) {
  return DumpJson(text, Json::error_handler_t::replace) == DumpJson(text, Json::error_handler_t::ignore);
}

}  // namespace

std::string FormatVersion(Version version) { return fmt::format("{}.{}", version.term, version.index); }

Result<Version> ParseVersion(const std::string& text) {
  std::string_view index_text = text;
  const std::optional<uint64_t> term = ParseUnsigned(TakeToken(index_text, '.'));
  const std::optional<uint64_t> index = ParseUnsigned(index_text);
  if (!term || !index) {
    return MakeError(StatusCode::kInvalidArgument, "version '{}' is not TERM.INDEX, as `head` prints it",
                     EscapeText(text));
  }
  return Version{*term, *index};
}

std::string FormatUnixTime(uint64_t unix_us) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(unix_us / 1000000)));
}

std::string FormatObjectText(const ObjectInfo& info) {
  std::string text =
      fmt::format("key: {}\nsize: {}\nversion: {}\ncrc32c: {:08x}\nmodified: {}\n", EscapeText(info.key), info.size,
                  FormatVersion(info.version), info.crc32c, FormatUnixTime(info.modified_unix_us));
  for (const auto& [name, value] : info.metadata) {
    text += fmt::format("metadata: {}={}\n", EscapeText(name), EscapeText(value));
  }
  return text;
}

std::string FormatObjectJson(const ObjectInfo& info) {
  Metadata text_pairs;
  Metadata hex_pairs;
  for (const auto& [name, value] : info.metadata) {
    if (IsUtf8(name) && IsUtf8(value)) {
      text_pairs.emplace(name, value);
    } else {
      hex_pairs.emplace(EncodeHex(name), EncodeHex(value));
    }
  }
  Json json = {{"key", info.key},
               {"size", info.size},
               {"version", FormatVersion(info.version)},
               {"crc32c", fmt::format("{:08x}", info.crc32c)},
               {"modified_unix_us", info.modified_unix_us},
               {"metadata", text_pairs}};
  if (!IsUtf8(info.key)) json["key_hex"] = EncodeHex(info.key);
  if (!hex_pairs.empty()) json["metadata_hex"] = hex_pairs;
  return DumpJson(json, Json::error_handler_t::replace);
}

}  // namespace kaskade
