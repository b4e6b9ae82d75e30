#include "gateway/http/page_sender.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>
#include <new>

#include "base/check.h"

namespace kaskade::gateway {
namespace {

constexpr int kPipeSize = 256 * 1024;

}  // namespace

Bytes AllocateSealedBytes(size_t size, char** memory) {
  if (size < kMinSealedSize) return Bytes::Allocate(size, memory);
  const auto page_size = static_cast<size_t>(::getpagesize());
  const size_t allocated_size = (size + page_size - 1) / page_size * page_size;
  *memory = static_cast<char*>(::operator new(allocated_size, std::align_val_t{page_size}));
  ::madvise(*memory, allocated_size, MADV_POPULATE_WRITE);  // Faster than a fault for each page. It may fail.
  const auto release = [=](char* pages) {
    KASKADE_CHECK(::madvise(pages, allocated_size, MADV_DONTNEED) == 0);
    ::operator delete(pages, std::align_val_t{page_size});
  };
  return {std::shared_ptr<char>(*memory, release), size};
}

bool PageSender::OpenPipe() {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  pipe_output_ = FileDescriptor(descriptors[0]);
  pipe_input_ = FileDescriptor(descriptors[1]);
  ::fcntl(pipe_input_.get(), F_SETPIPE_SZ, kPipeSize);  // A smaller pipe only needs more calls.
  return true;
}

ssize_t PageSender::Send(int socket, std::string_view data) {
  const iovec piece{const_cast<char*>(data.data()), data.size()};
  const ssize_t piped_size =
      pipe_input_.is_open() || OpenPipe() ? ::vmsplice(pipe_input_.get(), &piece, 1, SPLICE_F_NONBLOCK) : -1;
  if (piped_size <= 0) return ::send(socket, data.data(), data.size(), MSG_NOSIGNAL);
  const ssize_t size = ::splice(pipe_output_.get(), nullptr, socket, nullptr, piped_size, SPLICE_F_NONBLOCK);
  if (size == piped_size) return size;
  // The rest must not reach another connection.
  const int error = errno;
  *this = {};
  errno = error;
  return size;
}

}  // namespace kaskade::gateway
