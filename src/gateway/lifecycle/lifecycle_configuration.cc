#include "gateway/lifecycle/lifecycle_configuration.h"

#include <algorithm>
#include <set>

#include "gateway/s3_error.h"
#include "gateway/s3_request.h"
#include "gateway/text.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kRootName = "LifecycleConfiguration";
constexpr size_t kMaxDocumentSize = size_t{512} * 1024;
constexpr size_t kMaxRuleCount = 1000;
constexpr size_t kMaxIdSize = 255;
constexpr int64_t kMaxDayCount = 36'500;
// Each age needs a cursor in every group.
constexpr size_t kMaxAgeCount = 32;
// The values of kMinimumSizeHeader.
constexpr const char* kDefaultMinimumSize = "all_storage_classes_128K";
constexpr const char* kVaryingMinimumSize = "varies_by_storage_class";
// Gateways of release 0.3.0 refuse a document with an unknown element, but skip a comment.
constexpr std::string_view kVaryingMinimumSizeComment = "<!--varies_by_storage_class-->";

constexpr std::array<std::string_view, 5> kUnsupportedElements = {"Date", "NewerNoncurrentVersions",
                                                                  "NoncurrentVersionTransition", "Tag", "Transition"};

// Throws unless `parent` contains only elements with `known_names`, each at most once.
void CheckChildren(const XmlNode& parent, std::initializer_list<std::string_view> known_names) {
  if (parent.text.find_first_not_of(" \t\r\n") != std::string::npos) {
    throw S3Error(kMalformedXml, "<{}> must contain only elements.", parent.name);
  }
  std::set<std::string_view> seen_names;
  for (const XmlNode& child : parent.children) {
    if (std::ranges::count(kUnsupportedElements, child.name) != 0) {
      throw S3Error(kNotImplemented,
                    "Lifecycle rules with <{}> are not supported. Expiration by Days, NoncurrentDays, "
                    "ExpiredObjectDeleteMarker, AbortIncompleteMultipartUpload, and filters by prefix and size are.",
                    child.name);
    }
    if (std::ranges::count(known_names, child.name) == 0 || !seen_names.insert(child.name).second) {
      throw S3Error(kMalformedXml, "<{}> has an unknown or repeated element <{}>.", parent.name, child.name);
    }
  }
}

const XmlNode* FindChild(const XmlNode& parent, std::string_view name) {
  const auto found = std::ranges::find(parent.children, name, &XmlNode::name);
  return found != parent.children.end() ? &*found : nullptr;
}

std::optional<std::string> FindText(const XmlNode& parent, std::string_view name) {
  const XmlNode* child = FindChild(parent, name);
  if (child == nullptr) return std::nullopt;
  if (!child->children.empty()) throw S3Error(kMalformedXml, "The element <{}> must contain only text.", name);
  return child->text;
}

std::optional<uint64_t> FindNumber(const XmlNode& parent, std::string_view name, uint64_t min, uint64_t max) {
  const std::optional<std::string> text = FindText(parent, name);
  if (!text) return std::nullopt;
  const std::optional<uint64_t> number = ParseUnsigned(*text);
  if (!number || *number < min || *number > max) {
    throw S3Error(kInvalidArgument, "<{}> must be an integer from {} to {}, not '{}'.", name, min, max, *text);
  }
  return number;
}

// Returns the days of the action `action_name` of `rule`, if it has that.
std::optional<uint32_t> FindDays(const XmlNode& rule, std::string_view action_name, std::string_view days_name) {
  const XmlNode* action = FindChild(rule, action_name);
  if (action == nullptr) return std::nullopt;
  CheckChildren(*action, {days_name});
  const std::optional<uint64_t> day_count = FindNumber(*action, days_name, 1, kMaxDayCount);
  if (!day_count) throw S3Error(kMalformedXml, "<{}> needs the element <{}>.", action_name, days_name);
  return *day_count;
}

void ParseExpiration(const XmlNode& node, LifecycleRule& rule) {
  const XmlNode* action = FindChild(node, "Expiration");
  const std::optional<std::string> flag =
      action != nullptr ? FindText(*action, "ExpiredObjectDeleteMarker") : std::nullopt;
  if (!flag) {
    rule.expiration_days = FindDays(node, "Expiration", "Days");
    return;
  }
  CheckChildren(*action, {"ExpiredObjectDeleteMarker"});
  if (flag != "true" && flag != "false") {
    throw S3Error(kMalformedXml, "<ExpiredObjectDeleteMarker> must be true or false, not '{}'.", *flag);
  }
  rule.expires_markers = flag == "true";
}

