#include "cli/restore_command.h"

#include "base/status.h"
#include "cli/object_format.h"
#include "kaskade/blocking.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

Result<ObjectInfo> FindRetainedValue(Client& client, const ObjectInfo& current) {
  // A value that was retained before cluster version 3 has no mark.
  for (const std::string_view mark : {GetRetainedKeyMark(current.key), std::string_view()}) {
    const ListOptions options{.prefix = MakeRetainedKeyPrefix(current.key, current.version, mark),
                              .limit = 1,
                              .hash = GetKeyHash(current.key)};
    const auto page = WaitForCallback<Result<ListPage>>([&](auto done) { client.List(options, done); });
    KASKADE_RETURN_IF_ERROR(page.status());
    if (!page->objects.empty()) return page->objects.front();
  }
  return MakeError(StatusCode::kConditionFailed, "no value is retained for the current version, {}",
                   FormatVersion(current.version));
}

}  // namespace

Status ReadWholeObject(Client& client, const std::string& key, const std::function<Status(const Bytes&)>& consume) {
  const auto download =
      WaitForCallback<Result<std::shared_ptr<Download>>>([&](auto done) { client.StartDownload(key, {}, done); });
  while (download.ok()) {
    const auto data = WaitForCallback<Result<Bytes>>([&](auto done) { (*download)->Read(done); });
    if (!data.ok() || data->empty()) return data.status();
    if (consume) KASKADE_RETURN_IF_ERROR(consume(*data));
  }
  return download.status();
}

Result<ObjectInfo> RestorePreviousValue(Client& client, const std::string& key, bool is_dry_run) {
  auto current = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client.Head(key, done); });
  KASKADE_RETURN_IF_ERROR(current.status());
  current->key = key;
  Result<ObjectInfo> retained = FindRetainedValue(client, *current);
  KASKADE_RETURN_IF_ERROR(retained.status());
  const std::string retained_key = std::exchange(retained->key, key);
  // The primary retains a value until it has the payload itself, so another voter may already serve the key.
  const Status read_status = ReadWholeObject(client, key);
  if (read_status.ok()) {
    return MakeError(StatusCode::kConditionFailed, "the current version, {}, is readable",
                     FormatVersion(current->version));
  }
  if (read_status.code() != StatusCode::kCorrupted) {
    return read_status.AddContext("nothing is restored, since the current version is not known to be lost");
  }
  if (is_dry_run) return retained;

  const auto download = WaitForCallback<Result<std::shared_ptr<Download>>>(
      [&](auto done) { client.StartDownload(retained_key, {}, done); });
  KASKADE_RETURN_IF_ERROR(download.status());
  const std::shared_ptr<Upload> upload = client.StartUpload(key);
  while (true) {
    const auto data = WaitForCallback<Result<Bytes>>([&](auto done) { (*download)->Read(done); });
    KASKADE_RETURN_IF_ERROR(data.status());
    if (data->empty()) break;
    KASKADE_RETURN_IF_ERROR(WaitForCallback<Status>([&](auto done) { upload->Write(*data, done); }));
  }
  PutOptions options{(*download)->GetInfo().metadata, {Condition::Kind::kVersionEquals, current->version}};
  // The lost write has put the value's garbage key.
  const auto garbage_key = options.metadata.find(kGarbageKeyMetadataName);
  if (garbage_key != options.metadata.end() && IsRoutedKey(garbage_key->second))
    options.batch.side_records.push_back({garbage_key->second, /*is_delete=*/true});
  const auto version = WaitForCallback<Result<Version>>([&](auto done) { upload->Finish(options, done); });
  KASKADE_RETURN_IF_ERROR(version.status());
  retained->version = *version;
  return retained;
}

}  // namespace kaskade
