#include "monitor_process/curl_library.h"

#include <dlfcn.h>

#include "base/check.h"
#include "base/status.h"

namespace kaskade {

const Result<CurlLibrary>& LoadCurlLibrary() {
  static const Result<CurlLibrary> result = []() -> Result<CurlLibrary> {
    void* handle = ::dlopen("libcurl.so.4", RTLD_NOW);
    if (handle == nullptr) return MakeError(StatusCode::kIoError, "a monitor needs libcurl: {}", ::dlerror());
    const auto load_function = [handle]<typename Function>(Function& function, const char* name) {
      function = reinterpret_cast<Function>(::dlsym(handle, name));
      KASKADE_CHECK(function != nullptr);
    };
    CurlLibrary library{};
    load_function(library.easy_init, "curl_easy_init");
    load_function(library.easy_cleanup, "curl_easy_cleanup");
    load_function(library.easy_setopt, "curl_easy_setopt");
    load_function(library.easy_perform, "curl_easy_perform");
    load_function(library.easy_getinfo, "curl_easy_getinfo");
    load_function(library.easy_strerror, "curl_easy_strerror");
    load_function(library.slist_append, "curl_slist_append");
    load_function(library.slist_free_all, "curl_slist_free_all");
    return library;
  }();
  return result;
}

}  // namespace kaskade
