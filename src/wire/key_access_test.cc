#include "wire/key_access.h"

#include <gtest/gtest.h>

#include "kaskade/batch.h"

namespace kaskade {
namespace {

constexpr PeerId kClient = {Role::kClient, 1};

ClusterMap MakeMap(ClusterVersion version) {
  ClusterMap map;
  map.settings.SetVersion(version);
  return map;
}

std::vector<Message> MakeRequests(const std::string& key) {
  const WriteRequest write{.key = key};
  const DelimitedListRequest list{.list = {.prefix = key}};
  std::vector<Message> requests = {ReadRequest{.key = key},      PayloadRequest{.key = key}, write, list, list.list,
                                   RelayRequest{.write = write}, RelayRequest{.list = list}};
  for (const WriteBatch& batch :
       {WriteBatch{.conditions = {{.key = key}}}, WriteBatch{.side_writes = {{.key = key}}}}) {
    requests.emplace_back(WriteRequest{.key = "native", .batch = batch});
  }
  return requests;
}

TEST(KeyAccessTest, OnlyNativeClientsAtVersion3AreDeniedS3Keys) {
  const ClusterMap map = MakeMap(ClusterVersion::kUpgradedClients);
  for (const std::string& key : {std::string(".s3/"), MakeRoutedKey(".s3/u/a", 1), MakeGroupLocalKey(".s3/f/a", 1)}) {
    for (const Message& request : MakeRequests(key)) {
      EXPECT_FALSE(MayAccessKeys(kClient, map, request)) << request.index();
      EXPECT_TRUE(MayAccessKeys(kClient, MakeMap(ClusterVersion::kUpgradedServers), request));
      for (const PeerId peer : {kAnyGateway, PeerId{Role::kAdmin}, MakeNodePeer(0), MakeIndexPeer(0)}) {
        EXPECT_TRUE(MayAccessKeys(peer, map, request));
      }
    }
  }
  for (const std::string& key : {std::string(".s3"), std::string("a/.s3/"), MakeRoutedKey("u/a", 1)}) {
    for (const Message& request : MakeRequests(key)) EXPECT_TRUE(MayAccessKeys(kClient, map, request));
  }
}

TEST(KeyAccessTest, ListingShowsS3KeysOnlyUnderTheirWholePrefix) {
  const ClusterMap map = MakeMap(ClusterVersion::kUpgradedClients);
  EXPECT_EQ(FindHiddenPrefix(map, ".s3", ".s3/o/a"), ".s3/");
  EXPECT_EQ(FindHiddenPrefix(map, ".s3/", ".s3/o/a"), "");
  EXPECT_EQ(FindHiddenPrefix(map, "", ".s30"), "");
  EXPECT_EQ(FindHiddenPrefix(map, kRoutedKeyPrefix, MakeRoutedKey(".s3/u/a", 1)),
            std::string(kRoutedKeyPrefix) + ".s3/");
  EXPECT_EQ(FindHiddenPrefix(MakeMap(ClusterVersion::kUpgradedServers), "", ".s3/o/a"), "");
}

}  // namespace
}  // namespace kaskade
