#include "gateway/browser/form_reader.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/beast/http/rfc7230.hpp>

#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxBoundarySize = 70;
constexpr size_t kMaxAppendSize = size_t{8} * 1024;

// Returns the parameter `name` of a header whose value is `type`; or nothing, also for another type.
std::string FindHeaderParameter(std::string_view header, std::string_view type, std::string_view name) {
  const size_t type_size = std::min(header.find(';'), header.size());
  if (!boost::iequals(TrimSpaces(header.substr(0, type_size)), type)) return {};
  for (const auto& parameter : boost::beast::http::param_list(header.substr(type_size))) {
    if (boost::iequals(parameter.first, name)) return parameter.second;
  }
  return {};
}

// Returns the index of the quote that ends the quoted value at the start of `text`. Browsers do not escape a backslash,
// so an escaped quote ends it if the first unescaped one cannot.
size_t FindClosingQuote(std::string_view text) {
  const auto ends_parameter = [&](size_t index) {
    const std::string_view rest = TrimSpaces(text.substr(index + 1));
    return text[index] == '"' && (rest.empty() || rest.starts_with(';'));
  };
  size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  if (end < text.size() && ends_parameter(end)) return end;
  for (end = text.find('"', 1); end != std::string_view::npos; end = text.find('"', end + 1)) {
    if (ends_parameter(end)) return end;
  }
  throw S3Error(kMalformedPostRequest, "A Content-Disposition of the form has no closing quote.");
}

// Removes a parameter's value from `text`.
std::string TakeFormValue(std::string_view& text) {
  text = TrimSpaces(text);
  if (!text.starts_with('"')) return std::string(TrimSpaces(TakeToken(text, ';')));
  const size_t end = FindClosingQuote(text);
  std::string value = boost::replace_all_copy(std::string(text.substr(1, end - 1)), "\\\"", "\"");
  text.remove_prefix(end);
  TakeToken(text, ';');
  return value;
}

std::string FindDispositionParameter(std::string_view part_header, std::string_view name) {
  while (!part_header.empty()) {
    std::string_view line = TakeToken(part_header, '\n');
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (!boost::iequals(TakeToken(line, ':'), "content-disposition")) continue;
    if (!boost::iequals(TrimSpaces(TakeToken(line, ';')), "form-data")) return {};
    while (!line.empty()) {
      const std::string_view parameter = TrimSpaces(TakeToken(line, '='));
      std::string value = TakeFormValue(line);
      if (boost::iequals(parameter, name)) return value;
    }
  }
  return {};
}

void CheckFieldsSize(size_t size) {
  if (size > FormReader::kMaxFieldsSize) {
    throw S3Error(kMaxPostPreDataLengthExceeded, "The fields before or after the file exceed {} bytes.",
                  FormReader::kMaxFieldsSize);
  }
}

[[noreturn]] void ThrowNotOneFile() { throw S3Error(kInvalidArgument, "The form needs exactly one field 'file'."); }

}  // namespace

FormReader::FormReader(const HttpRequest& request, ByteSource& body) : body_(body) {
  const std::string boundary =
      FindHeaderParameter(FindField(request.headers, "content-type").value_or(""), "multipart/form-data", "boundary");
  if (boundary.empty() || boundary.size() > kMaxBoundarySize) {
    throw S3Error(kMalformedPostRequest, "PostObject needs the Content-Type multipart/form-data, with a boundary.");
  }
  delimiter_ = "\r\n--" + boundary;
}

Task<std::vector<Field>> FormReader::ReadFields() {
  std::vector<Field> fields;
  co_await ReadUntil(delimiter_);
  while (true) {
    const std::string part_header = co_await ReadUntil("\r\n\r\n");
    std::string name = ConvertToLowercase(FindDispositionParameter(part_header, "name"));
    if (name.empty())
      throw S3Error(kMalformedPostRequest, "A part of the form has no Content-Disposition with a name.");
    if (name == "file") {
      file_name_ = FindDispositionParameter(part_header, "filename");
      co_return fields;
    }
    if (FindField(fields, name)) throw S3Error(kInvalidArgument, "The form repeats the field '{}'.", name);
    std::string value = co_await ReadUntil(delimiter_);
    fields.push_back({std::move(name), std::move(value)});
  }
}

Task<std::string> FormReader::ReadUntil(std::string_view marker) {
  size_t index = buffer_.find(marker, consumed_size_);
  while (index == std::string::npos) {
    CheckFieldsSize(buffer_.size());
    const size_t search_start = std::max(consumed_size_, buffer_.size() - std::min(buffer_.size(), marker.size()));
    if (input_.empty()) input_ = co_await body_.ReadPreamble();
    if (!AppendInput()) ThrowNotOneFile();
    index = buffer_.find(marker, search_start);
  }
  CheckFieldsSize(index);
  const size_t start = std::exchange(consumed_size_, index + marker.size());
  co_return buffer_.substr(start, index - start);
}

bool FormReader::AppendInput() {
  if (input_.empty()) return false;
  buffer_.reserve(kMaxFieldsSize + kMaxAppendSize);  // So that it never doubles.
  const std::string_view data = input_.substr(0, kMaxAppendSize);
  input_.remove_prefix(data.size());
  buffer_ += data;
  return true;
}

Task<std::string_view> FormReader::Read() {
  buffer_.erase(0, std::exchange(consumed_size_, 0));
  while (!has_ended_) {
    const size_t index = buffer_.find(delimiter_);
    if (index == 0) {
      co_await SkipLaterFields();
      has_ended_ = true;
      break;
    }
    // The last bytes may be the start of the delimiter.
    consumed_size_ = index != std::string::npos ? index : buffer_.size() - std::min(buffer_.size(), delimiter_.size());
    if (consumed_size_ != 0) co_return std::string_view(buffer_).substr(0, consumed_size_);
    if (input_.empty()) input_ = co_await body_.Read();
    if (!AppendInput()) throw S3Error(kMalformedPostRequest, "The form ends within its file.");
  }
  co_return std::string_view();
}

// Requires: `buffer_` starts with the delimiter.
Task<> FormReader::SkipLaterFields() {
  do {
    CheckFieldsSize(buffer_.size());
    if (input_.empty()) input_ = co_await body_.Read();
  } while (AppendInput());
  consumed_size_ = delimiter_.size();
  while (!std::string_view(buffer_).substr(consumed_size_).starts_with("--")) {
    // Otherwise the boundary occurs within the file, which must not be cut there.
    if (!std::string_view(buffer_).substr(consumed_size_).starts_with("\r\n")) {
      throw S3Error(kMalformedPostRequest, "A boundary of the form is followed by neither a line break nor '--'.");
    }
    const std::string part_header = co_await ReadUntil("\r\n\r\n");
    if (boost::iequals(FindDispositionParameter(part_header, "name"), "file")) ThrowNotOneFile();
    co_await ReadUntil(delimiter_);
  }
}

}  // namespace kaskade::gateway
