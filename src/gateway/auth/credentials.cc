#include "gateway/auth/credentials.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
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
#include "gateway/s3_request.h"
#include "gateway/text.h"

namespace kaskade::gateway {

constexpr size_t kMaxKeyFileSize = size_t{16} << 20;

bool S3Credential::CoversPrefix(std::string_view bucket, std::string_view prefix) const {
  return IsUnlimited() || std::ranges::any_of(scopes, [&](const KeyScope& scope) {
           return scope.bucket == bucket && prefix.starts_with(scope.prefix);
         });
}

bool S3Credential::OverlapsBucket(std::string_view bucket) const {
  return IsUnlimited() || std::ranges::find(scopes, bucket, &KeyScope::bucket) != scopes.end();
}

Result<KeyScope> ParseKeyScope(std::string_view text) {
  const std::string_view bucket = TakeToken(text, '/');
  if (!IsValidBucketName(bucket)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "expected BUCKET or BUCKET/PREFIX, where BUCKET is a DNS name of 3 to 63 lowercase characters");
  }
  if (text.size() > kMaxS3KeySize || !IsValidUtf8(text) || text.ends_with('*')) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a prefix is at most {} bytes of UTF-8, and has no final '*': it matches every key that it starts",
                     kMaxS3KeySize);
  }
  return KeyScope{std::string(bucket), std::string(text)};
}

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
    if (words.size() < 3 || (words[2] != "read-write" && words[2] != "read-only")) {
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
    S3Credential credential{words[1], words[2] == "read-only", line_number};
    for (size_t index = 3; index < words.size(); ++index) {
      const std::optional<std::string> decoded = DecodeUri(words[index], UriComponent::kPath);
      if (!decoded) return refuse(fmt::format("field {}: write '%' as %25", index + 1));
      Result<KeyScope> scope = ParseKeyScope(*decoded);
      if (!scope.ok()) return refuse(fmt::format("field {}: {}", index + 1, scope.status().message()));
      credential.scopes.push_back(*std::move(scope));
    }
    if (!credentials.emplace(words[0], std::move(credential)).second) {
      return refuse("an earlier line has the same access key");
    }
  }
  return credentials;
}

Result<S3Credentials> LoadS3Credentials(const std::filesystem::path& path) {
  const Result<std::string> text = ReadFile(path, kMaxKeyFileSize);
  if (!text.ok()) return text.status().AddContext("cannot load the S3 keys (`kaskade gateway-key` creates them)");
  Result<S3Credentials> credentials = ParseS3Credentials(*text);
  if (!credentials.ok()) return credentials.status().AddContext(path.string());
  return credentials;
}

Result<std::pair<std::string, std::string>> AddS3Credential(const std::filesystem::path& path, bool read_only,
                                                            const std::vector<KeyScope>& scopes) {
  const std::pair key(GenerateRandomHex(10), GenerateRandomHex(20));
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeErrnoError("cannot open {}", path.string());
  if (::flock(file.get(), LOCK_EX) != 0) return MakeErrnoError("cannot lock {}", path.string());
  // No gateway would load a key from a file that it refuses.
  KASKADE_RETURN_IF_ERROR(LoadS3Credentials(path).status());
  char last_byte = '\n';
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size > 0 && ::pread(file.get(), &last_byte, 1, size - 1) != 1)
    return MakeErrnoError("cannot read {}", path.string());
  std::string line = fmt::format("{}{} {} {}", last_byte == '\n' ? "" : "\n", key.first, key.second,
                                 read_only ? "read-only" : "read-write");
  for (const auto& [bucket, prefix] : scopes) {
    line += fmt::format(" {}{}{}", bucket, prefix.empty() ? "" : "/", EncodeUri(prefix, UriComponent::kPath));
  }
  line += '\n';
  if (size + line.size() > kMaxKeyFileSize) {
    return MakeError(StatusCode::kInvalidArgument, "another key would make {} larger than {} bytes; delete unused ones",
                     path.string(), kMaxKeyFileSize);
  }
  if (::write(file.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(file.get()) != 0) {
    return MakeErrnoError("cannot write {}", path.string());
  }
  return key;
}

}  // namespace kaskade::gateway
