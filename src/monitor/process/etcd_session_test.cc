#include "monitor/process/etcd_session.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(EtcdSessionTest, EndsWithATimeoutOrAnotherClusterId) {
  EtcdSession session;
  TimePoint now(1h);
  const uint64_t id = session.HandleResponse("1", 0, 0, now);
  EXPECT_EQ(session.HandleResponse("1", 0, 0, now += 1s), id);
  EXPECT_FALSE(session.NeedsKeepalive(now));
  EXPECT_TRUE(session.NeedsKeepalive(now + 1s));
  EXPECT_TRUE(session.IsCurrent(id, now + 1s));
  EXPECT_FALSE(session.IsCurrent(id, now += EtcdSession::kTimeout));
  EXPECT_EQ(session.HandleResponse("1", 0, 0, now), id + 1);
  EXPECT_EQ(session.HandleResponse("2", 0, 0, now), id + 2);
  EXPECT_FALSE(session.IsCurrent(id + 1, now));
}

TEST(EtcdSessionTest, EndsWithARevisionBelowOneFromBeforeTheRequest) {
  EtcdSession session;
  const TimePoint now(1h);
  const uint64_t id = session.HandleResponse("1", 9, 0, now);
  EXPECT_EQ(session.HandleResponse("1", 8, 0, now), id);
  EXPECT_EQ(session.HandleResponse("1", 8, session.GetRevision(), now), id + 1);
  EXPECT_EQ(session.HandleResponse("1", 8, session.GetRevision(), now), id + 1);
}

TEST(EtcdSessionTest, KeepalivesExtendItUpToTheQuorumTimeout) {
  EtcdSession session;
  TimePoint now(1h);
  const TimePoint deadline = now + EtcdSession::kQuorumTimeout;
  const uint64_t id = session.HandleResponse("1", 0, 0, now);
  for (; now < deadline; now += 1s) {
    EXPECT_TRUE(session.IsCurrent(id, now));
    session.HandleKeepalive("1", now);
  }
  EXPECT_FALSE(session.IsCurrent(id, now));
}

}  // namespace
}  // namespace kaskade
