#include "gateway/auth/bucket_policy.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

using nlohmann::json;

constexpr int kMaxDepth = 8;

[[noreturn]] void RefuseFeature(std::string_view name, std::string_view value) {
  throw S3Error(kNotImplemented,
                "The {} '{}' is not supported. A policy can only allow s3:GetObject to the principal *, on keys and on "
                "prefixes with a final *.",
                name, value);
}

// The last of two members with one name would hide the first.
json ParseWithUniqueNames(std::string_view document) {
  std::vector<std::set<std::string>> names;  // Of each open object.
  const auto check_event = [&](int depth, json::parse_event_t event, const json& value) {
    if (depth > kMaxDepth) throw S3Error(kMalformedPolicy, "The policy is nested over {} deep.", kMaxDepth);
    if (event == json::parse_event_t::object_start) names.emplace_back();
    if (event == json::parse_event_t::object_end) names.pop_back();
    if (event == json::parse_event_t::key && !names.back().insert(value.get<std::string>()).second) {
      throw S3Error(kMalformedPolicy, "The policy repeats {}.", value.dump());
    }
    return true;
  };
  // The parser would end at a zero byte.
  if (document.find('\0') != std::string_view::npos) throw S3Error(kMalformedPolicy, "The policy has a zero byte.");
  return json::parse(document, check_event);
}

void RefuseOtherMembers(const json& object, std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : object.get_ref<const json::object_t&>()) {
    if (std::ranges::find(names, name) == names.end()) RefuseFeature("element", name);
  }
}

// The policy language lets one item stand for a list.
json GetList(const json& object, const std::string& name) {
  const json& value = object.at(name);
  if (value.empty()) throw S3Error(kMalformedPolicy, "The policy's {} is empty.", name);
  return value.is_array() ? value : json::array({value});
}

void CheckGrant(const json& statement) {
  RefuseOtherMembers(statement, {"Sid", "Effect", "Principal", "Action", "Resource"});
  if (statement.at("Effect") != "Allow") RefuseFeature("Effect", statement.at("Effect").get<std::string>());
  const json& principal = statement.at("Principal");
  if (principal != "*") {
    RefuseOtherMembers(principal, {"AWS"});
    for (const json& account : GetList(principal, "AWS")) {
      if (account != "*") RefuseFeature("Principal", account.get<std::string>());
    }
  }
  for (const json& action : GetList(statement, "Action")) {
    const auto name = action.get<std::string>();
    if (ConvertToLowercase(name) != "s3:getobject") RefuseFeature("Action", name);
  }
}

std::vector<std::string> ParseResources(const json& statement, std::string_view bucket) {
  const std::string bucket_arn = fmt::format("arn:aws:s3:::{}", bucket);
  std::vector<std::string> patterns;
  for (const json& item : GetList(statement, "Resource")) {
    const auto resource = item.get<std::string>();
    if (resource == bucket_arn) continue;  // It names no object.
    if (!resource.starts_with(bucket_arn + "/")) {
      throw S3Error(kMalformedPolicy, "The Resource '{}' must start with {}/.", resource, bucket_arn);
    }
    std::string pattern = resource.substr(bucket_arn.size() + 1);
    if (pattern.find('*') < pattern.size() - 1 || pattern.find('?') != std::string::npos ||
        pattern.find("${") != std::string::npos) {
      RefuseFeature("Resource", resource);
    }
    if (!pattern.empty()) patterns.push_back(std::move(pattern));
  }
  if (patterns.empty()) throw S3Error(kMalformedPolicy, "s3:GetObject needs a Resource such as {}/*.", bucket_arn);
  return patterns;
}

}  // namespace

BucketPolicy BucketPolicy::Parse(std::string_view document, std::string_view bucket) {
  if (document.size() > kMaxSize) throw S3Error(kMalformedPolicy, "The policy exceeds {} bytes.", kMaxSize);
  BucketPolicy policy;
  try {
    const json root = ParseWithUniqueNames(document);
    RefuseOtherMembers(root, {"Version", "Id", "Statement"});
    const std::string version = root.value("Version", "2012-10-17");
    if (version != "2012-10-17" && version != "2008-10-17") RefuseFeature("Version", version);
    for (const json& statement : GetList(root, "Statement")) {
      CheckGrant(statement);
      std::ranges::move(ParseResources(statement, bucket), std::back_inserter(policy.patterns_));
    }
  } catch (const json::exception& error) {
    throw S3Error(kMalformedPolicy, "The policy is malformed: {}", error.what());
  }
  return policy;
}

bool BucketPolicy::AllowsRead(std::string_view key) const {
  return std::ranges::any_of(patterns_, [key](std::string_view pattern) { return MatchesWildcard(pattern, key); });
}

}  // namespace kaskade::gateway
