#pragma once

// How the object commands print and parse keys, versions and object descriptions.

#include <string>
#include <string_view>

#include "kaskade/object.h"
#include "kaskade/status.h"

namespace kaskade {

// The form is TERM.INDEX.
std::string FormatVersion(Version version);
Result<Version> ParseVersion(const std::string& text);

// Returns a UTC time in the form of RFC 3339.
std::string FormatUnixTime(uint64_t unix_us);

// Returns one "name: value" line for each field, with user text escaped.
std::string FormatObjectText(const ObjectInfo& info);

// Returns one line of JSON. A key that is not UTF-8 is also given exactly, as "key_hex". A metadata pair that is not
// UTF-8 is given only in "metadata_hex".
std::string FormatObjectJson(const ObjectInfo& info);

}  // namespace kaskade
