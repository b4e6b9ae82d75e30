// Parses the input as a request document, and checks that any text survives being written and parsed.

#include "base/check.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"
#include "gateway/xml.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  namespace gateway = kaskade::gateway;
  const std::string_view text(data, size);
  if (gateway::IsValidUtf8(text)) {
    const std::string document = gateway::XmlWriter("A").Add("B", text).Finish().body;
    KASKADE_CHECK(gateway::ParseXml(document, "A").at(0).text == text);
  }
  try {
    for (const gateway::XmlElement& element : gateway::ParseXml(text, "A")) {
      KASKADE_CHECK(gateway::IsValidUtf8(element.text));
    }
  } catch (const gateway::S3Error& error) {
    KASKADE_CHECK(error.code() == gateway::kMalformedXml);
  }
  return 0;
}