void ParseFilter(const XmlNode& filter, LifecycleRule& rule) {
  CheckChildren(filter, {"And", "Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan"});
  const size_t empty_prefix_count = FindText(filter, "Prefix") == "" ? 1 : 0;  // That is no condition.
  if (filter.children.size() - empty_prefix_count > 1)
    throw S3Error(kMalformedXml, "Several conditions in <Filter> need an <And>.");
  const XmlNode* conjunction = FindChild(filter, "And");
  const XmlNode& conditions = conjunction != nullptr ? *conjunction : filter;
  CheckChildren(conditions, {"Prefix", "ObjectSizeGreaterThan", "ObjectSizeLessThan"});
  rule.has_filter = true;
  rule.prefix = FindText(conditions, "Prefix");
  rule.size_greater_than = FindNumber(conditions, "ObjectSizeGreaterThan", 0, INT64_MAX);
  rule.size_less_than = FindNumber(conditions, "ObjectSizeLessThan", 1, INT64_MAX);
  if (rule.size_greater_than && rule.size_less_than && *rule.size_greater_than >= *rule.size_less_than) {
    throw S3Error(kInvalidArgument, "<ObjectSizeLessThan> must exceed <ObjectSizeGreaterThan>.");
  }
}

// A date that S3 refuses too gets its error, and not NotImplemented.
void CheckDates(const XmlNode& rule) {
  for (const XmlNode& action : rule.children) {
    const std::optional<std::string> date = FindText(action, "Date");
    if (date && date->find("T00:00:00") == std::string::npos) {
      throw S3Error(kInvalidArgument, "<Date> must be at midnight UTC, not '{}'.", *date);
    }
  }
}

LifecycleRule ParseRule(const XmlNode& node) {
  if (node.name != "Rule") throw S3Error(kMalformedXml, "<{}> has the unknown element <{}>.", kRootName, node.name);
  CheckDates(node);
  CheckChildren(node, {"ID", "Status", "Prefix", "Filter", "Expiration", "NoncurrentVersionExpiration",
                       "AbortIncompleteMultipartUpload"});
  const std::string status = FindText(node, "Status").value_or("");
  if (status != "Enabled" && status != "Disabled") {
    throw S3Error(kMalformedXml, "<Status> must be Enabled or Disabled, not '{}'.", status);
  }
  LifecycleRule rule{.id = FindText(node, "ID").value_or(""),
                     .is_enabled = status == "Enabled",
                     .prefix = FindText(node, "Prefix"),
                     .upload_days = FindDays(node, "AbortIncompleteMultipartUpload", "DaysAfterInitiation"),
                     .noncurrent_days = FindDays(node, "NoncurrentVersionExpiration", "NoncurrentDays")};
  ParseExpiration(node, rule);
  // A rule with neither would expire the whole bucket by an oversight.
  const XmlNode* filter = FindChild(node, "Filter");
  if (rule.prefix.has_value() == (filter != nullptr)) {
    throw S3Error(kMalformedXml, "A rule needs either <Filter> or <Prefix>. An empty one selects all objects.");
  }
  if (filter != nullptr) ParseFilter(*filter, rule);
  if (rule.id.size() > kMaxIdSize) throw S3Error(kInvalidArgument, "A rule's <ID> exceeds {} bytes.", kMaxIdSize);
  if (rule.prefix && rule.prefix->size() > kMaxS3KeySize) {
    throw S3Error(kInvalidArgument, "A rule's <Prefix> exceeds {} bytes.", kMaxS3KeySize);
  }
  if (!rule.expiration_days && !rule.upload_days && !rule.noncurrent_days && !rule.expires_markers)
    throw S3Error(kInvalidRequest, "The rule '{}' has no action.", rule.id);
  if ((rule.upload_days || rule.expires_markers) && (rule.size_greater_than || rule.size_less_than)) {
    throw S3Error(kInvalidRequest,
                  "AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot be filtered by size.");
  }
  return rule;
}

void FormatFilter(const LifecycleRule& rule, XmlWriter& xml) {
  const bool has_conjunction =
      (rule.prefix ? 1 : 0) + (rule.size_greater_than ? 1 : 0) + (rule.size_less_than ? 1 : 0) > 1;
  if (rule.has_filter) xml.Open("Filter");
  if (has_conjunction) xml.Open("And");
  if (rule.prefix) xml.Add("Prefix", *rule.prefix);
  if (rule.size_greater_than) xml.AddNumber("ObjectSizeGreaterThan", *rule.size_greater_than);
  if (rule.size_less_than) xml.AddNumber("ObjectSizeLessThan", *rule.size_less_than);
  if (has_conjunction) xml.Close();
  if (rule.has_filter) xml.Close();
}

}  // namespace

