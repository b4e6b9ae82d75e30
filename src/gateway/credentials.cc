#include "gateway/credentials.h"

#include <fcntl.h>

#include <iterator>
#include <sstream>

#include "base/file.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "gateway/digest.h"
#include "gateway/text.h"

namespace kaskade::gateway {

Result<Credentials> ParseCredentials(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr size_t kMinSecretSize = 16;
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  Credentials credentials;
  for (int line_number = 1; !text.empty(); ++line_number) {
    std::istringstream line{std::string(TakeToken(text, '\n'))};
    const std::vector<std::string> words(std::istream_iterator<std::string>(line), {});
    if (words.empty() || words[0].starts_with('#')) continue;
    const auto refuse = [&](std::string_view cause) {
      return MakeError(StatusCode::kInvalidArgument, "line {}: {}", line_number, cause);
    };
    if (words.size() != 3 || (words[2] != "read-write" && words[2] != "read-only")) {
      return refuse("expected an access key, a secret key, and read-write or read-only");
    }
    if (EncodeUri(words[0], UriComponent::kQuery) != words[0]) {
      return refuse("an access key may have only letters, digits and -._~");
    }
    if (words[1].size() < kMinSecretSize)
      return refuse(fmt::format("a secret key needs {} characters", kMinSecretSize));
    if (!credentials.emplace(words[0], Credential{words[1], words[2] == "read-only"}).second) {
      return refuse("an earlier line has the same access key");
    }
  }
  if (credentials.empty()) return MakeError(StatusCode::kInvalidArgument, "no S3 key; `kaskade gateway-key` adds one");
  return credentials;
}

Result<Credentials> LoadCredentials(const std::filesystem::path& path) {
  const Result<std::string> text = ReadFile(path, size_t{1} << 20);
  if (!text.ok()) return text.status().AddContext("no S3 keys (`kaskade gateway-key` creates them)");
  Result<Credentials> credentials = ParseCredentials(*text);
  if (!credentials.ok()) return credentials.status().AddContext(path.string());
  return credentials;
}

Result<std::pair<std::string, std::string>> AddCredential(const std::filesystem::path& path, bool read_only) {
  const std::pair key(EncodeHex(GenerateRandomBytes(10)), EncodeHex(GenerateRandomBytes(20)));
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeErrnoError("cannot open {}", path.string());
  char last_byte = '\n';
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size > 0 && ::pread(file.get(), &last_byte, 1, size - 1) != 1)
    return MakeErrnoError("cannot read {}", path.string());
  const std::string line = fmt::format("{}{} {} {}\n", last_byte == '\n' ? "" : "\n", key.first, key.second,
                                       read_only ? "read-only" : "read-write");
  if (::write(file.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(file.get()) != 0) {
    return MakeErrnoError("cannot write {}", path.string());
  }
  return key;
}

}  // namespace kaskade::gateway
