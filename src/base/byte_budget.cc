#include "base/byte_budget.h"

namespace kaskade {

ByteBudget::Reservation ByteBudget::TryReserve(size_t size) {
  size_t used_size = used_size_;
  do {
    if (used_size != 0 && used_size + size > max_size_) return nullptr;
  } while (!used_size_.compare_exchange_weak(used_size, used_size + size));
  return {this, [self = shared_from_this(), size](const void* /*budget*/) { self->ReplaceCharge(size, 0); }};
}

}  // namespace kaskade
