#include "bench/s3_request_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "bench/listed_etags.h"
#include "gateway/text.h"

namespace kaskade {
namespace {

using Type = Operation::Type;

constexpr size_t kMaxConnectionCount = 4000;  // Below a gateway's default limit.
constexpr Duration kTimeoutCheckInterval = 250ms;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr auto kMethods = std::to_array<std::string_view>({"PUT", "GET", "HEAD", "DELETE"});  // By Type.

std::string EncodeParameter(std::string_view text) { return gateway::EncodeUri(text, gateway::UriComponent::kQuery); }

// Returns the text of the first element that starts with `tag`, or an empty view. Removes both from `document`.
std::string_view TakeElementText(std::string_view& document, std::string_view tag) {
  const size_t start = document.find(tag);
  document.remove_prefix(start == std::string_view::npos ? document.size() : start + tag.size());
  return TakeToken(document, '<');
}

std::string_view FindElementText(std::string_view document, std::string_view tag) {
  return TakeElementText(document, tag);
}

std::string_view RemoveQuotes(std::string_view text) {
  for (const std::string_view quote : {"\"", "&quot;"}) {
    if (text.starts_with(quote)) text.remove_prefix(quote.size());
    if (text.ends_with(quote)) text.remove_suffix(quote.size());
  }
  return text;
}

// kUnavailable and kOutcomeUnknown are worth another attempt.
Status ConvertResponse(Type type, const Result<S3Response>& response) {
  if (!response.ok()) return response.status();
  if (response->status == 206 || response->status == (type == Type::kDelete ? 204 : 200)) return {};
  if (response->status == 404 && (type == Type::kHead || response->HasErrorCode("NoSuchKey"))) {
    return {StatusCode::kNotFound, ""};
  }
  static const std::map<unsigned, StatusCode> codes = {{403, StatusCode::kPermissionDenied},
                                                       {500, StatusCode::kOutcomeUnknown},
                                                       {503, StatusCode::kUnavailable},
                                                       {507, StatusCode::kNoSpace}};
  const auto code = codes.find(response->status);
  return {code == codes.end() ? StatusCode::kInvalidArgument : code->second, response->Describe()};
}

}  // namespace

S3RequestRunner::S3RequestRunner(const Options& options, EventLoop& loop, const S3Endpoint& endpoint,
                                 uint32_t runner_count)
    : RequestRunner(options), session_(loop, endpoint), max_slot_count_(kMaxConnectionCount / runner_count) {
  loop.Post([this] { AbortOverdueRequests(); });
}

void S3RequestRunner::Start(Sample& sample) {
  Delay([this, &sample] {
    waiting_samples_.push_back(&sample);
    SendWaitingRequests();
  });
}

void S3RequestRunner::Delay(std::function<void()> task) {
  const Duration delay = session_.GetEndpoint().network_delay;
  if (delay == Duration::zero()) return task();
  session_.GetLoop().Schedule(std::chrono::steady_clock::now() + delay, std::move(task));
}

void S3RequestRunner::SendWaitingRequests() {
  while (!waiting_samples_.empty()) {
    if (idle_slots_.empty() && slots_.size() == max_slot_count_) return;
    if (idle_slots_.empty()) idle_slots_.push_back(&slots_.emplace_back(session_));
    Slot& slot = *idle_slots_.back();
    idle_slots_.pop_back();
    Sample& sample = *waiting_samples_.front();
    waiting_samples_.pop_front();

    slot.deadline = GetDeadline(sample);
    slot.connection.Send(MakeCall(sample), [this, &slot, &sample](const Result<S3Response>& response) {
      slot.deadline = kNever;
      idle_slots_.push_back(&slot);
      SendWaitingRequests();
      Delay([this, &sample, response] { HandleResponse(sample, response); });
    });
  }
}

S3Call S3RequestRunner::MakeCall(const Sample& sample) {
  if (sample.purpose == Sample::Purpose::kMultipartCreate) return MakeMultipartCall(sample);
  if (sample.IsListing()) {
    return {.method = "GET",
            .query = fmt::format("list-type=2&prefix={}&start-after={}", EncodeParameter(GetKeyPrefix()),
                                 EncodeParameter(GetStartAfter(sample)))};
  }
  const Operation& operation = sample.operation;
  S3Call call{kMethods[static_cast<size_t>(operation.type)], GetKeyName(sample)};
  if (operation.type == Type::kPut) {
    call.value = operation.value;
    call.size = GetValueSize(operation.value);
  } else if (sample.purpose == Sample::Purpose::kRangeRead && !unsatisfiable_ranges_.contains(&sample)) {
    call.range = GetRange(sample);
  }
  return call;
}

bool S3RequestRunner::HasAllParts(const Sample& sample, const MultipartUpload& upload) const {
  return !upload.etags.empty() && upload.etags.size() * GetPartSize() >= GetValueSize(sample.operation.value);
}

S3Call S3RequestRunner::MakeMultipartCall(const Sample& sample) {
  const MultipartUpload& upload = uploads_[&sample];
  const ValueId value = sample.operation.value;
  if (upload.id.empty()) return {.method = "POST", .key = GetKeyName(sample), .value = value, .query = "uploads="};
  const std::string query = "uploadId=" + EncodeParameter(upload.id);
  if (!HasAllParts(sample, upload)) {
    const ByteRange part{upload.etags.size() * GetPartSize(), GetPartSize()};
    return {.method = "PUT",
            .key = GetKeyName(sample),
            .value = value,
            .offset = part.offset,
            .size = ClipRangeLength(part, GetValueSize(value)),
            .query = fmt::format("partNumber={}&{}", upload.etags.size() + 1, query),
            .is_part = true};
  }
  std::string document = "<CompleteMultipartUpload>";
  for (size_t index = 0; index < upload.etags.size(); ++index) {
    document += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1, upload.etags[index]);
  }
  return {
      .method = "POST", .key = GetKeyName(sample), .query = query, .document = document + "</CompleteMultipartUpload>"};
}

