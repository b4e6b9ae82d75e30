#include <array>
#include <limits>
#include <memory>
#include <new>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "client/library/blocking_upload.h"
#include "client/library/result_registry.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "kaskade/kaskade.h"

struct kaskade_client {  // NOLINT(readability-identifier-naming)
  std::unique_ptr<kaskade::Client> client;
  std::chrono::milliseconds timeout;
};

namespace kaskade {
namespace {

static_assert(KASKADE_NOT_FOUND == static_cast<int>(StatusCode::kNotFound) &&
              KASKADE_OUTCOME_UNKNOWN == static_cast<int>(StatusCode::kOutcomeUnknown) &&
              KASKADE_CANCELLED == static_cast<int>(StatusCode::kCancelled));
static_assert(KASKADE_IF_ABSENT == static_cast<int>(Condition::Kind::kAbsent) &&
              KASKADE_IF_VERSION == static_cast<int>(Condition::Kind::kVersionEquals));

// It has no destructor, since exit() would run that before the program's exit handlers, which may make calls.
thread_local std::array<char, 4096> last_error;

// Created before the program can fork, so that no child inherits an unfinished initialization.
[[maybe_unused]] const ResultRegistry& initial_registry = ResultRegistry::GetInstance();

// A ListPage with its view for C.
struct PageView {
  explicit PageView(ListPage source) : page(std::move(source)) {
    for (const ObjectInfo& object : page.objects) {
      std::vector<kaskade_metadata_pair>& pairs = metadata.emplace_back();
      for (const auto& [name, value] : object.metadata) {
        pairs.push_back({name.c_str(), name.size(), value.c_str(), value.size()});
      }
      objects.push_back({.key = object.key.c_str(),
                         .key_size = object.key.size(),
                         .version = {object.version.term, object.version.index},
                         .size = object.size,
                         .modified_unix_us = object.modified_unix_us,
                         .crc32c = object.crc32c,
                         .metadata = pairs.data(),
                         .metadata_count = pairs.size()});
    }
    view = {.objects = objects.data(), .object_count = objects.size(), .truncated = page.truncated ? 1 : 0};
  }

  ListPage page;
  std::vector<std::vector<kaskade_metadata_pair>> metadata;
  std::vector<kaskade_object_info> objects;
  kaskade_list_page view{};
};

kaskade_object_info* PublishInfo(ObjectInfo info) {
  const auto owner = std::make_shared<PageView>(ListPage{.objects = {std::move(info)}});
  return ResultRegistry::GetInstance().Publish(std::shared_ptr<kaskade_object_info>(owner, owner->objects.data()));
}

void* PublishData(Bytes data) {
  // An empty object still needs an address of its own.
  const auto owner = std::make_shared<Bytes>(data.empty() ? Bytes::Copy(" ") : std::move(data));
  return ResultRegistry::GetInstance().Publish(std::shared_ptr<char>(owner, const_cast<char*>(owner->data())));
}

// Runs the body of an API function, and returns its code.
template <typename Body>
int RunCall(Body body) {
  Status status;
  try {
    status = body();
  } catch (const std::bad_alloc&) {
    status = {StatusCode::kIoError, "out of memory"};
  }
  if (!status.ok()) last_error[status.message().copy(last_error.data(), last_error.size() - 1)] = '\0';
  return static_cast<int>(status.code());
}

Status CheckPointer(const void* pointer, const char* name) {
  return pointer != nullptr ? Status() : MakeError(StatusCode::kInvalidArgument, "{} is NULL", name);
}

// Sets `*output` to null, so that it is defined after a failure.
template <typename T>
Status ClearOutput(T* output, const char* name) {
  if (output != nullptr) *output = {};
  return CheckPointer(static_cast<const void*>(output), name);
}

// The size is checked first, so that an absurd one is never read.
Status CheckBuffer(const void* data, size_t size, uint64_t max_size, const char* name) {
  if (size > max_size) {
    return MakeError(StatusCode::kInvalidArgument, "{} size of {} bytes exceeds the limit of {}", name, size, max_size);
  }
  return size == 0 ? Status() : CheckPointer(data, name);
}

Status CheckClientAndKey(const kaskade_client* client, const char* key, size_t key_size) {
  KASKADE_RETURN_IF_ERROR(CheckPointer(client, "client"));
  return CheckBuffer(key, key_size, kMaxKeySize, "key");
}

std::string CopyText(const char* text, size_t size) { return std::string(std::string_view(text, size)); }

Result<PutOptions> ConvertPutOptions(const kaskade_put_options* options) {
  if (options == nullptr) return PutOptions();
  const kaskade_condition& condition = options->condition;
  if (condition.kind < KASKADE_ALWAYS || condition.kind > KASKADE_IF_VERSION) {
    return MakeError(StatusCode::kInvalidArgument, "condition.kind {} is unknown", condition.kind);
  }
  PutOptions converted{.condition = {.kind = static_cast<Condition::Kind>(condition.kind),
                                     .version = {condition.version.term, condition.version.index}}};
  KASKADE_RETURN_IF_ERROR(CheckBuffer(options->metadata, options->metadata_count, kMaxMetadataSize, "metadata"));
  for (size_t index = 0; index < options->metadata_count; ++index) {
    const kaskade_metadata_pair& pair = options->metadata[index];
    KASKADE_RETURN_IF_ERROR(CheckBuffer(pair.name, pair.name_size, kMaxMetadataSize, "metadata name"));
    KASKADE_RETURN_IF_ERROR(CheckBuffer(pair.value, pair.value_size, kMaxMetadataSize, "metadata value"));
    if (!converted.metadata.emplace(CopyText(pair.name, pair.name_size), CopyText(pair.value, pair.value_size))
             .second) {
      return MakeError(StatusCode::kInvalidArgument, "metadata[{}] repeats an earlier name", index);
    }
  }
  return converted;
}

class MemorySource final : public PayloadSource {
 public:
  explicit MemorySource(std::string_view data) : data_(data) {}

