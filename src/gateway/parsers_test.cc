#include <gtest/gtest.h>

#include "base/random.h"
#include "gateway/auth/aws_chunked.h"
#include "gateway/http/date.h"
#include "gateway/http/http_parser.h"
#include "gateway/operations.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

std::string GetErrorName(const std::function<void()>& function) {
  try {
    function();
    return "OK";
  } catch (const S3Error& error) {
    return std::string(error.code().name);
  }
}

TEST(DigestTest, CrcsHaveTheirPublishedCheckValues) {
  EXPECT_EQ(EncodeHex(ComputeDigest(Algorithm::kCrc32, "123456789")), "cbf43926");
  EXPECT_EQ(EncodeHex(ComputeDigest(Algorithm::kCrc32c, "123456789")), "e3069283");
  EXPECT_EQ(EncodeHex(ComputeDigest(Algorithm::kCrc64Nvme, "123456789")), "ae8b14860a799888");
}

TEST(DigestTest, CombinedAndIncrementalCrcsEqualThatOfTheWhole) {
  std::string data(1000, 0);
  for (char& byte : data) FillRandom(&byte, 1);
  for (const Algorithm algorithm : {Algorithm::kCrc32, Algorithm::kCrc32c, Algorithm::kCrc64Nvme}) {
    for (const size_t size : {0, 1, 13, 512, 1000}) {
      const std::string first = data.substr(0, size);
      const std::string second = data.substr(size);
      Hasher hasher(algorithm);
      hasher.Update(first);
      hasher.Update(second);
      EXPECT_EQ(hasher.Finish(), ComputeDigest(algorithm, data));
      EXPECT_EQ(
          CombineCrcs(algorithm, ComputeDigest(algorithm, first), ComputeDigest(algorithm, second), second.size()),
          ComputeDigest(algorithm, data));
    }
  }
}

TEST(TextTest, RejectsMalformedEncodings) {
  for (const char* text : {"%", "%4", "a%4", "%4g", "%-1"}) EXPECT_FALSE(DecodeUri(text, UriComponent::kPath)) << text;
  for (const char* text : {"\xC0\x80", "\xED\xA0\x80", "\xFF", "\xE2\x82"}) EXPECT_FALSE(IsValidUtf8(text));
  EXPECT_EQ(DecodeUri("a+b%2B", UriComponent::kPath), "a+b+");
  EXPECT_EQ(DecodeUri("a+b%2B", UriComponent::kQuery), "a b+");
}

TEST(TextTest, DatesRoundTrip) {
  constexpr uint64_t kUnixUs = 784'111'777'000'000;
  EXPECT_EQ(FormatHttpDate(kUnixUs), "Sun, 06 Nov 1994 08:49:37 GMT");
  for (const std::string& text : {FormatHttpDate(kUnixUs), FormatIsoDate(kUnixUs), std::string("19941106T084937Z")}) {
    EXPECT_EQ(ParseDate(text), 784'111'777) << text;
  }
  for (const char* text :
       {"Sunday, 06-Nov-94 08:49:37 GMT", "Sun Nov  6 08:49:37 1994", "Sun, 06 Nov 1994 08:49:37 +0000"}) {
    EXPECT_EQ(ParseDate(text), 784'111'777) << text;
  }
  EXPECT_FALSE(ParseDate("Sun, 31 Nov 1994 08:49:37 GMT"));
  EXPECT_FALSE(ParseDate("19941106T084937Zx"));
}

TEST(RangeTest, ResolvesAsHttpSpecifies) {
  const auto resolve = [](std::string_view header) -> std::string {
    const std::optional<RangeHeader> range = ParseRange(header);
    if (!range) return "ignored";
    const std::optional<ByteRange> bytes = range->Resolve(10);
    return bytes ? fmt::format("{}+{}", bytes->offset, bytes->length) : "unsatisfiable";
  };
  EXPECT_EQ(resolve("bytes=2-4"), "2+3");
  EXPECT_EQ(resolve("bytes=2-"), "2+8");
  EXPECT_EQ(resolve("bytes=-3"), "7+3");
  EXPECT_EQ(resolve("bytes=-30"), "0+10");
  EXPECT_EQ(resolve("bytes=0-18446744073709551615"), "0+10");
  for (const char* header : {"bytes=10-", "bytes=-0"}) EXPECT_EQ(resolve(header), "unsatisfiable");
  for (const char* header : {"bytes=4-2", "bytes=-", "bytes=1", "bytes=0-1,3-4"}) EXPECT_EQ(resolve(header), "ignored");
}

