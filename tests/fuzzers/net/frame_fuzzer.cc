// Feeds arbitrary bytes to each parser that reads from the network.

#include <unistd.h>

#include <filesystem>

#include "base/check.h"
#include "net/authenticator.h"
#include "net/frame.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr size_t kMaxBodySize = size_t{1} << 16;

// Returns the bodies of the frames before the first error, reading `stream` in pieces of `piece_size` bytes.
std::vector<std::string> ReadBodies(std::string_view stream, size_t piece_size) {
  std::vector<std::string> bodies;
  static const auto pool = std::make_shared<AttachmentPool>();
  FrameReader reader;
  for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
    for (std::string_view piece = stream.substr(offset, piece_size); !piece.empty();) {
      const Result<std::optional<Frame>> frame = reader.ReadFrame(piece, 4 * kMaxBodySize, *pool);
      if (!frame.ok()) return bodies;
      if (frame->has_value()) bodies.emplace_back((*frame)->body);
    }
  }
  return bodies;
}

void CheckFraming(std::string_view input) {
  const std::string stream = std::string(MakeFrame(input).view()).append(input);
  const std::vector<std::string> bodies = ReadBodies(stream, stream.size());
  KASKADE_CHECK(!bodies.empty() && bodies[0] == input);
  KASKADE_CHECK(ReadBodies(stream, 1 + (static_cast<uint8_t>(input.back()) % 32)) == bodies);
}

void CheckMessage(std::string_view input) {
  const Bytes owner = Bytes::Copy(input);
  Message permitted;
  std::ignore = DecodePermittedMessage(permitted, owner.view(), &owner, Role::kClient, Role::kNode);
  std::ignore = DecodeMessage(owner.view(), &owner, /*attachment=*/&owner);
  const std::optional<Message> message = DecodeMessage(owner.view(), &owner);
  if (!message) return;
  const Bytes frame = MakeMessageFrame(*message);
  const std::optional<Message> copy = DecodeMessage(frame.view().substr(kFrameHeaderSize));
  KASKADE_CHECK(copy && MakeMessageFrame(*copy) == frame);
}

Authenticator CreateAuthenticator() {
  const auto directory = std::filesystem::temp_directory_path() / ("frame_fuzzer." + std::to_string(::getpid()));
  std::filesystem::create_directory(directory);
  const Config config{.cluster_id = "c", .cluster_key_file = directory / "key"};
  KASKADE_CHECK(SaveConfig(config, directory / "config").ok());
  Authenticator authenticator = *Authenticator::Create(config, MakeNodePeer(0));
  std::filesystem::remove_all(directory);
  return authenticator;
}

// The key is random, so no input may authenticate.
void CheckAuthentication(std::string_view input) {
  static Authenticator authenticator = CreateAuthenticator();
  Handshake handshake;
  KASKADE_CHECK(!authenticator.VerifyHello(input, handshake).ok());
  authenticator.MakeHello(handshake);
  KASKADE_CHECK(!authenticator.VerifyChallenge(input, handshake).ok());
  KASKADE_CHECK(!authenticator.VerifyProof(input, handshake).ok());
  KASKADE_CHECK(!authenticator.OpenDatagram(input).ok());
}

}  // namespace
}  // namespace kaskade

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || size > kaskade::kMaxBodySize) return 0;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  kaskade::CheckFraming(input);
  kaskade::CheckMessage(input);
  kaskade::CheckAuthentication(input);
  return 0;
}
