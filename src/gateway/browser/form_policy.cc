#include "gateway/browser/form_policy.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/base64.h"
#include "gateway/http/date.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

using nlohmann::json;

// S3 accepts a number in place of a string, and the reverse.
std::string GetText(const json& value) { return value.is_number_unsigned() ? value.dump() : value.get<std::string>(); }

uint64_t GetSize(const json& value) {
  const std::optional<uint64_t> size = ParseUnsigned(GetText(value));
  if (!size) throw S3Error(kInvalidPolicyDocument, "content-length-range needs two non-negative integers.");
  return *size;
}

void CheckExpiration(const std::string& text, int64_t now_unix_s) {
  const size_t fraction_index = text.find('.');
  const bool has_fraction = fraction_index != std::string::npos && text.ends_with('Z');
  const std::optional<int64_t> expiration = ParseDate(has_fraction ? text.substr(0, fraction_index) + "Z" : text);
  if (!expiration) {
    throw S3Error(kInvalidPolicyDocument, "The expiration '{}' is not of the form 2007-12-01T12:00:00Z.", text);
  }
  if (now_unix_s >= *expiration) throw S3Error(kAccessDenied, "The form's policy expired at {}.", text);
}

class ConditionChecker {
 public:
  explicit ConditionChecker(const std::vector<Field>& fields) : fields_(fields) {}

  void CheckCondition(const json& condition) {
    if (condition.is_object() && condition.size() == 1) {
      return CheckField("eq", ConvertToLowercase(condition.begin().key()), GetText(condition.front()));
    }
    if (!condition.is_array() || condition.size() != 3) {
      throw S3Error(kInvalidPolicyDocument, "A condition must be an object with 1 member, or an array of 3.");
    }
    const std::string kind = ConvertToLowercase(GetText(condition[0]));
    if (kind == "content-length-range") {
      sizes_ = {std::max(sizes_.min_size, GetSize(condition[1])), std::min(sizes_.max_size, GetSize(condition[2]))};
      return;
    }
    const std::string variable = ConvertToLowercase(GetText(condition[1]));
    if ((kind != "eq" && kind != "starts-with") || !variable.starts_with('$')) {
      throw S3Error(kInvalidPolicyDocument, "Expected eq or starts-with and $FIELD, not '{}' and '{}'.", kind,
                    variable);
    }
    CheckField(kind, variable.substr(1), GetText(condition[2]));
  }

  SizeRange Finish() const {
    for (const Field& field : fields_) {
      // A checksum can only make an upload fail.
      const bool is_exempt = field.name.starts_with("x-ignore-") || field.name.starts_with("x-amz-checksum-");
      if (!is_exempt && !checked_names_.contains(field.name)) {
        throw S3Error(kAccessDenied, "The form's policy has no condition for the field '{}'.", field.name);
      }
    }
    return sizes_;
  }

 private:
  // An absent field is empty.
  void CheckField(std::string_view kind, const std::string& name, const std::string& expected) {
    const std::string_view value = FindField(fields_, name).value_or("");
    const auto has_prefix = [&](std::string_view text) { return text.starts_with(expected); };
    bool holds = kind == "eq" ? value == expected : has_prefix(value);
    // A browser takes "image/png, text/html" for the latter.
    if (kind != "eq" && name == "content-type") holds = holds && std::ranges::all_of(SplitList(value), has_prefix);
    if (!holds) {
      throw S3Error(kAccessDenied, "The field '{}' is '{}', but the form's policy requires {} '{}'.", name, value, kind,
                    expected);
    }
    checked_names_.insert(name);
  }

  const std::vector<Field>& fields_;
  std::set<std::string> checked_names_ = {"policy", "x-amz-signature", "awsaccesskeyid", "signature"};
  SizeRange sizes_;
};

}  // namespace

SizeRange EnforceFormPolicy(const std::vector<Field>& fields, int64_t now_unix_s) {
  // Also keeps the text that a request's signature covers from passing for a policy.
  const std::optional<std::string> document = DecodeBase64(FindField(fields, "policy").value_or(""));
  if (!document) throw S3Error(kInvalidPolicyDocument, "The form's policy is not in Base64.");
  try {
    const json policy = json::parse(*document);
    const auto& conditions = policy.at("conditions").get_ref<const json::array_t&>();
    CheckExpiration(policy.at("expiration").get<std::string>(), now_unix_s);
    if (policy.size() != 2)
      throw S3Error(kInvalidPolicyDocument, "A form's policy has only expiration and conditions.");
    ConditionChecker checker(fields);
    for (const json& condition : conditions) checker.CheckCondition(condition);
    return checker.Finish();
  } catch (const json::exception& error) {
    throw S3Error(kInvalidPolicyDocument, "The form's policy is malformed: {}", error.what());
  }
}

}  // namespace kaskade::gateway
