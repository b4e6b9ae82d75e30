#include "net/frame.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"

namespace kaskade {
namespace {

// The payloads are copied or referenced, and adjacent or followed by further fields.
Message MakeRandomMessage(std::minstd_rand& random) {
  const auto make_payload = [&] {
    return Bytes::FromString(std::string(random() % (3 * Encoder::kMinReferenceSize), static_cast<char>(random())));
  };
  if (random() % 2 == 0) return RecoveryReply{random(), {make_payload(), make_payload()}};
  const Bytes payload = make_payload();
  return ReadReply{.chunk = Chunk{payload, ComputeCrc32c(payload.view())}};
}

TEST(FrameQueueTest, YieldsItsFramesInOrderAcrossPartialWrites) {
  std::minstd_rand random;
  BufferPool pool;
  FrameQueue queue;
  std::string expected;
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t action = random() % 6;
    if (action < 4) {
      const Message message = MakeRandomMessage(random);
      const Bytes frame = MakeMessageFrame(message);
      expected += frame.view();
      if (action == 0) {
        queue.AppendFrame(frame);
      } else if (action == 1) {
        FrameQueue other;
        other.AppendMessage(message, pool);
        queue.AppendQueue(other);
        ASSERT_TRUE(other.empty());
      } else {
        queue.AppendMessage(message, pool);
      }
    } else {
      std::vector<iovec> vectors(1 + (random() % 32));
      const size_t max_size = 1 + (random() % 40'000);
      std::string written;
      for (const iovec& vector : queue.GatherBytes(vectors, max_size)) {
        written.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
      }
      ASSERT_LE(written.size(), max_size);
      ASSERT_EQ(written.empty(), expected.empty());
      ASSERT_TRUE(expected.starts_with(written)) << "step " << step;
      const size_t accepted_size = std::min<size_t>(written.size(), random() % 40'000);
      queue.ConsumeBytes(accepted_size, pool);
      expected.erase(0, accepted_size);
    }
    ASSERT_EQ(queue.size(), expected.size());
  }
}

}  // namespace
}  // namespace kaskade