  Result<Bytes> ReadChunk() override {
    Bytes chunk = Bytes::Copy(data_.substr(offset_, kChunkSize));
    offset_ += chunk.size();
    return chunk;
  }

  bool Rewind() override {
    offset_ = 0;
    return true;
  }

 private:
  std::string_view data_;
  size_t offset_ = 0;
};

// A connection to a stalled node may still refer to the payload after the put, so the client gets copies. A large
// payload is copied chunk by chunk while it travels.
Result<Version> PutObject(kaskade_client& client, std::string key, std::string_view data, const PutOptions& options) {
  if (data.size() <= 2 * PayloadSource::kChunkSize) {
    return WaitForCallback<Result<Version>>(
        [&](auto done) { client.client->Put(std::move(key), Bytes::Copy(data), options, std::move(done)); });
  }
  MemorySource source(data);
  return UploadFromSource(*client.client, client.timeout, key, source, options);
}

int DeleteObject(kaskade_client* client, const char* key, size_t key_size, Condition condition) {
  return RunCall([&] {
    KASKADE_RETURN_IF_ERROR(CheckClientAndKey(client, key, key_size));
    return WaitForCallback<Result<Version>>(
               [&](auto done) { client->client->Delete(CopyText(key, key_size), condition, std::move(done)); })
        .status();
  });
}

}  // namespace
}  // namespace kaskade

using namespace kaskade;  // NOLINT(google-build-using-namespace): the API functions must be global.

int kaskade_open(const char* config_path, kaskade_client** client) {
  return kaskade_open_with_timeout(config_path, static_cast<uint32_t>(ClientOptions().timeout.count()), client);
}

int kaskade_open_with_timeout(const char* config_path, uint32_t timeout_ms, kaskade_client** client) {
  return RunCall([&] {
    KASKADE_RETURN_IF_ERROR(ClearOutput(client, "client"));
    KASKADE_RETURN_IF_ERROR(CheckPointer(config_path, "config_path"));
    const std::chrono::milliseconds timeout(timeout_ms);
    auto opened = Client::Open(config_path, {.timeout = timeout});
    if (!opened.ok()) return opened.status();
    *client = new kaskade_client{*std::move(opened), timeout};
    return Status();
  });
}

void kaskade_close(kaskade_client* client) { delete client; }

int kaskade_put(kaskade_client* client, const char* key, size_t key_size, const void* data, size_t size) {
  return kaskade_put_with_options(client, key, key_size, data, size, nullptr, nullptr);
}

