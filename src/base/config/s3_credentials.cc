#include "base/config/s3_credentials.h"

#include <fcntl.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <iterator>
#include <sstream>
#include <vector>

#include "base/file.h"
#include "base/file_descriptor.h"
#include "base/random.h"
#include "base/status.h"
#include "base/text.h"

namespace kaskade {

Result<S3Credentials> ParseS3Credentials(std::string_view text) {
  constexpr std::string_view kAccessKeyCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~";
  constexpr size_t kMinSecretSize = 16;
  std::string lines = boost::replace_all_copy(std::string(RemoveByteOrderMark(text)), "\r\n", "\n");
  boost::replace_all(lines, "\r", "\n");  // Or a comment would hide the keys after it.
  text = lines;
  S3Credentials credentials;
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
    if (words[0].find_first_not_of(kAccessKeyCharacters) != std::string::npos) {
      return refuse("an access key may have only letters, digits and -._~");
    }
    // A quote or a separator that was meant as syntax would silently become part of the secret.
    if (!boost::all(words[1], boost::is_from_range('!', '~')) || words[1].find_first_of("\"'`") != std::string::npos ||
        words[1].ends_with(',') || words[1].ends_with(';')) {
      return refuse("write the secret key in printable ASCII, without quotes and without a final ',' or ';'");
    }
    if (words[1].size() < kMinSecretSize)
      return refuse(fmt::format("a secret key needs {} characters", kMinSecretSize));
    if (!credentials.emplace(words[0], S3Credential{words[1], words[2] == "read-only", line_number}).second) {
      return refuse("an earlier line has the same access key");
    }
  }
  if (credentials.empty()) return MakeError(StatusCode::kInvalidArgument, "no S3 key; `kaskade gateway-key` adds one");
  return credentials;
}

Result<S3Credentials> LoadS3Credentials(const std::filesystem::path& path) {
  const Result<std::string> text = ReadFile(path, size_t{1} << 20);
  if (!text.ok()) return text.status().AddContext("no S3 keys (`kaskade gateway-key` creates them)");
  Result<S3Credentials> credentials = ParseS3Credentials(*text);
  if (!credentials.ok()) return credentials.status().AddContext(path.string());
  return credentials;
}

Result<std::pair<std::string, std::string>> AddS3Credential(const std::filesystem::path& path, bool read_only) {
  const std::pair key(GenerateRandomHex(10), GenerateRandomHex(20));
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

}  // namespace kaskade