TEST(S3RequestTest, TakesTheBucketFromTheHostOrThePath) {
  const auto parse = [](const char* host, const char* target) {
    const HttpRequest http{"GET", target, {{"host", host}}};
    const S3Request request = ParseS3Request(http, {"test", "s3.test"});
    return request.bucket + "|" + request.key;
  };
  EXPECT_EQ(parse("s3.test:9000", "/clips//a/../b%2F"), "clips|/a/../b/");
  EXPECT_EQ(parse("my.clips.S3.test:9000", "/a/b?x"), "my.clips|a/b");
  EXPECT_EQ(parse("other-test", "/a/b"), "a|b");
  EXPECT_EQ(parse("clips.s3.test.", "/a/b"), "clips|a/b");
  for (const char* host : {"127.0.0.1:9000", "[::ffff:127.0.0.1]:9000", "localhost", "s3.example.com"}) {
    EXPECT_EQ(parse(host, "/a/b"), "a|b") << host;
  }
  for (const char* host : {"clips.s3.example.com", "clips.localhost:9000", "clips.127.0.0.1", "s3.clips.localhost",
                           "clips.s3.test..", ".test"}) {
    EXPECT_EQ(GetErrorName([&] { parse(host, "/a/b"); }), "InvalidRequest") << host;
  }
  EXPECT_EQ(GetErrorName([&] { parse("test", "/a/%FF"); }), "InvalidURI");
}

TEST(S3RequestTest, DomainsAreHostNamesAndIncludeTheListeningHost) {
  EXPECT_EQ(*ParseDomains({"S3.test."}, "a.test:80"), (std::vector<std::string>{"s3.test", "a.test"}));
  for (const char* name : {"", "s3.test:9000", "http://s3.test", "*.s3.test", ".s3.test", "a.test,b.test"}) {
    EXPECT_FALSE(ParseDomains({name}, "a.test:80").ok()) << name;
  }
}

TEST(S3RequestTest, CopySourceHasNoParameterExceptTheVersion) {
  EXPECT_EQ(ParseCopySource("b%2Fa+b%2Bc").key, "a b+c");
  EXPECT_EQ(ParseCopySource("/b/a%3Fb?versionId=null").key, "a?b");
  for (const char* source : {"b/a?", "b/a?b", "b/a?partNumber=1", "b/a?versionId=1", "b/a?versionId=null&a"}) {
    EXPECT_EQ(GetErrorName([&] { ParseCopySource(source); }), "InvalidArgument") << source;
  }
}

// Returns the name of the operation, or that of the error.
std::string RouteRequest(const std::string& method, const std::string& target, std::vector<Field> headers = {}) {
  const HttpRequest http{method, target, std::move(headers)};
  std::string name;
  const std::string error = GetErrorName([&] {
    const S3Request request = ParseS3Request(http, {});
    const Operation* operation = MatchOperation(request);
    if (operation == nullptr) RefuseUnmatchedRequest(request);
    ValidateRequest(*operation, request);
    name = operation->name;
  });
  return name.empty() ? error : name;
}

TEST(OperationsTest, ReadIgnoresLabelsButNoSubresource) {
  for (const std::string query : {"cache=1", "1700000000", "a1b2c3", "_=1", "utm_term=", "x-user", "x-id=GetObject"}) {
    EXPECT_EQ(RouteRequest("GET", "/b/k?" + query), "GetObject") << query;
    EXPECT_EQ(RouteRequest("HEAD", "/b/k?" + query), "HeadObject") << query;
  }
  for (const std::string query : {"futureFeature", "futureFeature=", "acl=1", "policy", "versionid=7", "prefix=a",
                                  "response-etag=a", "range=bytes%3D0-1"}) {
    for (const char* method : {"GET", "HEAD"})
      EXPECT_EQ(RouteRequest(method, "/b/k?" + query), "NotImplemented") << query;
  }
  EXPECT_EQ(RouteRequest("GET", "/b?_=1", {{"if-none-match", "a"}}), "ListObjects");
  EXPECT_EQ(RouteRequest("GET", "/b?prefx=a"), "NotImplemented");
  EXPECT_EQ(RouteRequest("GET", "/b/k?attributes", {{"if-match", "a"}}), "NotImplemented");
}

