#pragma once

#include <curl/curl.h>

#include "kaskade/status.h"

namespace kaskade {

// The functions of libcurl, which is loaded on first use. Linking it would load its dependencies into every node
// process (journal/process-footprint.md).
struct CurlLibrary {
  decltype(&curl_easy_init) easy_init;
  decltype(&curl_easy_cleanup) easy_cleanup;
  decltype(&curl_easy_setopt) easy_setopt;
  decltype(&curl_easy_perform) easy_perform;
  decltype(&curl_easy_getinfo) easy_getinfo;
  decltype(&curl_easy_strerror) easy_strerror;
  decltype(&curl_slist_append) slist_append;
  decltype(&curl_slist_free_all) slist_free_all;
};

// Thread-safe. Every call returns the same result.
const Result<CurlLibrary>& LoadCurlLibrary();

}  // namespace kaskade
