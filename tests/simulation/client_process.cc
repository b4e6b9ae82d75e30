#include "simulation/client_process.h"

#include "map/record_metadata.h"
#include "simulation/batch_workload.h"
#include "simulation/describe.h"
#include "wire/key_access.h"

namespace kaskade::simulation {
namespace {

// Longer than all faults plus recovery, so a request that takes this long shows a liveness bug.
constexpr auto kLongTimeout = 25s;

}  // namespace

ClientProcess::ClientProcess(Cluster& cluster, ClientHistory& history, uint64_t id, bool is_verifier)
    : Process(cluster.environment, cluster.fabric,
              {Role::kClient, id | (cluster.environment.scenario.uses_moves ? kGatewayIdBit : 0)}),
      cluster_(cluster),
      history_(history),
      is_verifier_(is_verifier) {}

Actor& ClientProcess::CreateActor() {
  Random& random = environment_.random;
  ClientCoreOptions options = environment_.scenario.client;
  if (is_verifier_)
    options = {.monitor_count = options.monitor_count, .index_server_count = options.index_server_count};
  const auto short_timeout = std::chrono::duration_cast<std::chrono::milliseconds>(random.DrawDuration(20ms, 1s));
  options.client = {.timeout = is_verifier_ || random.DrawFlag(0.5) ? kLongTimeout : short_timeout,
                    .read_policy = random.DrawFlag(0.7) ? ReadPolicy::kPair : ReadPolicy::kPrimary,
                    .connect_eagerly = random.DrawFlag(0.5)};
  core_ = ClientCore::Create(
      clock_, *this, options, random.DrawBits(),
      std::make_shared<ClientMemory>(is_verifier_ ? SIZE_MAX : environment_.scenario.client_memory_limit));
  for (uint32_t count = 0; !is_verifier_ && count < environment_.scenario.requests_per_client; ++count) {
    ScheduleRandomRequest();
  }
  return *core_;
}

void ClientProcess::DestroyActor() {
  core_->CancelAll();
  if (pending_count_ != 0) throw Failure("CancelAll leaves {} requests pending", pending_count_);
  core_.reset();
}

void ClientProcess::ScheduleRandomRequest() {
  Random& random = environment_.random;
  // Bursts pipeline writes; gaps leave groups idle.
  const Duration gap = random.DrawFlag(0.5) ? Duration() : random.AddJitter(2 * environment_.scenario.request_gap);
  RunLater(gap, [this, &random] {
    if (!environment_.AreFaultsActive()) return;
    const auto kind = static_cast<RequestKind>(DrawWeightedIndex(random, environment_.scenario.request_weights));
    const uint32_t key = random.DrawIndex(random.DrawInteger(1, history_.GetKeys().size()));
    StartRequest(kind, key, [this](const Status&) {
      if (IsRunning()) ScheduleRandomRequest();
    });
  });
}

void ClientProcess::StartRequest(RequestKind kind, uint32_t key, DoneCallback done) {
  ++pending_count_;
  DoneCallback finish = [this, kind, key, start_time = environment_.GetTime(),
                         done = std::move(done)](const Status& status) {
    --pending_count_;
    const bool is_late = environment_.GetTime() >= start_time + kLongTimeout;
    const bool is_impossible = status.code() == StatusCode::kInvalidArgument ||
                               status.code() == StatusCode::kCorrupted || status.code() == StatusCode::kIoError ||
                               status.code() == StatusCode::kPermissionDenied;
    const bool may_be_unreadable = (kind == RequestKind::kGet || kind == RequestKind::kDownload) &&
                                   cluster_.MayBeUnreadable(history_.GetKeys()[key]);
    if ((is_late || is_impossible) && cluster_.lost_groups.empty() && !may_be_unreadable) {
      throw Failure("request {}: {}: {}", is_late ? "timeout" : "error", Describe(GetId()), status.message());
    }
    done(status);
  };
  switch (kind) {
    case RequestKind::kPut:
    case RequestKind::kUpload:
      return StartPut(key, kind == RequestKind::kUpload, std::move(finish));
    case RequestKind::kDelete:
      return StartDelete(key, std::move(finish));
    case RequestKind::kGet:
    case RequestKind::kDownload:
      return StartGet(key, kind == RequestKind::kDownload, std::move(finish));
    case RequestKind::kHead:
      return StartHead(key, std::move(finish));
    default:
      return StartList(key, std::move(finish));
  }
}

Condition ClientProcess::DrawCondition(Operation& operation) {
  Random& random = environment_.random;
  if (is_verifier_ || !random.DrawFlag(environment_.scenario.conditional_probability)) return {};
  const std::vector<ClientHistory::SeenValue>& seen = history_.GetSeenValues(operation.key);
  if (seen.empty() || random.DrawFlag(0.25)) {
    if (operation.type == Operation::Type::kDelete) return {};
    operation.precondition = Operation::Precondition::kAbsent;
    return {Condition::Kind::kAbsent};
  }
  const ClientHistory::SeenValue& expected = random.DrawFlag(0.9) ? seen.back() : random.DrawElement(seen);
  operation.precondition = Operation::Precondition::kValueEquals;
  operation.expected_value = expected.value;
  return {Condition::Kind::kVersionEquals, expected.version};
}

PutOptions ClientProcess::DrawWriteOptions(Operation& operation, std::vector<Operation>& side_operations) {
  PutOptions options{ClientHistory::MakeMetadata(operation.value), DrawCondition(operation)};
  if (environment_.scenario.uses_batches && !is_verifier_)
    options.batch = DrawBatch(environment_.random, history_, operation, options.metadata, side_operations);
  return options;
}

ByteRange ClientProcess::DrawRange() {
  Random& random = environment_.random;
  if (is_verifier_ || random.DrawFlag(0.7)) return {};
  return {static_cast<uint64_t>(random.DrawScale(0.5, 300)), static_cast<uint64_t>(random.DrawScale(0.5, 300))};
}

void ClientProcess::StartPut(uint32_t key, bool is_streamed, DoneCallback done) {
  Random& random = environment_.random;
  if (environment_.scenario.uses_moves && !is_verifier_ && random.DrawFlag(0.4) && StartMove(key, done)) return;
  const uint32_t inline_limit = environment_.scenario.monitor.initial_settings.inline_limit;
  // The verifier's puts must succeed, which a blob need not if it expires within a few message delays.
  const bool allows_blob = !is_verifier_ || environment_.scenario.node.group.blob_expiry >= 200ms;
  const bool is_large = allows_blob && random.DrawFlag(environment_.scenario.blob_probability);
  const size_t size = is_large ? random.DrawInteger(inline_limit + 1, 400) : random.DrawInteger(0, inline_limit);
  Operation operation =
      history_.StartOperation({.value = history_.CreateValue(size), .key = key, .type = Operation::Type::kPut});
  std::vector<Operation> side_operations;
  PutOptions options = DrawWriteOptions(operation, side_operations);
  const std::string& name = history_.GetKeys()[key];
  if (is_streamed) {
    return ContinueUpload(transfers_.emplace_back(Transfer{.operation = operation,
                                                           .done = std::move(done),
                                                           .put_options = std::move(options),
                                                           .upload = core_->StartUpload(name),
                                                           .side_operations = std::move(side_operations)}));
  }
  core_->Put(name, history_.GetPayload(operation.value), std::move(options),
             [this, operation, side_operations, done = std::move(done)](const Result<Version>& result) {
               history_.FinishWrite(operation, result, side_operations);
               done(result.status());
             });
}

void ClientProcess::ContinueUpload(Transfer& transfer) {
  const auto finish = [this, &transfer](const Result<Version>& result) {
    history_.FinishWrite(transfer.operation, result, transfer.side_operations);
    FinishTransfer(transfer, result.status());
  };
  if (environment_.random.DrawFlag(0.02)) return finish(Status(StatusCode::kCancelled, "abandoned"));
  const Bytes payload = history_.GetPayload(transfer.operation.value);
  if (transfer.offset == payload.size()) return transfer.upload->Finish(transfer.put_options, finish);
  const size_t size = std::min<size_t>(payload.size() - transfer.offset, environment_.random.DrawInteger(1, 200));
  transfer.offset += size;
  transfer.upload->Write(payload.Slice(transfer.offset - size, size), [this, &transfer, finish](const Status& status) {
    status.ok() ? ContinueUpload(transfer) : finish(status);
  });
}

void ClientProcess::FinishTransfer(Transfer& transfer, const Status& status) {
  const DoneCallback done = std::move(transfer.done);
  transfers_.remove_if([&](const Transfer& other) { return &other == &transfer; });
  done(status);
}

bool ClientProcess::StartMove(uint32_t key, DoneCallback& done) {
  Random& random = environment_.random;
  const std::vector<std::string>& keys = history_.GetKeys();
  std::vector<uint32_t> sources;
  for (uint32_t other = 0; other < keys.size(); ++other) {
    const std::vector<ClientHistory::SeenValue>& seen = history_.GetSeenValues(other);
    if (other != key && GetKeyHash(keys[other]) == GetKeyHash(keys[key]) && !seen.empty() &&
        !history_.GetPayload(seen.back().value).empty())
      sources.push_back(other);
  }
  if (sources.empty()) return false;
  const uint32_t source = random.DrawElement(sources);
  const ClientHistory::SeenValue seen = history_.GetSeenValues(source).back();
  const Operation operation =
      history_.StartOperation({.value = history_.CopyValue(seen.value), .key = key, .type = Operation::Type::kPut});
  const std::vector<Operation> side_operations = {
      {.start_ns = operation.start_ns, .value = history_.CreateValue(0), .key = source, .type = Operation::Type::kPut}};
  PutOptions options{ClientHistory::MakeMetadata(operation.value)};
  options.metadata[kMoveSourceMetadataName] = keys[source];
  options.batch = {{{keys[source], KeyCondition::Kind::kVersionEquals, seen.version}},
                   {{.key = keys[source], .metadata = ClientHistory::MakeMetadata(side_operations[0].value)}}};
  const Bytes& payload = history_.GetPayload(seen.value);
  const bool is_inline = payload.size() <= environment_.scenario.monitor.initial_settings.inline_limit;
  core_->Put(keys[key], is_inline == random.DrawFlag(0.9) ? payload : Bytes(), std::move(options),
             [this, operation, side_operations, done = std::move(done)](const Result<Version>& result) {
               // The refusal of a move says nothing about `key`.
               const bool is_refused = result.code() == StatusCode::kConditionFailed;
               history_.FinishWrite(operation, is_refused ? Status(StatusCode::kCancelled, "") : result,
                                    side_operations);
               done(result.status());
             });
  return true;
}

void ClientProcess::StartDelete(uint32_t key, DoneCallback done) {
  Operation operation = history_.StartOperation({.key = key, .type = Operation::Type::kDelete});
  std::vector<Operation> side_operations;
  PutOptions options = DrawWriteOptions(operation, side_operations);
  core_->Delete(history_.GetKeys()[key], options.condition, std::move(options.batch),
                [this, operation, side_operations, done = std::move(done)](const Result<Version>& result) {
                  history_.FinishWrite(operation, result, side_operations);
                  done(result.status());
                });
}

void ClientProcess::StartGet(uint32_t key, bool is_streamed, DoneCallback done) {
  const Operation operation = history_.StartOperation({.key = key, .type = Operation::Type::kGet});
  const ByteRange range = DrawRange();
  const std::string& name = history_.GetKeys()[key];
  if (!is_streamed) {
    return core_->Get(name, range, [this, operation, range, done = std::move(done)](const Result<Object>& object) {
      history_.FinishRead(operation, object.ok() ? Result<ObjectInfo>(object->info) : object.status());
      if (object.ok()) history_.CheckData(object->info, range, object->data.view());
      done(object.status());
    });
  }
  Transfer& transfer =
      transfers_.emplace_back(Transfer{.operation = operation, .done = std::move(done), .range = range});
  core_->StartDownload(name, range, [this, &transfer](const Result<std::shared_ptr<Download>>& download) {
    history_.FinishRead(transfer.operation,
                        download.ok() ? Result<ObjectInfo>((*download)->GetInfo()) : download.status());
    if (!download.ok()) return FinishTransfer(transfer, download.status());
    transfer.download = *download;
    ContinueDownload(transfer);
  });
}

void ClientProcess::ContinueDownload(Transfer& transfer) {
  transfer.download->Read([this, &transfer](const Result<Bytes>& bytes) {
    if (bytes.ok() && !bytes->empty()) {
      transfer.data += bytes->view();
      return ContinueDownload(transfer);
    }
    if (!bytes.ok()) transfer.range.length = transfer.data.size();
    history_.CheckData(transfer.download->GetInfo(), transfer.range, transfer.data);
    FinishTransfer(transfer, bytes.status());
  });
}

void ClientProcess::StartHead(uint32_t key, DoneCallback done) {
  const Operation operation = history_.StartOperation({.key = key, .type = Operation::Type::kHead});
  core_->Head(history_.GetKeys()[key], [this, operation, done = std::move(done)](const Result<ObjectInfo>& info) {
    history_.FinishRead(operation, info);
    done(info.status());
  });
}

void ClientProcess::StartList(uint32_t key, DoneCallback done) {
  Random& random = environment_.random;
  const std::string& name = history_.GetKeys()[key];
  const size_t number_offset = history_.GetKeyPrefix().size();
  // Batches write further routed keys, which the history lacks.
  const size_t prefix_size =
      environment_.scenario.uses_batches ? number_offset + random.DrawIndex(2) : random.DrawIndex(3);
  const ListOptions options{.prefix = name.substr(0, prefix_size),
                            .start_after = random.DrawFlag(0.3) ? name : "",
                            .limit = random.DrawOneOf({1U, 2U, 3U, 1000U})};
  const Operation operation = history_.StartOperation({.type = Operation::Type::kHead});
  // Keys are "k" and a number, so a digit rolls up some of them.
  const std::string delimiter = key % 2 == 0 ? "" : name.substr(number_offset, 1);
  core_->ListDelimited(options, delimiter, [=, this, done = std::move(done)](const Result<ListPage>& page) {
    history_.FinishList(operation, options, delimiter, page);
    done(page.status());
  });
}

}  // namespace kaskade::simulation