int kaskade_put_with_options(kaskade_client* client, const char* key, size_t key_size, const void* data, size_t size,
                             const kaskade_put_options* options, kaskade_version* version) {
  return RunCall([&] {
    KASKADE_RETURN_IF_ERROR(CheckClientAndKey(client, key, key_size));
    KASKADE_RETURN_IF_ERROR(CheckBuffer(data, size, kMaxObjectSize, "data"));
    Result<PutOptions> put_options = ConvertPutOptions(options);
    if (!put_options.ok()) return put_options.status();
    const Result<Version> written =
        PutObject(*client, CopyText(key, key_size), {static_cast<const char*>(data), size}, *put_options);
    if (written.ok() && version != nullptr) *version = {written->term, written->index};
    return written.status();
  });
}

int kaskade_get(kaskade_client* client, const char* key, size_t key_size, void** data, size_t* size) {
  return kaskade_get_range(client, key, key_size, 0, std::numeric_limits<uint64_t>::max(), data, size, nullptr);
}

int kaskade_get_range(kaskade_client* client, const char* key, size_t key_size, uint64_t offset, uint64_t length,
                      void** data, size_t* size, kaskade_object_info** info) {
  return RunCall([&] {
    if (info != nullptr) *info = nullptr;
    KASKADE_RETURN_IF_ERROR(ClearOutput(data, "data"));
    KASKADE_RETURN_IF_ERROR(ClearOutput(size, "size"));
    KASKADE_RETURN_IF_ERROR(CheckClientAndKey(client, key, key_size));
    auto object = WaitForCallback<Result<Object>>([&](auto done) {
      client->client->Get(CopyText(key, key_size), {.offset = offset, .length = length}, std::move(done));
    });
    if (!object.ok()) return object.status();
    *size = object->data.size();
    *data = PublishData(std::move(object->data));
    if (info != nullptr) *info = PublishInfo(std::move(object->info));
    return Status();
  });
}

int kaskade_head(kaskade_client* client, const char* key, size_t key_size, kaskade_object_info** info) {
  return RunCall([&] {
    KASKADE_RETURN_IF_ERROR(ClearOutput(info, "info"));
    KASKADE_RETURN_IF_ERROR(CheckClientAndKey(client, key, key_size));
    auto found = WaitForCallback<Result<ObjectInfo>>(
        [&](auto done) { client->client->Head(CopyText(key, key_size), std::move(done)); });
    if (found.ok()) *info = PublishInfo(std::move(*found));
    return found.status();
  });
}

int kaskade_delete(kaskade_client* client, const char* key, size_t key_size) {
  return DeleteObject(client, key, key_size, {});
}

int kaskade_delete_if_version(kaskade_client* client, const char* key, size_t key_size, kaskade_version version) {
  return DeleteObject(client, key, key_size,
                      {.kind = Condition::Kind::kVersionEquals, .version = {version.term, version.index}});
}

int kaskade_list(kaskade_client* client, const char* prefix, size_t prefix_size, const char* start_after,
                 size_t start_after_size, uint32_t limit, kaskade_list_page** page) {
  return RunCall([&] {
    KASKADE_RETURN_IF_ERROR(ClearOutput(page, "page"));
    KASKADE_RETURN_IF_ERROR(CheckPointer(client, "client"));
    KASKADE_RETURN_IF_ERROR(CheckBuffer(prefix, prefix_size, kMaxKeySize, "prefix"));
    KASKADE_RETURN_IF_ERROR(CheckBuffer(start_after, start_after_size, kMaxKeySize, "start_after"));
    const ListOptions options{CopyText(prefix, prefix_size), CopyText(start_after, start_after_size), limit};
    auto listed = WaitForCallback<Result<ListPage>>([&](auto done) { client->client->List(options, std::move(done)); });
    if (!listed.ok()) return listed.status();
    const auto owner = std::make_shared<PageView>(*std::move(listed));
    *page = ResultRegistry::GetInstance().Publish(std::shared_ptr<kaskade_list_page>(owner, &owner->view));
    return Status();
  });
}

void kaskade_free(void* data) { ResultRegistry::GetInstance().Release(data); }

const char* kaskade_strerror(int code) {
  const bool is_known = code >= KASKADE_OK && code <= KASKADE_CANCELLED;
  return is_known ? DescribeStatusCode(static_cast<StatusCode>(code)) : "unknown status code";
}

const char* kaskade_last_error() { return last_error.data(); }
