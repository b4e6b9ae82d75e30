#include "bench/native_request_runner.h"

#include <algorithm>
#include <cstring>

#include "bench/payload.h"

namespace kaskade {
namespace {

// Larger objects are streamed, so that making or verifying one does not delay the thread's other requests.
constexpr uint64_t kMaxChunkSize = uint64_t{1} << 20;

// The metadata holds the ValueId, so that a head, and a get of an object of any size, identify the put.
PutOptions MakePutOptions(ValueId value) {
  PutOptions options;
  options.metadata.emplace("id", std::string(reinterpret_cast<const char*>(&value), sizeof(value)));
  return options;
}

Bytes MakePayload(ValueId value, uint64_t offset, size_t size) {
  char* memory = nullptr;
  Bytes bytes = Bytes::Allocate(size, &memory);
  FillPayload(value, offset, {memory, size});
  return bytes;
}

}  // namespace

NativeRequestRunner::NativeRequestRunner(const Options& options, Client& client)
    : RequestRunner(options), client_(client), stream_gets_(std::ranges::max(options.load.sizes) > kMaxChunkSize) {}

void NativeRequestRunner::Start(Sample& sample) {
  switch (sample.operation.type) {
    case Operation::Type::kPut:
      StartPut(sample);
      break;
    case Operation::Type::kGet:
      IsStreamed(sample) ? StartDownload(sample) : StartGet(sample);
      break;
    case Operation::Type::kHead:
      client_.Head(GetKeyName(sample), [this, &sample](const Result<ObjectInfo>& info) {
        if (info.ok()) sample.operation.value = IdentifyValue(*info);
        Complete(sample, info.status());
      });
      break;
    case Operation::Type::kList:
      StartListing(sample);
      break;
    case Operation::Type::kDelete:
      client_.Delete(GetKeyName(sample), {},
                     [this, &sample](const Result<Version>& result) { CompleteWrite(sample, result); });
      break;
  }
}

bool NativeRequestRunner::IsStreamed(const Sample& get) const {
  return stream_gets_ && get.purpose != Sample::Purpose::kProbe && GetRange(get).length > kMaxChunkSize;
}

void NativeRequestRunner::StartPut(Sample& sample) {
  const ValueId value = sample.operation.value;
  const uint64_t size = GetValueSize(value);
  if (size > kMaxChunkSize || sample.purpose == Sample::Purpose::kMultipartCreate) {
    ContinueUpload(sample, client_.StartUpload(GetKeyName(sample)), 0);
    return;
  }
  client_.Put(GetKeyName(sample), MakePayload(value, 0, size), MakePutOptions(value),
              [this, &sample](const Result<Version>& result) { CompleteWrite(sample, result); });
}

void NativeRequestRunner::ContinueUpload(Sample& sample, const std::shared_ptr<Upload>& upload, uint64_t offset) {
  const ValueId value = sample.operation.value;
  const uint64_t size = std::min(GetValueSize(value) - offset, kMaxChunkSize);
  if (size == 0) {
    upload->Finish(MakePutOptions(value), [this, &sample, upload](const Result<Version>& result) {
      result.ok() ? CompleteWrite(sample, result) : HandleUploadError(sample, result.status());
    });
    return;
  }
  upload->Write(MakePayload(value, offset, size), [this, &sample, upload, end = offset + size](const Status& status) {
    status.ok() ? ContinueUpload(sample, upload, end) : HandleUploadError(sample, status);
  });
}

// An upload whose staged copies are all lost starts again, as Client::Put does. It was not applied.
void NativeRequestRunner::HandleUploadError(Sample& sample, const Status& error) {
  error.code() == StatusCode::kUnavailable&& BeginRestart(sample) ? StartPut(sample) : Complete(sample, error);
}

void NativeRequestRunner::StartListing(Sample& sample) {
  const auto handle_page = [this, &sample](const Result<ListPage>& page) {
    if (!page.ok()) return Complete(sample, page.status());
    std::vector<PageEntry> entries;
    entries.reserve(page->objects.size());
    for (const ObjectInfo& info : page->objects) entries.push_back({info.key, IdentifyValue(info)});
    CompleteListing(sample, entries, page->truncated);
  };
  client_.List({.prefix = GetKeyPrefix(), .start_after = GetStartAfter(sample), .limit = kListingPageSize},
               handle_page);
}

void NativeRequestRunner::StartGet(Sample& sample) {
  client_.Get(GetKeyName(sample), GetRange(sample), [this, &sample](const Result<Object>& object) {
    if (object.ok()) {
      const ValueId value = IdentifyValue(object->info);
      const ByteRange range = GetRange(sample);
      const bool intact = object->data.size() == ClipRangeLength(range, object->info.size) &&
                          VerifyPayload(value, range.offset, object->data.view());
      sample.operation.value = intact ? value : kDamagedValue;
    }
    Complete(sample, object.status());
  });
}

void NativeRequestRunner::StartDownload(Sample& sample) {
  client_.StartDownload(GetKeyName(sample), GetRange(sample),
                        [this, &sample](const Result<std::shared_ptr<Download>>& download) {
                          if (!download.ok()) {
                            HandleDownloadError(sample, download.status());
                            return;
                          }
                          sample.operation.value = IdentifyValue((*download)->GetInfo());
                          ContinueDownload(sample, *download, 0);
                        });
}

void NativeRequestRunner::ContinueDownload(Sample& sample, const std::shared_ptr<Download>& download, uint64_t offset) {
  download->Read([this, &sample, download, offset](const Result<Bytes>& data) {
    if (!data.ok()) {
      HandleDownloadError(sample, data.status());
      return;
    }
    const ByteRange range = GetRange(sample);
    const bool intact = data->empty() ? offset == ClipRangeLength(range, download->GetInfo().size)
                                      : VerifyPayload(sample.operation.value, range.offset + offset, data->view());
    if (!intact) sample.operation.value = kDamagedValue;
    intact && !data->empty() ? ContinueDownload(sample, download, offset + data->size()) : Complete(sample, {});
  });
}

// A download whose version is gone starts again with the new version, as Client::Get does.
void NativeRequestRunner::HandleDownloadError(Sample& sample, const Status& error) {
  sample.operation.value = kNoValue;
  error.code() == StatusCode::kObjectChanged&& BeginRestart(sample) ? StartDownload(sample) : Complete(sample, error);
}

ValueId NativeRequestRunner::IdentifyValue(const ObjectInfo& info) const {
  ValueId value = kDamagedValue;
  if (info.metadata.size() != 1 || info.metadata.begin()->second.size() != sizeof(value)) return kDamagedValue;
  std::memcpy(&value, info.metadata.begin()->second.data(), sizeof(value));
  return CheckValueSize(value, info.size);
}

void NativeRequestRunner::CompleteWrite(Sample& sample, const Result<Version>& result) {
  if (result.ok()) sample.term = GetTerm(*result);
  Complete(sample, result.status());
}

}  // namespace kaskade
