// Authentication, roles and malformed input.

#include "support/net/transport_fixture.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

TEST_F(TransportTest, RefusesWrongKeyOtherClusterAndWrongIdentity) {
  const auto node = Start(kNode0);
  const auto get_error = [&](PeerId target) {
    const auto client = Start(kClient);
    client->transport->SetAddress(target, GetTestAddress(0));
    client->transport->Send(target, MapRequest{});
    return WaitForDisconnect(*client);
  };
  EXPECT_THAT(get_error(kNode1).message(), HasSubstr("belongs to node 0, not to node 1"));
  config_ = MakeConfig("other");
  EXPECT_EQ(get_error(kNode0).code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(get_error(kNode0).message(), HasSubstr("different client keys"));
  config_.cluster_id = "other";
  EXPECT_THAT(get_error(kNode0).message(), HasSubstr("another cluster"));
  EXPECT_TRUE(node->messages.empty());
}

TEST_F(TransportTest, ClientKeyDoesNotAuthenticateNodeOrAdmin) {
  const auto node = Start(kNode0);
  config_.cluster_key_file = config_.admin_key_file = config_.client_key_file;
  for (const PeerId self : {kNode1, PeerId{Role::kAdmin, 0}}) {
    const auto sender = Start(self);
    sender->transport->SendDatagram(kNode0, Heartbeat{});
    sender->transport->Send(kNode0, MapRequest{});
    EXPECT_EQ(WaitForDisconnect(*sender).code(), StatusCode::kPermissionDenied);
  }
  EXPECT_TRUE(node->messages.empty());
  EXPECT_TRUE(node->datagrams.empty());
}

TEST_F(TransportTest, GatewayNeedsItsKeyFromClusterVersion3) {
  const auto node = Start(kNode0);
  const auto gateway = Start(kAnyGateway);
  config_.gateway_key_file = config_.client_key_file;
  const auto impostor = Start(kAnyGateway);
  Deliver(*gateway, kNode0, *node);
  Deliver(*impostor, kNode0, *node);
  EXPECT_EQ(node->transport->ListOutdatedClients().size(), 1);

  node->transport->SetClusterVersion(ClusterVersion::kUpgradedClients);
  EXPECT_FALSE(WaitForDisconnect(*impostor).ok());
  impostor->transport->Send(kNode0, MapRequest{});
  EXPECT_THAT(WaitForDisconnect(*impostor).message(), HasSubstr("the gateway has no gateway key"));
  Deliver(*gateway, kNode0, *node);
  EXPECT_TRUE(gateway->disconnects.empty());
  EXPECT_TRUE(IsGateway(gateway->transport->GetSelf()));
}

TEST_F(TransportTest, RemovedKeyEndsItsConnections) {
  const auto node = Start(kNode0);
  const auto admin = Start({Role::kAdmin, 0});
  std::filesystem::copy_file(config_.client_key_file, directory_ / "old.key");
  const auto client = Start(kClient);
  const std::filesystem::path key_file = std::exchange(config_.client_key_file, directory_ / "old.key");
  const auto revoked_client = Start(kClient);
  for (Endpoint* sender : {admin.get(), client.get(), revoked_client.get()}) Deliver(*sender, kNode0, *node);

  std::filesystem::remove(key_file);
  ASSERT_TRUE(GenerateKeyFile(key_file).ok());
  node->transport->ReloadKeys();
  for (Endpoint* sender : {client.get(), revoked_client.get()}) {
    EXPECT_FALSE(WaitForDisconnect(*sender).ok());
    sender->transport->Send(kNode0, MapRequest{});
    EXPECT_EQ(WaitForDisconnect(*sender).code(),
              sender == client.get() ? StatusCode::kUnavailable : StatusCode::kPermissionDenied);
  }
  Deliver(*client, kNode0, *node);
  EXPECT_TRUE(admin->disconnects.empty());
}

TEST_F(TransportTest, RoleLimitsMessageTypes) {
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  for (const Message& message : {Message(Append{}), Message(InspectRequest{}), Message(MapUpdate{})}) {
    client->transport->Send(kNode0, message);
    EXPECT_THAT(WaitForDisconnect(*node).message(), HasSubstr("role client may not send"));
    EXPECT_FALSE(WaitForDisconnect(*client).ok());
  }
  EXPECT_TRUE(node->messages.empty());
  const auto admin = Start({Role::kAdmin, 0});
  Deliver(*admin, kNode0, *node, InspectRequest{});
  Deliver(*admin, kNode0, *node, ReadRequest{});
}

TEST_F(TransportTest, NamesMalformedTruncatedAndOversizedFrames) {
  const auto node = Start(kNode0);
  std::string damaged = MakeMessageFrame(MapRequest{});
  damaged.back() ^= 1;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {damaged, "CRC32C"},
      {MakeMessageFrame(ReadRequest{}).substr(0, 10), "truncated frame"},
      {std::string(8, '\xff'), "frame size 134217727"},
      {std::string("\x01\x00\x00\x08", 4) + std::string(8, '\0'), "fails its check"},
      {std::string(8, '\0'), "frame size 0"},
      {MakeAttachmentHeader(kMaxChunkSize + 1), "attachment size 1048577"},
      {MakeAttachmentHeader(0), "attachment size 0"},
      {MakeAttachmentHeader(100'000) + "bytes", "truncated frame"},
      {MakeAttachmentHeader(65'536) + std::string(65'536, 'x'), "malformed kaskade::MapRequest"},
      {MakeFrame("\x7f"), "unknown message type 127"},
      {MakeFrame(std::string(2, '\0')), "malformed kaskade::ReadRequest"}};
  for (const auto& [bytes, expected] : cases) {
    WriteRaw(AuthenticateRaw(), bytes);
    EXPECT_THAT(WaitForDisconnect(*node).message(), HasSubstr(expected));
  }
  EXPECT_TRUE(node->messages.empty());
}

TEST_F(TransportTest, ClosesUnauthenticatedConnections) {
  const auto node = Start(kNode0);
  const FileDescriptor silent = ConnectRaw();
  const FileDescriptor oversized = ConnectRaw();
  WriteRaw(oversized, MakeFrame(std::string(kMaxHandshakeFrameSize + 1, 'x')));
  EXPECT_EQ(ReadRaw(oversized), "");
  const FileDescriptor foreign = ConnectRaw();
  WriteRaw(foreign, MakeMessageFrame(MapRequest{}));
  EXPECT_THAT(ReadRaw(foreign), HasSubstr("not a Kaskade handshake"));
  EXPECT_EQ(ReadRaw(silent), "");
  EXPECT_TRUE(node->messages.empty());
  EXPECT_TRUE(node->disconnects.empty());
}

TEST_F(TransportTest, RefusesRepeatedHandshake) {
  const auto node = Start(kNode0);
  std::vector<std::string> recorded;
  const FileDescriptor original = AuthenticateRaw(&recorded);
  const FileDescriptor repeated = ConnectRaw();
  WriteRaw(repeated, recorded[0]);
  EXPECT_NE(ReadRaw(repeated), "");
  WriteRaw(repeated, recorded[1] + MakeMessageFrame(MapRequest{}));
  EXPECT_EQ(ReadRaw(repeated), "");
  EXPECT_TRUE(node->messages.empty());
}

}  // namespace
}  // namespace kaskade
