#include "monitor/process/etcd_session.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(EtcdSessionTest, EndsWithATimeoutOrAnotherClusterId) {
  EtcdSession session;
  TimePoint now(1h);
  const uint64_t id = session.HandleResponse("1", now);
  EXPECT_EQ(session.HandleResponse("1", now += 1s), id);
  EXPECT_FALSE(session.NeedsKeepalive(now));
  EXPECT_TRUE(session.NeedsKeepalive(now + 1s));
  EXPECT_TRUE(session.IsCurrent(id, now + 1s));
  EXPECT_FALSE(session.IsCurrent(id, now += EtcdSession::kTimeout));
  EXPECT_EQ(session.HandleResponse("1", now), id + 1);
  EXPECT_EQ(session.HandleResponse("2", now), id + 2);
  EXPECT_FALSE(session.IsCurrent(id + 1, now));
}

}  // namespace
}  // namespace kaskade