TEST(OperationsTest, RefusesContradictionsAndUnknownValues) {
  for (const char* target : {"/b?prefix=a&prefix=b", "/b?list-type=2&fetch-owner=yes", "/b?list-type=3",
                             "/b?encoding-type=base64", "/b/k?x-amz-checksum-mode=ON"}) {
    EXPECT_EQ(RouteRequest("GET", target), "InvalidArgument") << target;
  }
  EXPECT_EQ(RouteRequest("PUT", "/b/k?x-amz-meta-a=1", {{"x-amz-meta-a", "2"}}), "InvalidArgument");
  EXPECT_EQ(RouteRequest("PUT", "/b/k?x-id=CopyObject"), "InvalidRequest");
  EXPECT_EQ(RouteRequest("POST", "/b/k?uploadId=1", {{"x-amz-checksum-type", "full"}}), "InvalidRequest");
  EXPECT_EQ(RouteRequest("PATCH", "/b/k"), "MethodNotAllowed");
}

TEST(OperationsTest, RefusesAChecksumOrConditionThatItWouldNotVerify) {
  for (const char* name : {"x-amz-checksum-crc32", "x-amz-trailer", "x-amz-copy-source-if-range", "range"}) {
    for (const char* target : {"/b/k", "/b/k?uploadId=1&partNumber=1"}) {
      EXPECT_EQ(RouteRequest("PUT", target, {{"x-amz-copy-source", "b/a"}, {name, "x"}}), "NotImplemented") << name;
    }
    EXPECT_EQ(RouteRequest("POST", "/b/k?uploads", {{name, "x"}}), "NotImplemented") << name;
    EXPECT_EQ(RouteRequest("DELETE", "/b/k", {{name, "x"}}), "NotImplemented") << name;
  }
}

TEST(OperationsTest, IgnoresAHeaderThatAsksNothingOfTheOperation) {
  EXPECT_EQ(RouteRequest("PUT", "/b/k", {{"x-amz-metadata-directive", "REPLACE"}}), "PutObject");
  EXPECT_EQ(RouteRequest("POST", "/b/k?uploads", {{"x-amz-tagging-directive", "COPY"}}), "CreateMultipartUpload");
  for (const char* name : {"x-amz-meta-mode", "x-amz-acl", "x-amz-storage-class", "x-amz-tagging"}) {
    EXPECT_EQ(RouteRequest("HEAD", "/b/k", {{name, "x"}}), "HeadObject") << name;
    EXPECT_EQ(RouteRequest("DELETE", "/b/k", {{name, "x"}}), "DeleteObject") << name;
    EXPECT_EQ(RouteRequest("POST", "/b/k?uploadId=1", {{name, "x"}}), "NotImplemented") << name;
  }
}

TEST(OperationsTest, RefusesWhatItWouldOtherwiseIgnore) {
  EXPECT_EQ(RouteRequest("PUT", "/b/k", {{"x-amz-acl", "private"}}), "PutObject");
  for (const char* target :
       {"/b/k?acl", "/b/k?tagging", "/b/k?partNumber=1", "/b/k?X-Amz-Acl=public-read", "/b?website"}) {
    EXPECT_EQ(RouteRequest("PUT", target), "NotImplemented") << target;
  }
  for (const char* name : {"x-amz-server-side-encryption", "x-amz-tagging", "content-range", "if-unmodified-since"}) {
    EXPECT_EQ(RouteRequest("PUT", "/b/k", {{name, "x"}}), "NotImplemented") << name;
  }
  EXPECT_EQ(RouteRequest("DELETE", "/b?replication"), "NotImplemented");
  EXPECT_EQ(RouteRequest("DELETE", "/b/k?tagging"), "NotImplemented");
}

