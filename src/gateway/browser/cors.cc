#include "gateway/browser/cors.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "gateway/s3_error.h"
#include "gateway/s3_request.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxDocumentSize = size_t{64} * 1024;
constexpr size_t kMaxRuleCount = 100;
// Bounds the work of a preflight, which is unsigned.
constexpr size_t kMaxRequestedHeaderCount = 64;
constexpr std::array<std::string_view, 5> kMethods = {"GET", "HEAD", "PUT", "POST", "DELETE"};

void ValidateField(const Field& field) {
  const auto& [name, value] = field;
  ValidateHeaderValue(name, value);
  if (name == "AllowedOrigin" || name == "AllowedHeader") {
    if (std::ranges::count(value, '*') > 1)
      throw S3Error(kInvalidRequest, "{} '{}' has several wildcards.", name, value);
  } else if (name == "AllowedMethod") {
    if (std::ranges::find(kMethods, value) == kMethods.end()) {
      throw S3Error(kInvalidRequest, "AllowedMethod must be one of {}, not '{}'.", fmt::join(kMethods, ", "), value);
    }
  } else if (name == "MaxAgeSeconds") {
    if (!ParseUnsigned<uint32_t>(value)) throw S3Error(kMalformedXml, "MaxAgeSeconds '{}' is not a number.", value);
  } else if (name != "ExposeHeader" && name != "ID") {
    throw S3Error(kMalformedXml, "<CORSRule> has the unknown element <{}>.", name);
  }
}

// Returns the first value of the elements called `name` that matches `text`. Origins and header names have no case.
std::optional<std::string_view> FindPattern(const std::vector<Field>& rule, std::string_view name,
                                            std::string_view text) {
  const std::string lowercase_text = ConvertToLowercase(text);
  for (const Field& field : rule) {
    if (field.name == name && MatchesWildcard(ConvertToLowercase(field.value), lowercase_text)) return field.value;
  }
  return std::nullopt;
}

void AddListHeader(const std::vector<Field>& rule, std::string_view name, std::string_view header,
                   HttpResponse& response) {
  std::vector<std::string_view> values;
  for (const Field& field : rule) {
    if (field.name == name) values.push_back(field.value);
  }
  if (!values.empty()) response.AddHeader(header, fmt::format("{}", fmt::join(values, ", ")));
}

}  // namespace

CorsRules CorsRules::Parse(std::string_view document) {
  if (document.size() > kMaxDocumentSize) {
    throw S3Error(kMaxMessageLengthExceeded, "The CORS configuration exceeds {} bytes.", kMaxDocumentSize);
  }
  CorsRules result;
  for (XmlElement& element : ParseXml(document, "CORSConfiguration")) {
    Rule& rule = result.rules_.emplace_back(std::move(element.children));
    if (element.name != "CORSRule" || !FindField(rule, "AllowedOrigin") || !FindField(rule, "AllowedMethod")) {
      throw S3Error(kMalformedXml, "Each element must be a <CORSRule> with an <AllowedOrigin> and an <AllowedMethod>.");
    }
    std::ranges::for_each(rule, ValidateField);
  }
  if (result.rules_.empty() || result.rules_.size() > kMaxRuleCount) {
    throw S3Error(kMalformedXml, "Expected 1 to {} CORS rules, not {}.", kMaxRuleCount, result.rules_.size());
  }
  return result;
}

HttpResponse CorsRules::Format() const {
  XmlWriter xml("CORSConfiguration");
  for (const Rule& rule : rules_) {
    xml.Open("CORSRule");
    for (const auto& [name, value] : rule) xml.Add(name, value);
    xml.Close();
  }
  return xml.Finish();
}

bool CorsRules::AddHeaders(const HttpRequest& request, HttpResponse& response) const {
  if (rules_.empty()) return false;
  const bool is_preflight = request.method == "OPTIONS";
  response.AddHeader("Vary",
                     is_preflight ? "Origin, Access-Control-Request-Headers, Access-Control-Request-Method" : "Origin");
  const auto origin = FindField(request.headers, "origin");
  if (!origin) return false;
  const auto get_preflight_header = [&](std::string_view name) {
    return is_preflight ? FindField(request.headers, name).value_or("") : "";
  };
  const std::string_view method = is_preflight ? get_preflight_header("access-control-request-method") : request.method;
  const std::string_view header_list = get_preflight_header("access-control-request-headers");
  const std::vector<std::string_view> headers = SplitList(header_list);
  if (headers.size() > kMaxRequestedHeaderCount) return false;
  for (const Rule& rule : rules_) {
    const auto pattern = FindPattern(rule, "AllowedOrigin", *origin);
    const auto is_allowed = [&](std::string_view header) {
      return FindPattern(rule, "AllowedHeader", header).has_value();
    };
    if (!pattern || !FindPattern(rule, "AllowedMethod", method) || !std::ranges::all_of(headers, is_allowed)) continue;
    // As in S3, a rule for all origins allows no credentials.
    response.AddHeader("Access-Control-Allow-Origin", pattern == "*" ? *pattern : *origin);
    if (pattern != "*") response.AddHeader("Access-Control-Allow-Credentials", "true");
    AddListHeader(rule, "AllowedMethod", "Access-Control-Allow-Methods", response);
    AddListHeader(rule, "ExposeHeader", "Access-Control-Expose-Headers", response);
    if (!headers.empty()) response.AddHeader("Access-Control-Allow-Headers", header_list);
    if (const auto age = FindField(rule, "MaxAgeSeconds")) response.AddHeader("Access-Control-Max-Age", *age);
    return true;
  }
  return false;
}

}  // namespace kaskade::gateway
