#pragma once

// The Upload and the Download that a ClientCore returns.

#include <memory>
#include <string>
#include <utility>

#include "client/operations/download_operation.h"
#include "client/operations/upload_operation.h"

namespace kaskade {

// Starts an operation, and abandons it on destruction unless the core is already gone.
template <typename Operation>
class TransferHandle {
 public:
  TransferHandle(const std::shared_ptr<ClientContext>& context, std::shared_ptr<Operation> operation)
      : context_(context), operation_(std::move(operation)) {
    context->StartOperation(operation_);
  }
  TransferHandle(const TransferHandle&) = delete;
  TransferHandle& operator=(const TransferHandle&) = delete;
  ~TransferHandle() {
    if (!context_.expired()) operation_->Abandon();
  }

  // Applies `call` to the operation, and advances it.
  template <typename Call>
  void Update(Call call) {
    const std::shared_ptr<ClientContext> context = context_.lock();
    call(*operation_);
    context->JoinActiveScope(*operation_);
    context->AdvanceOperation(*operation_);
  }

  const Operation& GetOperation() const { return *operation_; }

 private:
  std::weak_ptr<ClientContext> context_;
  std::shared_ptr<Operation> operation_;
};

class UploadHandle final : public Upload {
 public:
  UploadHandle(const std::shared_ptr<ClientContext>& context, std::shared_ptr<UploadOperation> operation)
      : handle_(context, std::move(operation)) {}

  void Write(Bytes data, Callback<Status> done) override {
    handle_.Update([&](UploadOperation& upload) { upload.Write(std::move(data), std::move(done)); });
  }
  void Prepare(Callback<Status> done) override {
    handle_.Update([&](UploadOperation& upload) { upload.Prepare(std::move(done)); });
  }
  void Finish(PutOptions options, Callback<Result<Version>> done) override {
    handle_.Update([&](UploadOperation& upload) { upload.Finish(options, std::move(done)); });
  }

 private:
  TransferHandle<UploadOperation> handle_;
};

class DownloadHandle final : public Download {
 public:
  DownloadHandle(const std::shared_ptr<ClientContext>& context, ObjectInfo info, ReadOutcome&& outcome, ByteRange range,
                 bool is_restartable)
      : info_(std::move(info)),
        handle_(context, std::make_shared<DownloadOperation>(*context, std::move(outcome), range, is_restartable)) {}

  const ObjectInfo& GetInfo() const override { return info_; }
  void Read(Callback<Result<Bytes>> done) override {
    handle_.Update([&](DownloadOperation& download) { download.Read(std::move(done)); });
  }
  void WaitForData(Callback<Result<Bytes>> done) {
    handle_.Update([&](DownloadOperation& download) { download.WaitForData(std::move(done)); });
  }
  void SetStallHandler(std::function<void()> handler) {
    handle_.Update([&](DownloadOperation& download) { download.SetStallHandler(std::move(handler)); });
  }
  bool HasWrongChecksum() const { return handle_.GetOperation().HasWrongChecksum(); }

 private:
  ObjectInfo info_;
  TransferHandle<DownloadOperation> handle_;
};

}  // namespace kaskade
