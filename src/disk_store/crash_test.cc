// Cuts the power at every write, sync, rename and removal, and checks what each resulting directory recovers.

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "disk_store/fault_injection.h"
#include "disk_store/random_workload.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

struct CrashImage {
  fs::path directory;
  std::string boundary;
  size_t durable_step = 0;
};

// Before each change, saves a copy of the data directory in which whatever is not synced is damaged or undone.
class CrashingFileSystem : public FileSystem {
 public:
  CrashingFileSystem(fs::path directory, uint64_t seed) : directory_(std::move(directory)), random_(seed) {}

  Result<std::shared_ptr<File>> CreateFile(const fs::path& path) override {
    const std::lock_guard lock(mutex_);
    if (!fs::exists(path)) unsynced_names_.insert(path);
    return FileSystem::CreateFile(path);
  }

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    const auto lock = SaveImage("write", file.path());
    unsynced_offsets_.try_emplace(file.path(), offset);
    SaveSyncedContent(file);
    return FileSystem::Write(file, offset, parts);
  }

  Status Resize(const File& file, uint64_t size) override {
    const auto lock = SaveImage("resize", file.path());
    if (size < file.GetSize()) unsynced_truncations_[GetCurrentPath(file)] = file.GetSize();
    SaveSyncedContent(file);
    return FileSystem::Resize(file, size);
  }

  Status Sync(const File& file) override {
    const auto lock = SaveImage("sync", file.path());
    const fs::path path = GetCurrentPath(file);
    unsynced_truncations_.erase(path);
    unsynced_offsets_.erase(path);
    synced_contents_.erase(path);
    return {};
  }

  Status SyncDirectory(const fs::path& path) override {
    const auto lock = SaveImage("sync", path);
    std::erase_if(unsynced_names_, [&](const fs::path& file) { return file.parent_path() == path; });
    std::erase_if(unsynced_removals_, [&](const auto& item) { return item.first.parent_path() == path; });
    return {};
  }

  Status Rename(const fs::path& from, const fs::path& to) override {
    const auto lock = SaveImage("rename", from);
    EXPECT_FALSE(unsynced_offsets_.contains(from)) << from;
    unsynced_names_.insert(to);
    if (IsSegment(from)) {
      ++reuse_count;
      KeepUnsyncedRemoval(from);
      if (auto truncation = unsynced_truncations_.extract(from)) unsynced_truncations_[to] = truncation.mapped();
      if (auto content = synced_contents_.extract(from)) synced_contents_[to] = content.mapped();
    }
    return FileSystem::Rename(from, to);
  }

  Status Remove(const fs::path& path) override {
    const auto lock = SaveImage("remove", path);
    unsynced_offsets_.erase(path);
    synced_contents_.erase(path);
    KeepUnsyncedRemoval(path);
    return FileSystem::Remove(path);
  }

  std::vector<CrashImage> TakeImages() { return std::move(images_); }

  std::atomic<size_t> durable_step = 0;
  std::atomic<size_t> reuse_count = 0;  // Of segment files.

 private:
  bool IsSegment(const fs::path& path) const { return path.parent_path() == Layout{directory_}.segments(); }

  // A segment may have been renamed since it was opened.
  static fs::path GetCurrentPath(const File& file) {
    const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", file.descriptor()));
    return fs::exists(path) ? path : file.path();
  }

  void SaveSyncedContent(const File& file) {
    if (!IsSegment(file.path())) return;
    const auto [content, is_new] = synced_contents_.try_emplace(GetCurrentPath(file), file.GetSize(), '\0');
    EXPECT_TRUE(!is_new || file.Read(0, content->second).ok());
  }

  void KeepUnsyncedRemoval(const fs::path& path) {
    if (!fs::is_regular_file(path) || unsynced_names_.contains(path)) return;
    unsynced_removals_[path] = directory_.parent_path() / fmt::format("removed-{}", images_.size());
    fs::create_hard_link(path, unsynced_removals_[path]);
  }

  // Gives none, a third, two thirds or all of the sectors of `copy` their `synced_content` again.
  void RestoreSectors(const fs::path& copy, std::string_view synced_content) {
    constexpr size_t kSectorSize = 512;
    const std::shared_ptr<File> file = *File::Open(copy);
    synced_content = synced_content.substr(0, file->GetSize());
    const uint64_t third_count = random_() % 4;
    for (size_t offset = 0; offset < synced_content.size(); offset += kSectorSize) {
      if (random_() % 3 >= third_count) continue;
      EXPECT_TRUE(FileSystem().WriteBytes(*file, offset, synced_content.substr(offset, kSectorSize)).ok());
    }
  }

  std::unique_lock<std::mutex> SaveImage(std::string_view action, const fs::path& path) {
    std::unique_lock lock(mutex_);
    const fs::path image = directory_.parent_path() / fmt::format("image-{}", images_.size());
    images_.push_back({image, fmt::format("{} {}", action, path.string()), durable_step});
    fs::copy(directory_, image, fs::copy_options::recursive);
    const auto map_path = [&](const fs::path& original) { return image / original.lexically_relative(directory_); };
    for (const auto& [file, offset] : unsynced_offsets_) {
      const fs::path copy = map_path(file);
      if (!fs::exists(copy) || random_() % 4 == 0) continue;
      if (file == Layout{directory_}.identity()) {
        FlipBit(copy, offset + random_() % 4096);
      } else {
        EXPECT_TRUE(DamageUnsyncedBytes(copy, offset, random_).ok());
      }
    }
    for (const auto& [file, old_size] : unsynced_truncations_) {
      if (fs::exists(map_path(file)) && random_() % 2 == 0) fs::resize_file(map_path(file), old_size);
    }
    for (const auto& [file, content] : synced_contents_) {
      if (fs::exists(map_path(file))) RestoreSectors(map_path(file), content);
    }
    for (const fs::path& file : unsynced_names_) {
      if (random_() % 2 == 0) fs::remove(map_path(file));
    }
    for (const auto& [file, saved] : unsynced_removals_) {
      std::error_code error;
      if (random_() % 2 == 0) fs::copy_file(saved, map_path(file), error);
    }
    return lock;
  }

  const fs::path directory_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::map<fs::path, uint64_t> unsynced_offsets_;
  std::map<fs::path, uint64_t> unsynced_truncations_;  // To the previous size.
  std::map<fs::path, std::string> synced_contents_;    // Of the segments with unsynced changes.
  std::set<fs::path> unsynced_names_;
  std::map<fs::path, fs::path> unsynced_removals_;  // To a link that keeps the content.
  std::vector<CrashImage> images_;
};

class CrashTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(CrashTest, RecoversPrefixWithAllSyncedMutations) {
  const uint64_t seed = GetParam() + 1000 * GTEST_FLAG_GET(random_seed);
  SCOPED_TRACE(seed);
  const auto file_system = std::make_shared<CrashingFileSystem>(options_.directory, seed);
  options_.file_system = file_system;
  options_.segment_bytes = 4 << 10;
  if (GetParam() % 2 == 1) options_.prewrite_bytes = 3 << 10;
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  RandomWorkload workload(store_, seed);
  std::vector<std::string> states = {workload.DescribeModel()};
  for (size_t step = 1; step <= 700 || file_system->reuse_count < 5; ++step) {
    ASSERT_LT(step, 5000) << "the journal does not reuse segments";
    workload.Mutate();
    states.push_back(workload.DescribeModel());
    if (workload.Draw(3) == 0) store_.Poll();
    if (workload.Draw(20) == 0) store_.SkipTime(3s);
    if (workload.Draw(20) == 0) {
      store_.Sync();
      file_system->durable_step = step;
    }
    if (step == 300) options_.compresses_index = true;
    if (step % 300 == 0) Reopen();
  }
  store_.Close();

  options_.file_system = nullptr;
  for (const CrashImage& image : file_system->TakeImages()) {
    SCOPED_TRACE(image.directory.filename().string() + " before " + image.boundary);
    options_.directory = image.directory;
    const bool was_created = fs::exists(GetLayout().segments());
    Reopen();
    ASSERT_TRUE(!was_created || store_->GetIdentity().store_id == store_id);
    const std::string state = DescribeStore(*store_);
    const auto allowed_states = std::span(states).subspan(image.durable_step);
    ASSERT_TRUE(std::ranges::find(allowed_states, state) != allowed_states.end()) << state;
    ASSERT_EQ(VerifyPayloads(store_), 0);
    store_.Close();
    fs::remove_all(image.directory);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, testing::Values(0, 1));

class PowerLossTest : public StoreFixture {};

TEST_F(PowerLossTest, DropsOnlyUnsyncedWrites) {
  options_.checkpoint_records = 1000;
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  for (LogIndex index = 1; index <= 40; ++index) {
    store_->AppendEntry(0, MakePut(index, "key", MakePayload(index, 1000)));
    if (index == 20) store_.Sync();
  }
  const fs::path live_directory = options_.directory;
  ASSERT_TRUE(store_.WaitUntil([&] { return CountFileBytes(GetLayout().segments()) > 41'000; }));
  fs::copy(live_directory, root_ / "paused", fs::copy_options::recursive);

  std::set<size_t> tail_sizes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    options_.directory = root_ / std::to_string(seed);
    fs::copy(root_ / "paused", options_.directory, fs::copy_options::recursive);
    ASSERT_TRUE(SimulatePowerLoss(options_.directory, seed).ok());
    Reopen();
    EXPECT_EQ(store_->GetIdentity().store_id, store_id);
    tail_sizes.insert(store_->TakeRecoveredGroups().at(0).tail.size());
  }
  EXPECT_EQ(*tail_sizes.begin(), 20);
  EXPECT_LT(*tail_sizes.rbegin(), 40);
}

}  // namespace
}  // namespace kaskade
