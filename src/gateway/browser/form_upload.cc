#include "gateway/browser/form_upload.h"

#include <boost/algorithm/string/replace.hpp>

#include "gateway/request_options.h"
#include "gateway/responses.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

// Returns the header that the field `name` stands for, if any. `tagging` and `if-*` become headers to be refused.
std::optional<std::string> FindHeaderName(const std::string& name) {
  if (name == "acl" || name == "tagging") return "x-amz-" + name;
  const bool is_header = name.starts_with("x-amz-") || name.starts_with("if-") || name.starts_with("success_action_") ||
                         name == "redirect" || name == "content-md5" ||
                         std::ranges::find(kStoredHeaderNames, name) != kStoredHeaderNames.end();
  return is_header ? std::optional(name) : std::nullopt;
}

// Returns `file_name` as text in the syntax of the field `name`.
std::string EscapeFileName(std::string_view name, std::string_view file_name) {
  if (name == "success_action_redirect" || name == "redirect") return EncodeUri(file_name, UriComponent::kQuery);
  const std::string text(file_name);
  return name == "content-disposition" ? boost::replace_all_copy(text, "\"", "%22") : text;
}

void ExpandFileName(std::vector<Field>& fields, std::string_view file_name) {
  constexpr std::string_view kVariable = "${filename}";
  size_t inserted_size = 0;
  for (auto& [name, value] : fields) {
    for (size_t index = value.find(kVariable); index != std::string::npos; index = value.find(kVariable, index)) {
      const std::string text = EscapeFileName(name, file_name);
      value.replace(index, kVariable.size(), text);
      index += text.size();
      inserted_size += text.size();
      if (name == "key" && index > kMaxS3KeySize) ValidateKey(value);
      if (inserted_size > FormReader::kMaxFieldsSize) {
        throw S3Error(kMaxPostPreDataLengthExceeded, "The file's name adds over {} bytes to the form's fields.",
                      FormReader::kMaxFieldsSize);
      }
    }
  }
}

}  // namespace

Task<Authentication> FormUpload::Authenticate(Authenticator& authenticator, int64_t now_unix_s) {
  fields_ = co_await reader_.ReadFields();
  CompleteFields();
  Authentication authentication = authenticator.AuthenticateForm(fields_);
  allowed_sizes_ = EnforceFormPolicy(fields_, now_unix_s);
  BuildRequest();
  co_return authentication;
}

// The policy applies to the bucket in the URL, and to the fields with the file's name in them.
void FormUpload::CompleteFields() {
  const std::optional<std::string_view> bucket = FindField(fields_, "bucket");
  if (bucket && bucket != post_.bucket) {
    throw S3Error(kAccessDenied, "The form is for the bucket '{}', but its URL names '{}'.", *bucket, post_.bucket);
  }
  if (!bucket) fields_.push_back({"bucket", post_.bucket});
  if (!FindField(fields_, "key")) throw S3Error(kInvalidArgument, "The form needs the field 'key' before its file.");
  const std::string& path = reader_.GetFileName();
  ExpandFileName(fields_, std::string_view(path).substr(path.find_last_of("/\\") + 1));
  ValidateKey(FindField(fields_, "key").value_or(""));
}

void FormUpload::BuildRequest() {
  http_ = {.method = post_.http.method, .chunked = true, .peer = post_.http.peer};
  http_.max_content_length = std::min(post_.http.content_length.value_or(kMaxObjectSize), kMaxObjectSize);
  for (const char* name : {"host", "x-forwarded-proto"}) {
    if (const auto value = FindField(post_.http.headers, name)) http_.headers.push_back({name, std::string(*value)});
  }
  for (const auto& [name, value] : fields_) {
    const std::optional<std::string> header_name = FindHeaderName(name);
    if (!header_name) continue;
    ValidateHeaderValue(name, value);
    http_.headers.push_back({*header_name, value});
  }
  const std::string key(FindField(fields_, "key").value_or(""));
  const std::string path = fmt::format("{}{}{}", post_.path, post_.path.ends_with('/') ? "" : "/", key);
  request_.emplace(S3Request{http_, path, post_.bucket, key});
}

Task<std::string_view> FormUpload::Read() {
  const std::string_view data = co_await reader_.Read();
  file_size_ += data.size();
  if (file_size_ > allowed_sizes_.max_size) {
    throw S3Error(kEntityTooLarge, "The form's policy allows at most {} bytes.", allowed_sizes_.max_size);
  }
  if (data.empty() && file_size_ < allowed_sizes_.min_size) {
    throw S3Error(kEntityTooSmall, "The form's policy requires {} bytes, not {}.", allowed_sizes_.min_size, file_size_);
  }
  co_return data;
}

HttpResponse MakeFormResponse(const S3Request& request, std::string_view etag) {
  std::string_view redirect =
      request.FindHeader("success_action_redirect").value_or(request.FindHeader("redirect").value_or(""));
  const auto status = request.FindHeader("success_action_status");
  std::string location = request.GetUrl();
  HttpResponse response = MakeEmptyResponse(status == "200" ? 200 : 204);
  if (redirect.starts_with("http://") || redirect.starts_with("https://")) {  // S3 ignores any other.
    const std::string_view url = TakeToken(redirect, '#');
    response.status = 303;
    location = fmt::format("{}{}bucket={}&key={}&etag={}{}{}", url, url.find('?') == std::string_view::npos ? '?' : '&',
                           request.bucket, EncodeUri(request.key, UriComponent::kQuery),
                           EncodeUri(etag, UriComponent::kQuery), redirect.empty() ? "" : "#", redirect);
  } else if (status == "201") {
    XmlWriter xml("PostResponse");
    response =
        xml.Add("Location", location).Add("Bucket", request.bucket).Add("Key", request.key).Add("ETag", etag).Finish();
    response.status = 201;
  }
  response.AddHeader("Location", location);
  return response;
}

}  // namespace kaskade::gateway
