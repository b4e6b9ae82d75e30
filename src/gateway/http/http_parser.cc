#include "gateway/http/http_parser.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>

#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

namespace beast = boost::beast;

// The size of "0\r\n\r\n". Beast consumes the last chunk and the trailers at once, so at least this many bytes of an
// unfinished chunked body are unparsed. It asserts that it has them when it resumes parsing the last chunk.
constexpr size_t kMinChunkedInputSize = 5;

[[noreturn]] void ThrowHeaderTooLarge() {
  throw S3Error(kHeaderSectionTooLarge, "The header section exceeds {} bytes.", kMaxHeaderSize);
}

// RFC 9112, section 3.2.2: the authority of a target that is a URL replaces the Host.
void ConvertAbsoluteTarget(HttpRequest& request) {
  const std::string start = ConvertToLowercase(std::string_view(request.target).substr(0, 8));
  const bool is_https = start == "https://";
  if (!is_https && !start.starts_with("http://")) return;
  const size_t begin = is_https ? 8 : 7;
  const size_t end = std::min(request.target.find_first_of("/?", begin), request.target.size());
  std::string authority = request.target.substr(begin, end - begin);
  if (authority.empty() || authority.find('@') != std::string::npos) {
    throw S3Error(kInvalidUri, "The URL in the request line must have a host, and no user name.");
  }
  request.target.erase(0, end);
  if (!request.target.starts_with('/')) request.target.insert(0, "/");
  // Clients sign a Host without the default port.
  const auto host = FindField(request.headers, "host");
  if (host && authority == fmt::format("{}:{}", *host, is_https ? 443 : 80)) return;
  std::erase_if(request.headers, [](const Field& header) { return header.name == "host"; });
  request.headers.push_back({"host", std::move(authority)});
}

}  // namespace

class HttpParser::Implementation final : public beast::http::basic_parser<true> {
 public:
  Implementation() {
    header_limit(kMaxHeaderSize);
    body_limit(std::numeric_limits<uint64_t>::max());
    request.headers.reserve(16);
  }

  // Returns false if `input` is too short for any progress.
  bool Parse(std::string_view& input) {
    if (input.empty() || (chunked() && input.size() < kMinChunkedInputSize)) return false;
    beast::error_code error;
    const size_t size = put(boost::asio::buffer(input.data(), input.size()), error);
    input.remove_prefix(size);
    const bool incomplete = error == beast::http::error::need_more;
    if (error == beast::http::error::header_limit || (incomplete && input.size() > kMaxHeaderSize)) {
      ThrowHeaderTooLarge();
    }
    if (error && !incomplete) throw S3Error(kBadRequest, "The HTTP request is malformed: {}.", error.message());
    if (has_s3_trailer_) throw S3Error(kMalformedTrailer, "A checksum must be in a header or an aws-chunked trailer.");
    return !incomplete;
  }

  HttpRequest request;
  std::string_view body;
  bool is_http_1_0 = false;

 private:
  using Error = beast::error_code;
  using View = beast::string_view;

  void on_request_impl(beast::http::verb /*verb*/, View method, View target, int version, Error& /*error*/) override {
    is_http_1_0 = version < 11;
    request.method = method;
    request.target = target;
  }

  void on_field_impl(beast::http::field /*field*/, View name, View value, Error& /*error*/) override {
    std::string lowercase_name = ConvertToLowercase(name);
    if (is_header_done()) {
      // HTTP trailers are not signed, and S3 defines none.
      has_s3_trailer_ |= lowercase_name.starts_with("x-amz-") || lowercase_name == "content-md5";
      return;
    }
    const auto existing = std::ranges::find(request.headers, lowercase_name, &Field::name);
    if (existing == request.headers.end()) {
      request.headers.push_back({std::move(lowercase_name), value});
    } else {
      existing->value.append(",").append(value);
    }
  }

  size_t on_body_impl(View data, Error& /*error*/) override {
    body = data;
    return data.size();
  }

  size_t on_chunk_body_impl(uint64_t /*remaining*/, View data, Error& error) override {
    return on_body_impl(data, error);
  }

  void on_response_impl(int /*status*/, View /*reason*/, int /*version*/, Error& /*error*/) override {}
  void on_header_impl(Error& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*size*/, Error& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, View /*extensions*/, Error& /*error*/) override {}
  void on_finish_impl(Error& /*error*/) override {}

  bool has_s3_trailer_ = false;
};

HttpParser::HttpParser(HttpPeer peer) : implementation_(std::make_unique<Implementation>()) {
  implementation_->request.peer = peer;
}

HttpParser::~HttpParser() = default;

bool HttpParser::ParseHeader(std::string_view& input) {
  // Beast applies its limit to the request line and to the headers apart, so it gets a complete section or nothing.
  if (input.substr(0, kMaxHeaderSize).find("\r\n\r\n") == std::string_view::npos) {
    if (input.size() < kMaxHeaderSize) return false;
    ThrowHeaderTooLarge();
  }
  Implementation& parser = *implementation_;
  if (!parser.Parse(input) || !parser.is_header_done()) throw S3Error(kBadRequest, "The HTTP header is malformed.");
  HttpRequest& request = parser.request;
  if (!request.target.starts_with('/')) ConvertAbsoluteTarget(request);
  // RFC 9110, section 10.1.1: HTTP/1.0 has no interim responses.
  request.expects_continue =
      !parser.is_http_1_0 && ConvertToLowercase(FindField(request.headers, "expect").value_or("")) == "100-continue";
  if (parser.content_length()) request.content_length = *parser.content_length();
  request.chunked = parser.chunked();
  if (const auto encoding = FindField(request.headers, "transfer-encoding")) {
    if (ConvertToLowercase(*encoding) != "chunked" || !request.chunked) {
      throw S3Error(kNotImplemented, "Transfer-Encoding '{}' is not supported.", *encoding);
    }
  }
  return true;
}

std::string_view HttpParser::ParseBody(std::string_view& input) {
  Implementation& parser = *implementation_;
  parser.body = {};
  while (parser.body.empty() && !parser.is_done() && parser.Parse(input)) {
  }
  return parser.body;
}

// RFC 9112, section 3.2. Repeated headers have been joined with commas.
void HttpParser::ValidateHost() const {
  const auto host = FindField(implementation_->request.headers, "host");
  if (host ? host->find(',') != std::string_view::npos : !implementation_->is_http_1_0) {
    throw S3Error(kBadRequest, "The request needs exactly one Host header.");
  }
}

const HttpRequest& HttpParser::GetRequest() const { return implementation_->request; }
bool HttpParser::IsDone() const { return implementation_->is_done(); }
uint64_t HttpParser::GetRemainingBodySize() const { return implementation_->content_length_remaining().value_or(0); }
bool HttpParser::IsKeepAlive() const { return implementation_->keep_alive(); }

}  // namespace kaskade::gateway