bool LifecycleRule::Matches(std::string_view key, std::optional<uint64_t> size) const {
  return (!prefix || key.starts_with(*prefix)) && (!size_greater_than || (size && *size > *size_greater_than)) &&
         (!size_less_than || (size && *size < *size_less_than));
}

std::optional<uint32_t> LifecycleRule::FindMarkerDays() const {
  if (size_greater_than || size_less_than) return std::nullopt;
  return expires_markers.value_or(false) ? 1 : expiration_days;
}

LifecycleConfiguration LifecycleConfiguration::Parse(std::string_view xml, std::string revision) {
  const XmlNode root = ParseXmlTree(xml, kRootName);
  if (root.children.empty() || root.children.size() > kMaxRuleCount) {
    throw S3Error(kMalformedXml, "<{}> must have 1 to {} rules.", kRootName, kMaxRuleCount);
  }
  LifecycleConfiguration configuration{std::move(revision)};
  std::set<std::string> ids;
  std::set<uint32_t> ages;
  for (const XmlNode& node : root.children) {
    LifecycleRule& rule = configuration.rules.emplace_back(ParseRule(node));
    if (rule.id.empty()) rule.id = fmt::format("{}-{}", configuration.revision, configuration.rules.size());
    if (!ids.insert(rule.id).second) throw S3Error(kInvalidArgument, "Several rules have the ID '{}'.", rule.id);
    for (const std::optional<uint32_t> day_count :
         {rule.expiration_days, rule.upload_days, rule.noncurrent_days, rule.FindMarkerDays()}) {
      if (day_count) ages.insert(*day_count);
    }
  }
  if (ages.size() > kMaxAgeCount) {
    throw S3Error(kNotImplemented, "The rules have {} different numbers of days; at most {} are supported.",
                  ages.size(), kMaxAgeCount);
  }
  if (configuration.FormatDocument().size() > kMaxDocumentSize) {
    throw S3Error(kMaxMessageLengthExceeded, "The lifecycle configuration exceeds {} bytes.", kMaxDocumentSize);
  }
  return configuration;
}

LifecycleConfiguration LifecycleConfiguration::ParseDocument(std::string_view document) {
  const std::string_view revision = document.substr(0, kRevisionSize);
  LifecycleConfiguration configuration = Parse(document.substr(revision.size()), std::string(revision));
  configuration.varies_by_storage_class = document.ends_with(kVaryingMinimumSizeComment);
  return configuration;
}

std::string LifecycleConfiguration::FormatDocument() const {
  return fmt::format("{}{}{}", revision, Format().body, varies_by_storage_class ? kVaryingMinimumSizeComment : "");
}

void LifecycleConfiguration::SetMinimumSizeOption(std::optional<std::string_view> value) {
  if (value && value != kDefaultMinimumSize && value != kVaryingMinimumSize) {
    throw S3Error(kInvalidArgument, "{} must be {} or {}, not '{}'.", kMinimumSizeHeader, kDefaultMinimumSize,
                  kVaryingMinimumSize, *value);
  }
  varies_by_storage_class = value == kVaryingMinimumSize;
}

void LifecycleConfiguration::AddMinimumSizeHeader(HttpResponse& response) const {
  response.AddHeader(kMinimumSizeHeader, varies_by_storage_class ? kVaryingMinimumSize : kDefaultMinimumSize);
}

HttpResponse LifecycleConfiguration::Format() const {
  XmlWriter xml(kRootName);
  for (const LifecycleRule& rule : rules) {
    xml.Open("Rule").Add("ID", rule.id);
    FormatFilter(rule, xml);
    xml.Add("Status", rule.is_enabled ? "Enabled" : "Disabled");
    if (rule.expiration_days) xml.Open("Expiration").AddNumber("Days", *rule.expiration_days).Close();
    if (rule.expires_markers)
      xml.Open("Expiration").AddBoolean("ExpiredObjectDeleteMarker", *rule.expires_markers).Close();
    if (rule.noncurrent_days)
      xml.Open("NoncurrentVersionExpiration").AddNumber("NoncurrentDays", *rule.noncurrent_days).Close();
    if (rule.upload_days) {
      xml.Open("AbortIncompleteMultipartUpload").AddNumber("DaysAfterInitiation", *rule.upload_days).Close();
    }
    xml.Close();
  }
  HttpResponse response = xml.Finish();
  AddMinimumSizeHeader(response);
  return response;
}

}  // namespace kaskade::gateway
