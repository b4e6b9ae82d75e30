#include "gateway/legacy/conversion_pass.h"

#include <spdlog/spdlog.h>

#include "base/log.h"
#include "gateway/legacy/ended_upload_converter.h"
#include "gateway/legacy/open_upload_converter.h"

namespace kaskade::gateway::legacy {
namespace {

constexpr uint32_t kPageSize = 1000;
constexpr Duration kRepetitionDelay = 24h;

bool IsPartData(const ObjectInfo& entry) { return !ExtractDataId(entry.key).empty(); }

std::vector<std::span<const ObjectInfo>> GroupByUpload(std::span<const ObjectInfo> entries) {
  std::vector<std::span<const ObjectInfo>> groups;
  for (auto begin = entries.begin(); begin != entries.end(); begin = groups.back().end()) {
    const std::string upload_id = ExtractUploadId(begin->key);
    const auto is_of_other_upload = [&](const ObjectInfo& entry) { return ExtractUploadId(entry.key) != upload_id; };
    groups.emplace_back(begin, std::find_if(begin, entries.end(), is_of_other_upload));
  }
  return groups;
}

}  // namespace

Task<bool> HasUnconvertedUploads(Storage& storage) {
  const std::optional<ObjectInfo> info = co_await storage.Head(std::string(kConversionKey));
  if (info && FindRecord<ConversionRecord>(*info, kRecordName).value_or(ConversionRecord()).is_finished)
    co_return false;
  const ListOptions options{.prefix = std::string(kUploadPrefix), .limit = 1, .bypasses_index = true};
  const ListPage page = co_await storage.List(options);
  co_return !page.objects.empty();
}

Task<> ConversionPass::RunIfDue() {
  for (bool continues = true; continues;) {
    const std::optional<ObjectInfo> info = co_await storage_.Head(std::string(kConversionKey));
    const std::optional<Version> version = info ? std::optional(info->version) : std::nullopt;
    auto record = (info ? FindRecord<ConversionRecord>(*info, kRecordName) : std::nullopt).value_or(ConversionRecord());
    if (record.cursor.empty()) {
      // Not cached: a restore of the site can undo it.
      if (record.is_finished && !std::exchange(record.has_work, false)) co_return;
      const TimePoint now = storage_.GetExecutor().ReadClock().now;
      if (std::exchange(idle_version_, version) != version || !idle_start_time_) idle_start_time_ = now;
      if (now - *idle_start_time_ < (record.is_finished ? kRepetitionDelay : pause_)) co_return;
    }
    continues = co_await RunStep(record, version);
  }
}

Task<bool> ConversionPass::RunStep(ConversionRecord record, std::optional<Version> version) {
  const bool is_repetition = record.is_finished;
  const ListPage page = co_await ListUploads(record.cursor);
  // The gateway that claims a page may crash. So a page of the last pass is checked first, and claimed afterwards.
  const bool claims_first = record.has_work || !std::ranges::all_of(page.objects, IsPartData);
  record.has_work = claims_first;
  if (!claims_first) {
    const bool succeeded = co_await ConvertUploads(page.objects);
    record.has_work = !succeeded;
  }
  if (page.truncated) {
    record.cursor = page.objects.back().key;
  } else {
    if (!record.has_work) co_await ConvertIndexedUploads(storage_, std::string(kUploadIndexPrefix));
    record = {.has_work = !record.has_work && !is_repetition, .is_finished = !record.has_work};
  }
  version = co_await storage_.Put(std::string(kConversionKey), Bytes(), AddReclaimEntry(EncodeRecord(record)),
                                  RequireVersion(version));
  if (!version) co_return claims_first;
  if (claims_first) co_await ConvertUploads(page.objects);
  if (record.is_finished && !is_repetition)
    spdlog::info("no multipart upload of an earlier release is left to convert");
  co_return page.truncated;
}

Task<ListPage> ConversionPass::ListUploads(std::string cursor) {
  ListPage page = co_await storage_.List(std::string(kUploadPrefix), std::move(cursor), kPageSize);
  if (!page.truncated) co_return page;
  const std::vector<std::span<const ObjectInfo>> groups = GroupByUpload(page.objects);
  if (groups.size() > 1) {
    page.objects.resize(page.objects.size() - groups.back().size());
    co_return page;
  }
  // A key may be deleted at any time, so the entries found so far must stay as the cursor.
  const std::string prefix = GetUploadKey(ExtractUploadId(page.objects.front().key));
  for (ListPage rest{.truncated = true}; rest.truncated;) {
    rest = co_await storage_.List(prefix, page.objects.back().key, kPageSize);
    std::ranges::move(rest.objects, std::back_inserter(page.objects));
  }
  co_return page;
}

Task<bool> ConversionPass::ConvertUploads(std::span<const ObjectInfo> entries) {
  const std::vector<std::span<const ObjectInfo>> groups = GroupByUpload(entries);
  std::string last_error;
  const auto convert_upload = [&](size_t index) -> Task<> {
    try {
      co_await ConvertUpload(storage_, ExtractUploadId(groups[index].front().key), groups[index]);
    } catch (const S3Error& error) {  // One unreadable key must not keep the pass from the keys after it.
      last_error = error.what();
    }
  };
  co_await RunConcurrently(storage_.GetExecutor(), groups.size(), convert_upload);
  const bool has_failed = !last_error.empty();
  if (has_failed) spdlog::warn("S3 conversion: the next pass repeats an upload: {}", EscapeText(last_error));
  co_return !has_failed;
}

}  // namespace kaskade::gateway::legacy
