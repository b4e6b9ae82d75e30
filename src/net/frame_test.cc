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
      if (action < 2) {
        queue.AppendFrame(frame);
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

TEST(FrameReaderTest, NeverWaitsForMoreInputAfterOneBitOfTheSizeWasFlipped) {
  std::minstd_rand random;
  BufferPool pool;
  const auto attachment_pool = std::make_shared<AttachmentPool>();
  for (int step = 0; step < 100; ++step) {
    const Message message = MakeRandomMessage(random);
    FrameQueue queue;
    queue.EnableSizeChecks();
    step % 2 == 0 ? queue.AppendMessage(message, pool) : queue.AppendFrame(MakeMessageFrame(message));
    std::array<iovec, 16> vectors{};
    std::string intact_bytes;
    for (const iovec& vector : queue.GatherBytes(vectors, SIZE_MAX)) {
      intact_bytes.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
    }
    for (int bit = 0; bit < 32; ++bit) {
      std::string bytes = intact_bytes;
      bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
      std::string_view input = bytes;
      FrameReader reader;
      const Result<std::optional<Frame>> frame = reader.ReadFrame(input, size_t{64} << 20, *attachment_pool);
      if (!frame.ok()) continue;
      ASSERT_TRUE(frame->has_value()) << "bit " << bit;
      EXPECT_EQ((*frame)->body, intact_bytes.substr(kFrameHeaderSize));  // Only the check itself was erased.
    }
  }
}

}  // namespace
}  // namespace kaskade
