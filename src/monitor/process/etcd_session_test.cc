#include "monitor/process/etcd_session.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(EtcdSessionTest, EndsWithATimeoutOrAnotherHeader) {
  EtcdSession session;
  TimePoint now(1h);
  const uint64_t id = session.HandleResponse("1", "2", now);
  EXPECT_EQ(session.HandleResponse("1", "2", now += 1s), id);
  EXPECT_TRUE(session.IsCurrent(id, now + 1s));
  EXPECT_FALSE(session.IsCurrent(id, now += EtcdSession::kTimeout));
  EXPECT_EQ(session.HandleResponse("1", "2", now), id + 1);
  EXPECT_EQ(session.HandleResponse("1", "3", now), id + 2);
  EXPECT_EQ(session.HandleResponse("2", "3", now), id + 3);
  EXPECT_FALSE(session.IsCurrent(id + 2, now));
}

}  // namespace
}  // namespace kaskade
