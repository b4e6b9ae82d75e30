#include "node/process/witness_file.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/file.h"
#include "store/files/injected_file_error.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// While `is_full`, no file is created or grows.
class FaultyFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override {
    if (is_full && !std::filesystem::exists(path)) return RefuseGrowth();
    return FileSystem::CreateFile(path);
  }
  Status Allocate(const File& file, uint64_t size) override {
    return is_full && size > file.GetSize() ? RefuseGrowth() : FileSystem::Allocate(file, size);
  }
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    uint64_t end = offset;
    for (const std::string_view part : parts) end += part.size();
    return is_full && end > file.GetSize() ? RefuseGrowth() : FileSystem::Write(file, offset, parts);
  }
  Status Sync(const File& file) override {
    return fails_syncs ? Status(StatusCode::kIoError, "injected sync error") : FileSystem::Sync(file);
  }

  std::atomic<bool> is_full = false;
  std::atomic<bool> fails_syncs = false;
  std::atomic<int> refusal_count = 0;

 private:
  Status RefuseGrowth() {
    ++refusal_count;
    return {StatusCode::kNoSpace, "injected full disk"};
  }
};

class WitnessFileTest : public StoreFixture {
 protected:
  WitnessFileOptions MakeOptions() {
    return {.directory = directory_,
            .cluster_id = "cluster",
            .node_id = node_id_,
            .file_system = file_system_,
            .handle_sync = [this](const Status& status) { has_failed_ = !status.ok(); }};
  }

  std::vector<std::string> ReopenFile() {
    file_.reset();
    file_ = *WitnessFile::Open(MakeOptions());
    return file_->TakeEntries();
  }

  static void WaitUntil(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!condition() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(100us);
    ASSERT_TRUE(condition());
  }

  void WaitForSync(Sequence sequence) {
    WaitUntil([&] { return file_->GetDurableSequence() >= sequence; });
  }

  std::filesystem::path GetPath(size_t index) const { return directory_ / ("witness-" + std::to_string(index)); }
  std::array<std::string, 2> ReadFiles() const {
    return {*ReadFile(GetPath(0), 1 << 30), *ReadFile(GetPath(1), 1 << 30)};
  }

  // Runs `mutate`, and then tries each state in which one byte that it wrote, or all bytes from that on, are old.
  void ExpectAtomicMutation(const std::function<Sequence()>& mutate, const std::vector<std::string>& old_entries) {
    const uint64_t file_id = file_->GetFileId();
    const std::array<std::string, 2> before = ReadFiles();
    WaitForSync(mutate());
    const std::array<std::string, 2> after = ReadFiles();
    const size_t index = before[0] == after[0] ? 1 : 0;
    ASSERT_EQ(before[1 - index], after[1 - index]);
    ASSERT_NE(before[index], after[index]);
    for (size_t offset = 0; offset < before[index].size(); ++offset) {
      if (before[index][offset] == after[index][offset]) continue;
      for (const size_t size : {size_t{1}, std::string::npos}) {
        ASSERT_TRUE(
            WriteFile(GetPath(index), std::string(after[index]).replace(offset, size, before[index], offset, size))
                .ok());
        ASSERT_EQ(ReopenFile(), old_entries) << "offset " << offset;
        ASSERT_EQ(file_->GetFileId(), file_id);
      }
    }
  }

  const std::filesystem::path directory_ = options_.directory;
  const std::shared_ptr<FaultyFileSystem> file_system_ = std::make_shared<FaultyFileSystem>();
  NodeId node_id_ = 1;
  std::atomic<bool> has_failed_ = false;
  std::unique_ptr<WitnessFile> file_;
};

TEST_F(WitnessFileTest, KeepsItsIdAndEntriesThroughReplacements) {
  EXPECT_THAT(ReopenFile(), IsEmpty());
  const uint64_t file_id = file_->GetFileId();
  for (const std::string snapshot : {"long first snapshot", "second", "third", "4"}) {
    file_->Append("dropped");
    file_->Replace({snapshot, ""});
    WaitForSync(file_->Append("a"));
    EXPECT_THAT(ReopenFile(), ElementsAre(snapshot, "", "a"));
    WaitForSync(file_->Append("b"));
    EXPECT_THAT(ReopenFile(), ElementsAre(snapshot, "", "a", "b"));
    EXPECT_EQ(file_->GetFileId(), file_id);
  }
}

TEST_F(WitnessFileTest, TornWritesLeaveThePreviousEntries) {
  ReopenFile();
  WaitForSync(file_->Append("a"));
  WaitForSync(file_->Replace({"b"}));
  ExpectAtomicMutation([&] { return file_->Append("torn entry"); }, {"b"});
  WaitForSync(file_->Append("c"));
  ExpectAtomicMutation([&] { return file_->Replace({"torn", "snapshot"}); }, {"b", "c"});
}

TEST_F(WitnessFileTest, GrowsAndThenCompactsOnAFullDisk) {
  ReopenFile();
  const std::string snapshot(3 << 20, 's');
  WaitForSync(file_->Replace({snapshot}));
  file_system_->is_full = true;
  for (int round = 0; round < 3; ++round) {
    WaitForSync(file_->Append(snapshot));
    WaitForSync(file_->Replace({snapshot, std::to_string(round)}));
  }
  EXPECT_TRUE(ReopenFile() == std::vector<std::string>({snapshot, "2"}));
}

TEST_F(WitnessFileTest, OpensOnAFullDiskAndWaitsForSpace) {
  file_system_->is_full = true;
  ReopenFile();
  const Sequence sequence = file_->Append("a");
  WaitUntil([&] { return file_system_->refusal_count >= 2; });
  EXPECT_EQ(file_->GetDurableSequence(), 0);
  file_system_->is_full = false;
  WaitForSync(sequence);
  EXPECT_THAT(ReopenFile(), ElementsAre("a"));
}

TEST_F(WitnessFileTest, NothingIsDurableAfterAFailedSync) {
  ReopenFile();
  const Sequence durable_sequence = file_->Append("a");
  WaitForSync(durable_sequence);
  file_system_->fails_syncs = true;
  file_->Append("b");
  WaitUntil([&] { return has_failed_.load(); });
  EXPECT_EQ(file_->GetDurableSequence(), durable_sequence);
}

TEST_F(WitnessFileTest, UnreadableFileGivesANewId) {
  ReopenFile();
  const uint64_t old_file_id = file_->GetFileId();
  WaitForSync(file_->Append("a"));
  WaitForSync(file_->Replace({"b"}));
  {
    const InjectedFileError error(FileAccess::kRead, GetPath(0), EIO);
    EXPECT_THAT(ReopenFile(), IsEmpty());
  }
  const uint64_t new_file_id = file_->GetFileId();
  EXPECT_NE(new_file_id, old_file_id);
  WaitForSync(file_->Append("c"));
  EXPECT_THAT(ReopenFile(), ElementsAre("c"));
  EXPECT_EQ(file_->GetFileId(), new_file_id);
}

TEST_F(WitnessFileTest, IgnoresTheFileOfAnotherNode) {
  ReopenFile();
  const uint64_t file_id = file_->GetFileId();
  WaitForSync(file_->Append("a"));
  node_id_ = 2;
  EXPECT_THAT(ReopenFile(), IsEmpty());
  EXPECT_NE(file_->GetFileId(), file_id);
}

TEST_F(WitnessFileTest, RefusesASecondProcess) {
  ReopenFile();
  EXPECT_THAT(WitnessFile::Open(MakeOptions()).status().message(), HasSubstr("in use by another process"));
}

}  // namespace
}  // namespace kaskade