TEST(XmlTest, TextRoundTripsByteForByte) {
  for (const std::string& key : {std::string(" "), std::string("a\0b", 3), std::string("<&>\"'\r\n\t]]>&amp;")}) {
    const std::string document = XmlWriter("Delete").Open("Object").Add("Key", key).Finish().body;
    EXPECT_EQ(FindField(ParseXml(document, "Delete").at(0).children, "Key"), key);
  }
}

TEST(XmlTest, RefusesAmbiguousDocuments) {
  for (const char* document : {"", "<B/>", "<A/><A/>", "<!DOCTYPE A [<!ENTITY e 'x'>]><A/>", "<A><B>&e;</B></A>",
                               "<A><B>a&b</B></A>", "<A><B>&#xD800;</B></A>", "<A><B><C>a<D/>b</C></B></A>"}) {
    EXPECT_EQ(GetErrorName([&] { ParseXml(document, "A"); }), "MalformedXML") << document;
  }
}

TEST(HttpParserTest, RefusesAmbiguousFraming) {
  for (const char* headers : {"Content-Length: 1\r\nContent-Length: 2", "Content-Length: -1", "A B: c",
                              "Content-Length: 1\r\nTransfer-Encoding: chunked", "Transfer-Encoding: gzip",
                              "Transfer-Encoding: chunked\r\nContent-Length: 1"}) {
    const std::string request = fmt::format("PUT /a HTTP/1.1\r\n{}\r\n\r\n", headers);
    std::string_view input = request;
    EXPECT_NE(GetErrorName([&] { HttpParser().ParseHeader(input); }), "OK") << headers;
  }
}

// Passes the first `first_size` bytes of `encoded`, and then one byte at a time. Returns the decoded body.
std::string ParseChunkedBody(std::string_view encoded, size_t first_size) {
  HttpParser parser;
  std::string_view input = "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_TRUE(parser.ParseHeader(input));
  std::string body;
  input = encoded.substr(0, 0);
  for (const char* end = input.data() + first_size; end <= encoded.end(); ++end) {
    input = {input.data(), end};
    for (std::string_view data = "-"; !data.empty();) body += data = parser.ParseBody(input);
  }
  EXPECT_TRUE(parser.IsDone() && input.empty());
  return body;
}

TEST(HttpParserTest, ParsesChunkedBodiesSplitAtEveryByte) {
  for (const auto& [chunks, expected] :
       {std::pair{"", ""}, {"1\r\na\r\n", "a"}, {"2;x=y\r\nab\r\n1\r\nc\r\n", "abc"}}) {
    for (const char* ending : {"0\r\n\r\n", "00\r\n\r\n", "0;x\r\n\r\n", "0\r\na:b\r\nc: d\r\n\r\n"}) {
      const std::string encoded = std::string(chunks) + ending;
      for (size_t size = 0; size <= encoded.size(); ++size) EXPECT_EQ(ParseChunkedBody(encoded, size), expected);
    }
  }
}

TEST(HttpParserTest, RefusesMalformedChunkedBodiesSplitAtEveryByte) {
  for (const std::string_view encoded :
       {"0\r\nx\x13\r\n\r\n", "0\r\n\rx\r\n\r\n", "x\r\n\r\n", "1\r\nab\r\n0\r\n\r\n"}) {
    for (size_t size = 0; size <= encoded.size(); ++size) {
      EXPECT_EQ(GetErrorName([&] { ParseChunkedBody(encoded, size); }), kBadRequest.name) << encoded;
    }
  }
}

