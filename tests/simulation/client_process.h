#pragma once

#include <list>
#include <memory>

#include "client/client_core.h"
#include "simulation/client_history.h"
#include "simulation/process.h"

namespace kaskade::simulation {

// A client library and the application that uses it.
class ClientProcess final : public Process {
 public:
  using DoneCallback = std::function<void(const Status&)>;

  // A client that `is_verifier` makes no requests by itself, has default options, and puts no blobs, since they may
  // expire within milliseconds.
  ClientProcess(Cluster& cluster, ClientHistory& history, uint64_t id, bool is_verifier);

  bool IsIdle() const { return pending_count_ == 0; }
  void StartRequest(RequestKind kind, uint32_t key, DoneCallback done);

 private:
  // A streamed put or get. The client keeps it, so that its callbacks form no reference cycle.
  struct Transfer {
    Operation operation;
    DoneCallback done;
    PutOptions put_options;
    std::shared_ptr<Upload> upload;
    size_t offset = 0;
    ByteRange range;
    std::shared_ptr<Download> download;
    std::string data;
    std::vector<Operation> side_operations;
  };

  Actor& CreateActor() override;
  void DestroyActor() override;

  void ScheduleRandomRequest();
  Condition DrawCondition(Operation& operation);
  PutOptions DrawWriteOptions(Operation& operation, std::vector<Operation>& side_operations);
  ByteRange DrawRange();
  void StartPut(uint32_t key, bool is_streamed, DoneCallback done);
  // Moves the newest seen value of another key with the hash of `key` to that. Returns false if there is none.
  bool StartMove(uint32_t key, DoneCallback& done);
  void StartDelete(uint32_t key, DoneCallback done);
  void StartGet(uint32_t key, bool is_streamed, DoneCallback done);
  void StartHead(uint32_t key, DoneCallback done);
  void StartList(uint32_t key, DoneCallback done);
  void ContinueUpload(Transfer& transfer);
  void ContinueDownload(Transfer& transfer);
  void FinishTransfer(Transfer& transfer, const Status& status);

  Cluster& cluster_;
  ClientHistory& history_;
  const bool is_verifier_;
  std::unique_ptr<ClientCore> core_;
  std::list<Transfer> transfers_;
  size_t pending_count_ = 0;
};

}  // namespace kaskade::simulation
