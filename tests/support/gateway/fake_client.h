#pragma once

// A single-threaded stand-in for a cluster, with which tests choose the order and the outcome of every request.

#include <map>
#include <random>
#include <set>

#include "base/check.h"
#include "base/clock.h"
#include "base/text.h"
#include "gateway/http/http.h"
#include "gateway/runtime/task.h"
#include "kaskade/client.h"
#include "support/gateway/batch_model.h"
#include "support/gateway/feed_model.h"
#include "wire/common_prefix.h"

namespace kaskade::gateway {

class FakeClient final : public Client, public Executor, public FeedSource {
 public:
  static constexpr Duration kTimeout = 50s;

  explicit FakeClient(uint64_t seed = 0) : random_(seed) {}

  // Runs pending steps in random order until there are none. Some steps are delayed for a long time.
  void RunSteps() {
    while (!steps_.empty()) {
      const std::function<void()> step = std::move(steps_.begin()->second);
      time_ = steps_.begin()->first;
      steps_.erase(steps_.begin());
      step();
    }
  }

  // Runs `awaited` and all other pending steps, and returns its result.
  template <typename T>
  T Run(Task<T> awaited) {
    TaskResult<T> result;
    std::exception_ptr exception;
    const auto run = [&](Task<T> task) -> Task<> {
      try {
        if constexpr (std::is_void_v<T>) {
          co_await task;
        } else {
          result.return_value(co_await task);
        }
      } catch (...) {
        exception = std::current_exception();
      }
    };
    StartDetached(run(std::move(awaited)));
    RunSteps();
    if (exception) std::rethrow_exception(exception);
    return result.TakeValue();
  }

  void Post(std::coroutine_handle<> coroutine) override {
    AddStep([coroutine] { coroutine.resume(); });
  }

  Clock ReadClock() override {
    const uint64_t elapsed_us = time_ * kStepTimeUs;
    return {TimePoint(std::chrono::microseconds(elapsed_us)), start_unix_us + elapsed_us};
  }
  void AdvanceTime(Duration duration) { time_ += ToMicroseconds(duration) / kStepTimeUs; }

  // Makes the key's group lose it, as after an operator has declared the group lost.
  void LoseKey(const std::string& key) {
    objects.erase(key);
    lineages_[GetKeyHash(key)] = ++term_;
  }

  void RestoreSite(NativeObjects backup) {
    objects = std::move(backup);
    ++reply_epoch_count_;
  }

  std::string GenerateRandomHex(size_t byte_count) override {
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return EncodeHex(bytes);
  }

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override {
    Write(key, done, [=, this]() -> Result<Version> {
      if (is_full && !IsAdmittedWhenFull(key, data, options)) return Status(StatusCode::kNoSpace, key);
      return ApplyWrite({key, data, options});
    });
  }

  void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) override {
    Write(key, done, [=, this] { return ApplyWrite({key, std::nullopt, {{}, condition, batch}}); });
  }

  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override {
    ++read_counts[key];
    if (is_unavailable(key)) return FailAfterTimeout([=] { done(Status(StatusCode::kUnavailable, key)); });
    AddStep([=, this] {
      if (DrawFailure()) return done(Status(StatusCode::kUnavailable, key));
      const auto found = objects.find(GetStoredKey(AddRangeToName(key)));
      if (found == objects.end()) return done(Status(StatusCode::kNotFound, key));
      const Bytes& data = found->second.data;
      const size_t offset = std::min(range.offset, data.size());
      done(Object{found->second.info, data.Slice(offset, std::min(range.length, data.size() - offset))});
    });
  }

  void Head(std::string key, Callback<Result<ObjectInfo>> done) override {
    Get(key, {}, [done](const Result<Object>& object) { object.ok() ? done(object->info) : done(object.status()); });
  }

  void List(ListOptions options, Callback<Result<ListPage>> done) override { ListDelimited(options, "", done); }

