#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/http/http.h"

namespace kaskade::gateway {

inline constexpr size_t kMaxXmlSize = size_t{4} << 20;

// Builds a response document. The name of an element must stay valid until it is closed.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name);

  XmlWriter& Open(std::string_view name);
  XmlWriter& Close();
  // Adds an element with escaped `text`. Control characters become character references, as in S3.
  XmlWriter& Add(std::string_view name, std::string_view text);
  XmlWriter& AddNumber(std::string_view name, uint64_t number) { return Add(name, std::to_string(number)); }
  XmlWriter& AddBoolean(std::string_view name, bool value) { return Add(name, value ? "true" : "false"); }
  XmlWriter& AddText(std::string_view text);

  // Closes all open elements, and returns the document as a response with status 200.
  HttpResponse Finish();

 private:
  std::string output_;
  std::vector<std::string_view> open_names_;
};

// A child of the root of a request document. Most of S3's request documents are no deeper than this.
struct XmlElement {
  std::string name;
  std::string text;
  std::vector<Field> children;
};

// Returns the children of the root, which must be called `root_name`. Throws MalformedXML. Expands only the five
// predefined entities and character references.
std::vector<XmlElement> ParseXml(std::string_view document, std::string_view root_name);

struct XmlNode {
  std::string name;
  std::string text;
  std::vector<XmlNode> children;
};

// Like ParseXml, for a document with up to 6 levels of elements. Returns the root.
XmlNode ParseXmlTree(std::string_view document, std::string_view root_name);

}  // namespace kaskade::gateway
