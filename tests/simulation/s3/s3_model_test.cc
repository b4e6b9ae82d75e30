// Gives the checks small histories, each of which breaks one promise or comes close to it.

#include "simulation/s3/s3_model.h"

#include <gtest/gtest.h>

#include "simulation/event_queue.h"
#include "simulation/s3/upload_checks.h"

namespace kaskade::simulation::s3 {
namespace {

using enum Action;

constexpr Duration kLifetime = 1000s;

// Starts with a bucket that has the object "old" and an upload for the same key with the part "part".
class S3ModelTest : public testing::Test {
 protected:
  S3ModelTest() {
    history_.contents[completion_etag_] = "part";
    Add({1, 2}, {kCreateBucket});
    Add({3, 4}, MakeWrite(kPutObject, "old"));
    Add({5, 6}, {kCreateUpload}, {.upload_id = "id"});
    history_.uploads.push_back(&history_.operations.back());
    Add({7, 8}, MakeWrite(kUploadPart, "part"), MakeResponse("part"));
  }

  // A position is also the time in seconds.
  void Add(Interval interval, const Request& request, const Response& response = {}) {
    history_.operations.push_back({history_.operations.size(), request, response, interval,
                                   TimePoint(interval.start * 1s), TimePoint(interval.end * 1s)});
  }

  Request MakeWrite(Action action, const std::string& data) {
    history_.contents[ComputeEtag(data)] = data;
    if (action == kPutObject) return {.action = action, .etag = ComputeEtag(data)};
    return {.action = action, .upload_id = "id", .part_number = 1, .etag = ComputeEtag(data)};
  }

  static Response MakeResponse(std::string_view data) { return {.etag = ComputeEtag(data)}; }

  // Returns the kind of failure, or "OK".
  std::string CheckHistory() const {
    try {
      CheckLinearizability(history_, kLifetime);
      CheckUploads(history_);
      return "OK";
    } catch (const Failure& failure) {
      const std::string text = failure.what();
      return text.substr(0, text.find(':'));
    }
  }

  History history_;
  const std::map<uint32_t, std::string> parts_ = {{1, ComputeEtag("part")}};
  const std::string completion_etag_ = ComputeEtag(parts_);
  const Request completion_{
      .action = kCompleteUpload, .upload_id = "id", .part_etags = parts_, .etag = completion_etag_};
  const Request abort_{.action = kAbortUpload, .upload_id = "id"};
  const Request list_parts_{.action = kListParts, .upload_id = "id"};
};

TEST_F(S3ModelTest, WriteOfUnknownOutcomeAppliesAtAnyLaterTimeButOnlyOnce) {
  Add({10, 11}, MakeWrite(kPutObject, "new"), {"InternalError"});
  Add({12, 13}, {kGetObject}, MakeResponse("old"));
  Add({14, 15}, {kGetObject}, MakeResponse("new"));
  Add({16, 17}, {kDeleteObject});
  EXPECT_EQ(CheckHistory(), "OK");
  Add({18, 19}, {kGetObject}, MakeResponse("new"));
  EXPECT_EQ(CheckHistory(), "impossible success of GetObject");
}

TEST_F(S3ModelTest, RefusedWriteNeverApplies) {
  Add({10, 11}, MakeWrite(kPutObject, "new"), {"ServiceUnavailable"});
  Add({12, 13}, {kListObjects}, {.entries = {{GetKeyName(0), ComputeEtag("new")}}});
  EXPECT_EQ(CheckHistory(), "impossible success of ListObjects");
}

TEST_F(S3ModelTest, CopyToAnotherKeyHasTwoStepsAndCopyToItselfHasOne) {
  Add({10, 20}, {.action = kCopyObject, .object = 1}, MakeResponse("old"));
  Add({11, 21}, {.action = kCopyObject}, MakeResponse("old"));
  Add({12, 13}, MakeWrite(kPutObject, "new"));
  Add({14, 15}, {kGetObject, 1}, {"NoSuchKey"});
  Add({22, 23}, {kGetObject, 1}, MakeResponse("old"));
  EXPECT_EQ(CheckHistory(), "OK");
  Add({24, 25}, {kGetObject}, MakeResponse("old"));
  EXPECT_EQ(CheckHistory(), "impossible success of GetObject");
}

TEST_F(S3ModelTest, CompletionAndAbortDoNotBothSucceed) {
  Add({10, 20}, completion_);
  Add({11, 21}, abort_, {"NoSuchUpload"});
  EXPECT_EQ(CheckHistory(), "OK");
  history_.operations.back().response = {};
  EXPECT_EQ(CheckHistory(), "impossible success of AbortUpload");
}

TEST_F(S3ModelTest, RepeatedCompletionWritesNothing) {
  Add({10, 11}, completion_);
  Add({12, 13}, MakeWrite(kPutObject, "new"));
  Add({14, 15}, completion_);
  Add({16, 17}, {kGetObject}, MakeResponse("new"));
  EXPECT_EQ(CheckHistory(), "OK");
  history_.operations.back().response.etag = completion_etag_;
  EXPECT_EQ(CheckHistory(), "impossible success of GetObject");
}

TEST_F(S3ModelTest, UploadExpiresOnlyAfterItsLifetimeAndStaysExpired) {
  Add({2000, 2001}, list_parts_, {"NoSuchUpload"});
  EXPECT_EQ(CheckHistory(), "OK");
  Add({2002, 2003}, list_parts_, {.entries = {{"1", ComputeEtag("part")}}});
  EXPECT_EQ(CheckHistory(), "ended upload is open");
  Add({900, 901}, {kListUploads});
  EXPECT_EQ(CheckHistory(), "impossible success of ListUploads");
}

TEST_F(S3ModelTest, CompletionUsesThePartsOfItsOwnTime) {
  Add({10, 11}, completion_, {"InvalidPart"});
  EXPECT_EQ(CheckHistory(), "lost part");
  Add({9, 12}, MakeWrite(kUploadPart, "other"), MakeResponse("other"));
  EXPECT_EQ(CheckHistory(), "OK");
  Add({13, 14}, completion_);
  EXPECT_EQ(CheckHistory(), "completion with a wrong part");
}

TEST_F(S3ModelTest, BucketDeletionAndConcurrentPutDoNotBothSucceed) {
  Add({10, 11}, {kDeleteObject});
  Add({12, 20}, {kDeleteBucket});
  Add({13, 21}, MakeWrite(kPutObject, "new"), {"NoSuchBucket"});
  EXPECT_EQ(CheckHistory(), "OK");
  history_.operations.back().response = {};
  EXPECT_EQ(CheckHistory(), "impossible success of PutObject");
}

}  // namespace
}  // namespace kaskade::simulation::s3
