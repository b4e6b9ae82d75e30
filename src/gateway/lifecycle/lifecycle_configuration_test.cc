#include "gateway/lifecycle/lifecycle_configuration.h"

#include <gtest/gtest.h>

#include "gateway/s3_error.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kRevision = "0123456789abcdef";

LifecycleConfiguration ParseRule(std::string_view elements) {
  return LifecycleConfiguration::Parse(
      fmt::format("<LifecycleConfiguration><Rule><Status>Enabled</Status>{}</Rule></LifecycleConfiguration>", elements),
      std::string(kRevision));
}

std::string GetErrorName(std::string_view elements) {
  try {
    ParseRule(elements);
  } catch (const S3Error& error) {
    return std::string(error.code().name);
  }
  return "none";
}

TEST(LifecycleConfigurationTest, StoredDocumentKeepsThePrefixAndTheSizes) {
  const std::string document =
      ParseRule(
          "<Filter><And><Prefix> a&amp;&#xd;</Prefix><ObjectSizeGreaterThan>1</ObjectSizeGreaterThan>"
          "<ObjectSizeLessThan>3</ObjectSizeLessThan></And></Filter><Expiration><Days>2</Days></Expiration>")
          .FormatDocument();
  const LifecycleConfiguration configuration = LifecycleConfiguration::ParseDocument(document);
  EXPECT_EQ(configuration.FormatDocument(), document);
  const LifecycleRule& rule = configuration.rules.at(0);
  EXPECT_TRUE(rule.Matches(" a&\rb", 2));
  EXPECT_FALSE(rule.Matches("a&\rb", 2));
  for (const std::optional<uint64_t> size : {std::optional<uint64_t>(), {1}, {3}})
    EXPECT_FALSE(rule.Matches(" a&\r", size));
}

TEST(LifecycleConfigurationTest, RefusesEveryRuleThatItWouldNotEnforceAsWritten) {
  const std::string expiration = "<Expiration><Days>1</Days></Expiration>";
  for (const auto& [elements, name] : std::vector<std::pair<std::string, std::string>>{
           {"<Filter/>" + expiration, "none"},
           {"<Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>" + expiration, "NotImplemented"},
           {"<Filter><And><Prefix/><Tag><Key>k</Key></Tag></And></Filter>" + expiration, "NotImplemented"},
           {"<Filter/><Transition><Days>1</Days></Transition>" + expiration, "NotImplemented"},
           {"<Filter/><NoncurrentVersionExpiration/>" + expiration, "MalformedXML"},
           {"<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>"
            "<NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>",
            "NotImplemented"},
           {"<Filter/><Expiration><Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></"
            "Expiration>",
            "MalformedXML"},
           {"<Filter/><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>", "NotImplemented"},
           {expiration, "MalformedXML"},
           {"<Filter>logs/</Filter>" + expiration, "MalformedXML"},
           {"<Filter><prefix>logs/</prefix></Filter>" + expiration, "MalformedXML"},
           {"<Filter><Prefix><Key>logs/</Key></Prefix></Filter>" + expiration, "MalformedXML"},
           {"<Prefix>a</Prefix><Prefix>b</Prefix>" + expiration, "MalformedXML"},
           {"<Prefix>a</Prefix><Filter/>" + expiration, "MalformedXML"},
           {"<Filter/><Expiration/>", "MalformedXML"},
           {"<Filter/><Expiration><Days>-1</Days></Expiration>", "InvalidArgument"},
           {"<Filter/><Expiration><Days>4294967297</Days></Expiration>", "InvalidArgument"},
           {"<Filter/>", "InvalidRequest"}}) {
    EXPECT_EQ(GetErrorName(elements), name) << elements;
  }
}

}  // namespace
}  // namespace kaskade::gateway