  void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) override {
    KASKADE_CHECK(options.limit > 0 && options.limit <= 10'000 && options.start_after.size() <= kMaxKeySize);
    list_count += static_cast<uint64_t>(!options.hash);
    if (!options.hash && is_unavailable(""))
      return FailAfterTimeout([=] { done(Status(StatusCode::kUnavailable, "listing")); });
    AddStep([=, this] {
      if (DrawFailure()) return done(Status(StatusCode::kUnavailable, options.prefix));
      ListPage page;
      const CommonPrefixRule rule{options.prefix, delimiter};
      for (auto item = objects.upper_bound(rule.MakeLastKeyOfEntry(options.start_after)); item != objects.end();
           item = objects.upper_bound(rule.MakeLastKeyOfEntry(item->first))) {
        if (!IsListed(item->first, options)) continue;
        page.truncated = page.objects.size() == std::min(options.limit, max_page_size);
        if (page.truncated) break;
        page.objects.push_back(item->second.info);
      }
      done(page);
    });
  }

  void Locate(std::string key, Callback<Result<KeyLocation>> done) override {
    AddStep([=, this] {
      done(KeyLocation{0, lineages_[GetKeyHash(key)], *last_hashes.lower_bound(GetKeyHash(key)), true, true,
                       reply_epoch_count_});
    });
  }

  // One group has all keys.
  void ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) override {
    AddStep([=, this] { done(std::vector<FeedGroup>(range.first == 0 ? 1 : 0, {.is_full = is_full})); });
  }

  void ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) override {
    AddStep([=, this] {
      if (DrawFailure()) return done(Status(StatusCode::kUnavailable, "feed"));
      const FeedPage page{.applied = {term_, last_index_}, .unix_us = ReadClock().unix_us};
      done(FillModelPage(page, objects, query, limit, filter));
    });
  }

  std::shared_ptr<Upload> StartUpload(std::string key) override { return std::make_shared<FakeUpload>(*this, key); }

  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override {
    Get(key, range, [this, done](const Result<Object>& object) {
      if (!object.ok()) return done(object.status());
      done(std::shared_ptr<Download>(std::make_shared<FakeDownload>(*this, *object)));
    });
  }

  void Schedule(TimePoint time, std::function<void()> task) override {
    steps_.emplace(std::max(time_, ToMicroseconds(time.time_since_epoch()) / kStepTimeUs) + 1, std::move(task));
  }

  NativeObjects objects;
  // The ends of the hash ranges that Locate reports. Each has its own group-local keys.
  std::set<uint64_t> last_hashes = {UINT64_MAX};
  // The fraction of requests that fail. A failed write is reported as unknown, and may be applied much later.
  double failure_rate = 0;
  bool applies_failed_writes = true;
  uint32_t max_page_size = 10'000;
  size_t download_chunk_size = 3;
  uint64_t start_unix_us = 1'800'000'000'000'000;
  // Requests for these keys fail after kTimeout. The empty key stands for listings.
  std::function<bool(const std::string&)> is_unavailable = [](const std::string& /*key*/) { return false; };
  // If set, the only puts that succeed are those that exhausted disks always admit.
  bool is_full = false;
  std::map<std::string, uint64_t> read_counts;
  uint64_t list_count = 0;  // Of the listings of all groups.
  std::function<void()> after_write = [] {};

 private:
  struct FakeUpload final : Upload {
    FakeUpload(FakeClient& client, std::string key) : client(client), key(std::move(key)) {}
    void Write(Bytes chunk, Callback<Status> done) override {
      data += chunk.view();
      client.AddStep([done] { done({}); });
    }
    void Prepare(Callback<Status> done) override { Write(Bytes(), done); }
    void Finish(PutOptions options, Callback<Result<Version>> done) override {
      client.Put(key, Bytes::Copy(data), options, done);
    }

    FakeClient& client;
    std::string key;
    std::string data;
  };

  struct FakeDownload final : Download {
    FakeDownload(FakeClient& client, Object object) : client(client), object(std::move(object)) {}
    const ObjectInfo& GetInfo() const override { return object.info; }
    void Read(Callback<Result<Bytes>> done) override {
      const Bytes chunk = object.data.Slice(offset, std::min(client.download_chunk_size, object.data.size() - offset));
      offset += chunk.size();
      client.AddStep([done, chunk] { done(chunk); });
    }

    FakeClient& client;
    Object object;
    size_t offset = 0;
  };

  void AddStep(std::function<void()> step, bool delayed = false) {
    const uint64_t max_delay = delayed || random_() % 16 == 0 ? uint64_t{16} << (random_() % 12) : 8;
    steps_.emplace(time_ + 1 + random_() % max_delay, std::move(step));
  }

  bool DrawFailure() { return std::bernoulli_distribution(failure_rate)(random_); }

  void FailAfterTimeout(std::function<void()> fail) { Schedule(ReadClock().now + kTimeout, std::move(fail)); }

  std::string AddRangeToName(std::string key) const {
    if (IsGroupLocalKey(key))
      key.insert(key.size() - kKeyHashSize, std::to_string(*last_hashes.lower_bound(GetKeyHash(key))));
    return key;
  }

  Result<Version> ApplyWrite(NativeWrite write) {
    write.key = AddRangeToName(write.key);
    for (KeyCondition& condition : write.options.batch.conditions) condition.key = AddRangeToName(condition.key);
    return ApplyNativeWrite(objects, write, {term_, ++last_index_}, ReadClock().unix_us,
                            lineages_[GetKeyHash(write.key)]);
  }

  bool IsAdmittedWhenFull(const std::string& key, const Bytes& data, const PutOptions& options) const {
    const bool is_conditional = options.condition.kind != Condition::Kind::kNone || !options.batch.conditions.empty();
    if (!is_conditional || !options.metadata.contains(kReclaimMetadataName)) return false;
    if (IsGroupLocalKey(key)) return true;  // The fences of a few buckets fit the growth that any disk admits.
    if (!IsConditionTrue(options.condition, FindObject(objects, key))) return true;
    const auto count_bytes = [](const Metadata& metadata) {
      size_t size = 0;
      for (const auto& [name, value] : metadata)
        size += name == kReclaimMetadataName ? 0 : name.size() + value.size() + 2;
      return size;
    };
    const auto found = objects.find(key);
    return data.empty() && found != objects.end() &&
           count_bytes(options.metadata) <= count_bytes(found->second.info.metadata) + found->second.data.size();
  }

  void Write(const std::string& key, const Callback<Result<Version>>& done,
             const std::function<Result<Version>()>& apply) {
    if (is_unavailable(key)) return FailAfterTimeout([=] { done(Status(StatusCode::kUnavailable, key)); });
    const bool fails = DrawFailure();
    if (fails) AddStep([done] { done(Status(StatusCode::kOutcomeUnknown, "injected")); });
    if (fails && (!applies_failed_writes || random_() % 4 == 0)) return;
    const auto run = [=, this] {
      const Result<Version> result = apply();
      after_write();
      if (!fails) done(result);
    };
    AddStep(run, fails);
  }

  static constexpr uint64_t kStepTimeUs = 50;

  std::mt19937_64 random_;
  std::map<uint64_t, uint64_t> lineages_;  // By the hash of a key.
  uint64_t term_ = 1;
  uint32_t reply_epoch_count_ = 0;
  std::multimap<uint64_t, std::function<void()>> steps_;
  uint64_t time_ = 0;
  uint64_t last_index_ = 0;
};

class StringSource final : public ByteSource {
 public:
  explicit StringSource(std::string_view data) : data_(data) {}
  Task<std::string_view> Read() override { co_return std::exchange(data_, {}); }

 private:
  std::string_view data_;
};

}  // namespace kaskade::gateway
