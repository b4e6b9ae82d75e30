#include "base/config/config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/config/address.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kMinimalConfig = "cluster_id = 'c'\nmonitors = ['127.0.0.1:7000']\n";

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { fs::create_directories(directory_); }
  ~ConfigTest() override { fs::remove_all(directory_); }

  fs::path WriteFile(const std::string& contents) const {
    std::ofstream(directory_ / "file", std::ios::binary) << contents;
    return directory_ / "file";
  }

  const fs::path directory_ = fs::path(testing::TempDir()) / ("config_test." + std::to_string(::getpid()));
};

TEST_F(ConfigTest, SavedConfigLoadsAfterItsDirectoryMoves) {
  const fs::path original = directory_ / "a \"b\" ü";
  fs::create_directory(original);
  const Config saved{.cluster_id = "quote\" backslash\\",
                     .monitors = {"mon-a:7000", "[::1]:7001"},
                     .client_key_file = original / "client.key",
                     .group_count = 20000,
                     .initial_node_count = 1000,
                     .etcd = {.endpoints = {"https://etcd:2379"}, .ca_file = "/etc/ca.pem"},
                     .injection = Config::Injection{.network_delay_us = 1, .sync_delay_us = 8100, .serial_steps = 5}};
  ASSERT_TRUE(SaveConfig(saved, original / "kaskade.toml").ok());
  fs::rename(original, directory_ / "moved");

  const Config loaded = *LoadConfig(directory_ / "moved/kaskade.toml");
  EXPECT_EQ(loaded.cluster_id, saved.cluster_id);
  EXPECT_EQ(loaded.monitors, saved.monitors);
  EXPECT_EQ(loaded.client_key_file, directory_ / "moved/client.key");
  EXPECT_EQ(loaded.admin_key_file, "");
  EXPECT_EQ(loaded.group_count, 20000);
  EXPECT_EQ(loaded.initial_node_count, 1000);
  EXPECT_EQ(loaded.etcd.endpoints, saved.etcd.endpoints);
  EXPECT_EQ(loaded.etcd.ca_file, "/etc/ca.pem");
  EXPECT_EQ(loaded.injection->network_delay_us, 1);
  EXPECT_EQ(loaded.injection->sync_delay_us, 8100);
  EXPECT_EQ(loaded.injection->serial_steps, 5);
}

TEST_F(ConfigTest, GeneratesPrivateKeysOnce) {
  const Config config{.client_key_file = directory_ / "client.key", .admin_key_file = directory_ / "admin.key"};
  ASSERT_TRUE(SaveConfig(config, directory_ / "kaskade.toml").ok());
  EXPECT_EQ(fs::status(config.client_key_file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const std::vector<SecretKey> key = *LoadKeys(config.client_key_file);
  EXPECT_NE(key, *LoadKeys(config.admin_key_file));
  ASSERT_TRUE(SaveConfig(config, directory_ / "kaskade.toml").ok());
  EXPECT_EQ(key, *LoadKeys(config.client_key_file));
}

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const Config config = *LoadConfig(WriteFile("\xEF\xBB\xBF# Comment\r\ncluster_id = 'c'\r\nmonitors = ['a:1']\r\n"));
  EXPECT_EQ(config.cluster_id, "c");
  EXPECT_THAT(config.monitors, ElementsAre("a:1"));
  EXPECT_FALSE(config.injection);
  const auto keys = *LoadKeys(WriteFile("\xEF\xBB\xBF" + std::string(64, 'A') + "\r\n\r\n" + std::string(64, 'b')));
  EXPECT_THAT(keys, ElementsAre(testing::Each(0xAA), testing::Each(0xBB)));
}

TEST_F(ConfigTest, RemovesTrailingSlashesOfEtcdEndpoints) {
  const std::string etcd_table = "[etcd]\nendpoints = ['http://a:1/', 'https://b/prefix//']";
  EXPECT_THAT(LoadConfig(WriteFile(kMinimalConfig + etcd_table))->etcd.endpoints,
              ElementsAre("http://a:1", "https://b/prefix"));
}

TEST_F(ConfigTest, SavesAndLoadsFractionalBusyPollTime) {
  const Config config = *LoadConfig(WriteFile(std::string(kMinimalConfig) + "busy_poll_ms = 0.05"));
  ASSERT_TRUE(SaveConfig(config, directory_ / "kaskade.toml").ok());
  EXPECT_EQ(LoadConfig(directory_ / "kaskade.toml")->busy_poll_us, 50);
}

TEST_F(ConfigTest, ErrorsNameTheLineAndTheSetting) {
  std::string deep_key = "a";
  for (int count = 0; count < 200'000; ++count) deep_key += ".a";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"group_cuont = 1", "file:3: setting 'group_cuont' is unknown"},
      {"group_count = '1'", "file:3: setting 'group_count' must be an integer"},
      {"group_count = -1", "'group_count' must be an integer"},
      {"group_count = 4294967297", "'group_count' must be an integer"},
      {"client_key_file = 3", "'client_key_file' must be a non-empty string"},
      {"etcd = 1", "'etcd' must be a table"},
      {"[etcd]\nendpoint = []", "file:4: setting 'etcd.endpoint' is unknown"},
      {"[etcd]\nendpoints = 'http://a'", "'etcd.endpoints' must be an array"},
      {"[etcd]\nendpoints = ['a:1']", "'a:1' does not start with http://"},
      {"[etcd]\nendpoints = ['http://a', 'http://a']", "lists 'http://a' twice"},
      {"[etcd]\nendpoints = ['http://:2379']", "'http://:2379' does not start with http://HOST"},
      {"[etcd]\nendpoints = ['http://a:65536/']", "'http://a:65536/' does not start with http://HOST[:PORT]"},
      {"[etcd]\nendpoints = ['http://']", "'http://' does not start with http://HOST"},
      {"[injection]\nsync_delay_ms = nan", "'injection.sync_delay_ms' must be a number"},
      {"\"\\u001b[2J\" = 1", R"('\x1b[2J' is unknown)"},
      {deep_key + " = 1", "more than 4096 dots"},
      {"group_count = ", "file:3: invalid TOML"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(LoadConfig(WriteFile(kMinimalConfig + text)).status().message(), HasSubstr(expected));
  }
  EXPECT_THAT(LoadConfig(WriteFile("")).status().message(), HasSubstr("'cluster_id' is required"));
  EXPECT_THAT(LoadConfig(WriteFile("cluster_id = 'c'")).status().message(), HasSubstr("'monitors' must list"));
}

TEST_F(ConfigTest, RefusesUnreadableAndOversizedFiles) {
  EXPECT_THAT(LoadConfig(directory_ / "absent").status().message(), HasSubstr("absent: No such file"));
  EXPECT_THAT(LoadConfig(directory_).status().message(), HasSubstr("Is a directory"));
  EXPECT_THAT(LoadConfig(WriteFile(std::string(2 << 20, ' '))).status().message(), HasSubstr("is larger than"));
  EXPECT_THAT(LoadKeys(WriteFile(std::string(64, 'g'))).status().message(), HasSubstr("64 hexadecimal digits"));
  EXPECT_THAT(LoadKeys(WriteFile("\n")).status().message(), HasSubstr("has 0 keys"));
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(ParseAddress("[::1]:7")->host, "::1");
  EXPECT_EQ(ParseAddress("node-1.example:65535")->port, 65535);
  for (const char* address : {"", "host", "host:", ":1", "host:0", "host:65536", "host:1x", "::1:7", "http://a:1"}) {
    EXPECT_FALSE(ParseAddress(address).ok()) << address;
  }
}

}  // namespace
}  // namespace kaskade
