#include "replication/catch_up/payload_verifier.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxIdleJobCount = 4;
constexpr size_t kMaxStepCountPerPoll = 64;  // A step may seek in every run of the index.

}  // namespace

std::shared_ptr<Verification> PayloadVerifier::Start(const Verification& range) {
  return jobs_.emplace_back(Job{std::make_shared<Verification>(range)}).verification;
}

// Each job takes one step at most, so that client requests run in between.
TimePoint PayloadVerifier::PollJobs() {
  const TimePoint now = context_.clock.now;
  std::erase_if(jobs_, [](const Job& job) {
    return !job.is_waiting && (job.verification.use_count() == 1 || job.verification->IsDone());
  });
  TimePoint deadline = kNever;
  size_t free_count = pacer_.HasClientTraffic() ? 1 : kMaxIdleJobCount;
  size_t step_count = 0;
  for (Job& job : jobs_) {
    Verification& verification = *job.verification;
    TimePoint start_time = job.retry_time;
    if (!verification.is_urgent && now >= start_time) {
      if (free_count == 0) continue;
      --free_count;
      start_time = pacer_.next_serve_time();
    }
    if (job.is_waiting) continue;
    verification.verified_index = job.records.empty() ? std::min(verification.after_index, verification.through_index)
                                                      : job.records.front().position.index - 1;
    if (verification.IsDone()) {
      groups_.Wake(verification.group);
    } else if (now >= start_time && step_count++ < kMaxStepCountPerPoll) {
      job.is_waiting = true;
      job.records.empty() ? LoadPage(job) : job.records.front().blob ? ReadBlobChunk(job) : ReadInlinePayloads(job);
    }
    if (!job.is_waiting) deadline = std::min(deadline, std::max(now, start_time));
  }
  return deadline;
}

void PayloadVerifier::LoadPage(Job& job) {
  Verification& verification = *job.verification;
  const ScanQuery query{.after_index = verification.after_index,
                        .limit = std::min<size_t>(context_.options.recovery_batch_objects,
                                                  verification.through_index - verification.after_index)};
  context_.store.PrefetchScan(verification.group, query, [this, &job, &verification, limit = query.limit] {
    job.is_waiting = false;
    std::vector<ObjectRecord> records = context_.store.ScanByIndex(verification.group, verification.after_index, limit);
    verification.after_index = records.size() < limit ? verification.through_index : records.back().position.index;
    for (ObjectRecord& record : records) {
      if (record.kind != EntryKind::kPut || record.size == 0) continue;
      if (record.position.index <= verification.through_index) job.records.push_back(std::move(record));
    }
  });
}

void PayloadVerifier::ReadBlobChunk(Job& job) {
  const ObjectRecord& record = job.records.front();
  const auto length = static_cast<uint32_t>(std::min<uint64_t>(kMaxChunkSize, record.size - job.blob_offset));
  const auto handle_chunk = [this, &job, length](const Result<Chunk>& chunk) {
    job.is_waiting = false;
    if (chunk.ok()) job.blob_offset += length;
    if (!chunk.ok() || job.blob_offset == job.records.front().size) FinishRecord(job, chunk.ok());
  };
  const std::optional<StoredObject> stored = context_.store.Lookup(job.verification->group, record.key);
  if (!stored || stored->missing || stored->record.position != record.position) {
    return handle_chunk(Status(StatusCode::kNotFound, {}));
  }
  ChargeRead(job, length, 0);
  context_.store.ReadPayload(job.verification->group, *stored, job.blob_offset, length, handle_chunk);
}

void PayloadVerifier::ReadInlinePayloads(Job& job) {
  std::vector<ObjectReference> objects;
  uint64_t size = 0;
  for (const ObjectRecord& record : job.records) {
    if (record.blob || size >= 2 * context_.options.max_message_bytes) break;
    objects.push_back({record.key, record.position});
    size += record.size;
  }
  ChargeRead(job, size, objects.size());
  context_.store.ReadPackedPayloads(job.verification->group, std::move(objects),
                                    [this, &job](const PackedPayloads& payloads) {
                                      job.is_waiting = false;
                                      for (const uint32_t payload_size : payloads.sizes) {
                                        if (!FinishRecord(job, payload_size != 0)) break;
                                      }
                                    });
}

bool PayloadVerifier::FinishRecord(Job& job, bool was_read) {
  const GroupId group = job.verification->group;
  if (!was_read) {
    const ObjectRecord& record = job.records.front();
    const std::optional<StoredObject> stored = context_.store.Lookup(group, record.key);
    if (stored && stored->record.position == record.position) {
      if (!stored->missing) {
        job.retry_time = context_.clock.now + context_.options.resend_interval;
        return false;
      }
      KASKADE_COVER("payload verifier: find a damaged payload");
      context_.host.RecoverPayloads(group, nullptr);
    }
  }
  job.records.pop_front();
  job.blob_offset = 0;
  return true;
}

void PayloadVerifier::ChargeRead(const Job& job, uint64_t size, size_t inline_count) {
  context_.counters.verified_payload_bytes += size;
  if (job.verification->is_urgent) return;
  pacer_.CountServedBytes(size);
  pacer_.CountServedObjects(inline_count);
}

}  // namespace kaskade
