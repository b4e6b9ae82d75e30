#pragma once

// Listings of routed keys with a delimiter. A routed key ends with its hash, in which no delimiter matches. So a key
// can start with the bytes of a common prefix and still be an entry of its own, and a server, which seeks past those
// bytes, would omit it. The client therefore lists the keys without a delimiter, and finds the common prefixes itself.

#include <functional>
#include <string>
#include <string_view>

#include "kaskade/client.h"

namespace kaskade {

// False for the routed keys of S3: a zero byte, before which all delimiters match, precedes each of their hashes.
bool NeedsRoutedListing(std::string_view prefix, std::string_view delimiter);

using ListFunction = std::function<void(ListOptions options, Callback<Result<ListPage>> done)>;

// Like Client::ListDelimited. `list_keys` is Client::List.
void ListRoutedKeys(ListFunction list_keys, ListOptions options, std::string delimiter,
                    Callback<Result<ListPage>> done);

}  // namespace kaskade
