#include "base/status.h"

namespace kaskade {

const char* DescribeStatusCode(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return "success";
    case StatusCode::kNotFound:
      return "not found";
    case StatusCode::kConditionFailed:
      return "condition failed; not applied";
    case StatusCode::kInvalidArgument:
      return "invalid argument; not applied";
    case StatusCode::kUnavailable:
      return "cluster unavailable until the deadline; not applied";
    case StatusCode::kOutcomeUnknown:
      return "outcome unknown; the write may have been applied";
    case StatusCode::kNoSpace:
      return "no space left in the cluster; not applied";
    case StatusCode::kPermissionDenied:
      return "authentication failed; not applied";
    case StatusCode::kCorrupted:
      return "checksum or format error; not applied";
    case StatusCode::kIoError:
      return "I/O error; not applied";
    case StatusCode::kObjectChanged:
      return "object was replaced during the download";
    case StatusCode::kCancelled:
      return "cancelled; not applied";
  }
  return "unknown status code";
}

}  // namespace kaskade