void S3RequestRunner::HandlePage(Sample& sample, std::string_view document) {
  std::vector<PageEntry> entries;
  entries.reserve(kListingPageSize);
  for (std::string_view rest = document; !rest.empty();) {
    const std::string_view name = TakeElementText(rest, "<Key>");
    if (name.empty()) break;
    const std::string_view etag = RemoveQuotes(TakeElementText(rest, "<ETag>"));
    const uint64_t size = ParseUnsigned(TakeElementText(rest, "<Size>")).value_or(UINT64_MAX);
    entries.push_back({name, MakeFingerprint(etag, size)});
  }
  CompleteListing(sample, entries, FindElementText(document, "<IsTruncated>") == "true");
}

void S3RequestRunner::FinishRequest(Sample& sample, const Status& status) {
  unsatisfiable_ranges_.erase(&sample);
  const auto upload = uploads_.extract(&sample);
  const bool is_unknown = !status.ok() && upload && upload.mapped().may_be_completed;
  Complete(sample, is_unknown ? Status(StatusCode::kOutcomeUnknown, status.message()) : status);
}

void S3RequestRunner::HandleResponse(Sample& sample, const Result<S3Response>& response) {
  Operation& operation = sample.operation;
  // The object is empty, or has become shorter.
  if (response.ok() && response->status == 416 && unsatisfiable_ranges_.insert(&sample).second) return Start(sample);
  const Status status = ConvertResponse(operation.type, response);
  if (status.ok() && sample.IsListing()) return HandlePage(sample, response->text);
  if (status.ok() && !operation.IsWrite()) operation.value = CheckValueSize(response->value, response->size);
  const bool is_unknown = status.code() == StatusCode::kOutcomeUnknown;
  const auto entry = uploads_.find(&sample);
  MultipartUpload* upload = entry == uploads_.end() ? nullptr : &entry->second;
  if (upload != nullptr && HasAllParts(sample, *upload)) {
    upload->may_be_completed |= is_unknown;
  } else if (upload != nullptr && status.ok()) {
    if (!upload->id.empty()) upload->etags.push_back(response->etag);
    if (upload->id.empty()) upload->id = FindElementText(response->text, "<UploadId>");
    if (upload->id.empty()) return FinishRequest(sample, {StatusCode::kCorrupted, response->Describe()});
    return Start(sample);
  }
  if ((!is_unknown && status.code() != StatusCode::kUnavailable) || !BeginRestart(sample))
    return FinishRequest(sample, status);
  // A repeated completion is applied once.
  if (is_unknown && operation.IsWrite() && upload == nullptr) RecordUnknownAttempt(sample);
  const TimePoint now = std::chrono::steady_clock::now();
  const Duration pause =
      std::clamp<Duration>((now - ToTimePoint(operation.start_ns)) / 4, kMinRetryDelay, kMaxRetryDelay);
  session_.GetLoop().Schedule(now + pause, [this, &sample] { Start(sample); });
}

void S3RequestRunner::AbortOverdueRequests() {
  const TimePoint now = std::chrono::steady_clock::now();
  while (!waiting_samples_.empty() && GetDeadline(*waiting_samples_.front()) <= now) {
    Sample& sample = *waiting_samples_.front();
    waiting_samples_.pop_front();
    FinishRequest(sample, {StatusCode::kUnavailable, "no connection was free before the timeout"});
  }
  // An abort may add slots.
  for (size_t index = 0, count = slots_.size(); index < count; ++index) {
    if (slots_[index].deadline <= now) slots_[index].connection.Abort("no answer before the timeout");
  }
  session_.GetLoop().Schedule(now + kTimeoutCheckInterval, [this] { AbortOverdueRequests(); });
}

}  // namespace kaskade
