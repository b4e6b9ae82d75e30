#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <utility>

#include "kaskade/status.h"

namespace kaskade {

class CancellationScope;

// Work that ends early if its CancellationScope is cancelled. Destruction removes it from the scope.
class Cancellable {
 public:
  // Runs at most once. The work has already left its scope.
  virtual void Cancel(const Status& cause) = 0;
  // Whether the work is known to wait only for its turn or for a slow link, and not for the end of an outage.
  virtual bool IsBeingServed() const { return false; }

  void LeaveScope() { hook_.unlink(); }

 protected:
  ~Cancellable() = default;

 private:
  friend class CancellationScope;

  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  Hook hook_;
};

// All work that one caller waits for. Must be owned by a shared_ptr, and used on one thread.
//
// A client adds each request to the scope that is active on the client's thread when the request starts.
class CancellationScope : public std::enable_shared_from_this<CancellationScope> {
 public:
  // Makes `scope`, which may be null, the active one of this thread for the lifetime of this object.
  class Activation {
   public:
    explicit Activation(CancellationScope* scope) : previous_(std::exchange(active_scope, scope)) {}
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation() { active_scope = previous_; }

   private:
    CancellationScope* previous_;
  };

  // Makes `scope`, which may be null, record deadline extensions for the lifetime of this object.
  class PayloadTransfer {
   public:
    explicit PayloadTransfer(CancellationScope* scope) : scope_(scope) {
      if (scope_ != nullptr) ++scope_->payload_transfer_count_;
    }
    PayloadTransfer(const PayloadTransfer&) = delete;
    PayloadTransfer& operator=(const PayloadTransfer&) = delete;
    ~PayloadTransfer() {
      if (scope_ != nullptr) --scope_->payload_transfer_count_;
    }

   private:
    CancellationScope* scope_;
  };

  // May return null.
  static std::shared_ptr<CancellationScope> GetActive() {
    return active_scope != nullptr ? active_scope->shared_from_this() : nullptr;
  }

  bool IsCancelled() const { return !cause_.ok(); }
  const Status& GetCause() const { return cause_; }

  // Whether the scope has work, and all of it is being served.
  bool IsBeingServed() const {
    return !members_.empty() &&
           std::all_of(members_.begin(), members_.end(), [](const Cancellable& work) { return work.IsBeingServed(); });
  }

  // Records that some work has restarted its timeout, because a chunk of it has arrived.
  void RecordDeadlineExtension() { has_deadline_extension_ |= payload_transfer_count_ != 0; }
  // Returns whether RecordDeadlineExtension was called during a PayloadTransfer since the last call.
  bool TakeDeadlineExtension() { return std::exchange(has_deadline_extension_, false); }

  // Requires: `!IsCancelled()`, and `work` is in no scope.
  void Add(Cancellable& work) { members_.push_back(work); }

  // Cancels all work with kCancelled and `reason`. Only the first call has an effect.
  void Cancel(std::string reason) {
    if (IsCancelled()) return;
    const std::shared_ptr<CancellationScope> self = shared_from_this();  // The work may hold the last reference.
    cause_ = Status(StatusCode::kCancelled, std::move(reason));
    while (!members_.empty()) {
      Cancellable& work = members_.front();
      members_.pop_front();
      work.Cancel(cause_);
    }
  }

 private:
  static inline thread_local CancellationScope* active_scope = nullptr;

  boost::intrusive::list<Cancellable,
                         boost::intrusive::member_hook<Cancellable, Cancellable::Hook, &Cancellable::hook_>,
                         boost::intrusive::constant_time_size<false>>
      members_;
  Status cause_;
  int payload_transfer_count_ = 0;
  bool has_deadline_extension_ = false;
};

}  // namespace kaskade