// The request and its signatures are the chunked upload example of the Amazon S3 API reference.
class SignedChunksTest : public testing::Test {
 protected:
  static std::string Decode(const std::string& body, size_t piece_size) {
    const HttpRequest http{
        "PUT",
        "/examplebucket/chunkObject.txt",
        {{"host", "s3.amazonaws.com"},
         {"x-amz-date", "20130524T000000Z"},
         {"x-amz-storage-class", "REDUCED_REDUNDANCY"},
         {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"},
         {"content-encoding", "aws-chunked"},
         {"x-amz-decoded-content-length", "66560"},
         {"content-length", "66824"},
         {"authorization",
          "AWS4-HMAC-SHA256 Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders=content-encoding;"
          "content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class,"
          "Signature=4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"}}};
    Authenticator authenticator(S3Credentials{{"EXAMPLE", {"wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}}});
    AwsChunkedDecoder decoder(
        authenticator.Authenticate(ParseS3Request(http, {"s3.amazonaws.com"}), 1'369'353'600).chain, "");
    std::string payload;
    for (size_t offset = 0; offset < body.size(); offset += piece_size) {
      std::string_view piece = std::string_view(body).substr(offset, piece_size);
      while (!piece.empty()) payload += decoder.Decode(piece);
    }
    decoder.Finish();
    return payload;
  }

  const std::string first_ =
      "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" +
      std::string(65536, 'a') + "\r\n";
  const std::string second_ =
      "400;chunk-signature=0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" +
      std::string(1024, 'a') + "\r\n";
  const std::string last_ =
      "0;chunk-signature=b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n";
};

TEST_F(SignedChunksTest, DecodesInPiecesOfAnySize) {
  for (const size_t size : {1, 7, 100'000}) EXPECT_EQ(Decode(first_ + second_ + last_, size), std::string(66560, 'a'));
}

TEST_F(SignedChunksTest, RefusesChangedDroppedAndTruncatedChunks) {
  std::string changed = second_;
  changed[200] = 'b';
  EXPECT_EQ(GetErrorName([&] { Decode(first_ + changed + last_, 999); }), "SignatureDoesNotMatch");
  EXPECT_EQ(GetErrorName([&] { Decode(first_ + last_, 999); }), "SignatureDoesNotMatch");
  EXPECT_EQ(GetErrorName([&] { Decode(first_ + second_, 999); }), "IncompleteBody");
}

TEST(CredentialsTest, AcceptsWindowsFilesAndNeverQuotesASecret) {
  const auto credentials = ParseS3Credentials("\xEF\xBB\xBF# Comment\r\n\r\nreader\t0123456789abcdef read-only\r\n");
  ASSERT_TRUE(credentials.ok());
  EXPECT_EQ(credentials->at("reader").secret, "0123456789abcdef");
  EXPECT_TRUE(credentials->at("reader").read_only);
  EXPECT_EQ(ParseS3Credentials("\nkey 0123456789abcdef").status().message(),
            "line 2: expected an access key, a secret key, and read-write or read-only");
  EXPECT_TRUE(ParseS3Credentials("# None")->empty());
  EXPECT_TRUE(ParseS3Credentials("# Comment\rkey 0123456789abcdef read-only\r").ok());
}

TEST(CredentialsTest, ScopesLimitAKeyToBucketsAndPrefixes) {
  const S3Credential key = ParseS3Credentials("key 0123456789abcdef read-write logs clips/a%20b+/")->at("key");
  EXPECT_TRUE(key.CoversPrefix("logs", "") && key.CoversPrefix("clips", "a b+/c") && key.OverlapsBucket("clips"));
  EXPECT_FALSE(key.CoversPrefix("clips", "a b+") || key.CoversPrefix("logs2", "") || key.OverlapsBucket("clip"));
  for (const char* scope : {"/", "*", "s3://clips", "clips/*", "clips/100%", "clips/%FF", "clips,logs", "# Comment"}) {
    const Status status = ParseS3Credentials(fmt::format("key 0123456789abcdef read-only {}", scope)).status();
    EXPECT_TRUE(status.message().starts_with("line 1: field 4: ")) << scope;
  }
}

TEST(CredentialsTest, RefusesSyntaxThatWouldBecomePartOfTheSecret) {
  for (const char* secret : {"\"0123456789abcdef\"", "'0123456789abcdef'", "\u201C0123456789abcdef\u201D",
                             "0123456789abcdef\u00A0", "0123456789abcdef,"}) {
    const Status status = ParseS3Credentials(fmt::format("key {} read-only", secret)).status();
    EXPECT_TRUE(status.message().starts_with("line 1: write the secret key")) << secret;
  }
  EXPECT_EQ(ParseS3Credentials("key 0123456789/+=#,!$ read-only")->at("key").secret, "0123456789/+=#,!$");
}

}  // namespace
}  // namespace kaskade::gateway
