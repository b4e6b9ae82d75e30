#include "gateway/xml.h"

#include <array>
#include <boost/locale/utf.hpp>
#include <pugixml.hpp>

#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

namespace utf = boost::locale::utf;

// A completion lists up to 10,000 parts with up to 3 fields each, and each element has two tags.
constexpr ptrdiff_t kMaxTagCount = 100'000;

constexpr std::array<std::pair<std::string_view, char>, 5> kEntities = {
    {{"amp", '&'}, {"lt", '<'}, {"gt", '>'}, {"quot", '"'}, {"apos", '\''}}};

void AppendReference(std::string_view name, std::string& output) {
  for (const auto& [entity_name, character] : kEntities) {
    if (name != entity_name) continue;
    output += character;
    return;
  }
  std::optional<uint64_t> code_point;
  if (name.starts_with('#')) {
    code_point = name.starts_with("#x") ? ParseUnsigned(name.substr(2), 16) : ParseUnsigned(name.substr(1));
  }
  if (!code_point || *code_point > 0x10FFFF || !utf::is_valid_codepoint(*code_point)) {
    throw S3Error(kMalformedXml, "The XML has the unknown reference '&{};'.", name.substr(0, 32));
  }
  utf::utf_traits<char>::encode(*code_point, std::back_inserter(output));
}

// pugixml's own expansion would end the text at "&#0;" and keep unknown entities, so that a request named another key.
std::string GetText(pugi::xml_node element) {
  std::string text;
  for (const pugi::xml_node child : element.children()) {
    if (child.type() == pugi::node_cdata) text += child.value();
    if (child.type() != pugi::node_pcdata) continue;
    std::string_view rest = child.value();
    for (size_t start = rest.find('&'); start != std::string_view::npos; start = rest.find('&')) {
      text += TakeToken(rest, '&');
      if (rest.find(';') == std::string_view::npos) throw S3Error(kMalformedXml, "The XML has an unescaped '&'.");
      AppendReference(TakeToken(rest, ';'), text);
    }
    text += rest;
  }
  return text;
}

pugi::xml_node LoadRoot(pugi::xml_document& tree, std::string_view document, std::string_view root_name) {
  if (document.find('\0') != std::string_view::npos || !IsValidUtf8(document)) {
    throw S3Error(kMalformedXml, "The XML is not UTF-8 text.");
  }
  if (std::ranges::count(document, '<') > kMaxTagCount) {
    throw S3Error(kMalformedXml, "The XML has more than {} tags.", kMaxTagCount);
  }
  const pugi::xml_parse_result result = tree.load_buffer(
      document.data(), document.size(),
      pugi::parse_cdata | pugi::parse_eol | pugi::parse_ws_pcdata | pugi::parse_doctype, pugi::encoding_utf8);
  if (!result)
    throw S3Error(kMalformedXml, "The XML is malformed at byte {}: {}.", result.offset, result.description());
  const pugi::xml_node root = tree.first_child();
  if (root.type() != pugi::node_element || root.name() != root_name || !root.next_sibling().empty()) {
    throw S3Error(kMalformedXml, "The XML must consist of one <{}> element, without a DOCTYPE.", root_name);
  }
  return root;
}

XmlNode ConvertElement(pugi::xml_node element, int remaining_depth) {
  if (remaining_depth == 0) throw S3Error(kMalformedXml, "The element <{}> is nested too deeply.", element.name());
  XmlNode node{element.name(), GetText(element)};
  for (const pugi::xml_node child : element.children()) {
    if (child.type() == pugi::node_element) node.children.push_back(ConvertElement(child, remaining_depth - 1));
  }
  return node;
}

}  // namespace

XmlWriter::XmlWriter(std::string_view root_name) : open_names_{root_name} {
  output_ = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{}{}>", root_name,
      root_name == "Error" || root_name == "PostResponse" ? "" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
}

XmlWriter& XmlWriter::Open(std::string_view name) {
  output_.append("<").append(name).append(">");
  open_names_.push_back(name);
  return *this;
}

XmlWriter& XmlWriter::Close() {
  output_.append("</").append(open_names_.back()).append(">");
  open_names_.pop_back();
  return *this;
}

XmlWriter& XmlWriter::Add(std::string_view name, std::string_view text) { return Open(name).AddText(text).Close(); }

XmlWriter& XmlWriter::AddText(std::string_view text) {
  // A page of a listing has 100 KB of text, so plain runs are appended whole.
  static constexpr auto kNeedsReference = [] {
    std::array<bool, 256> table{};
    std::fill_n(table.begin(), 0x20, true);
    for (const auto& [name, character] : kEntities) table.at(character) = true;
    return table;
  }();
  const auto needs_reference = [](char character) { return kNeedsReference[static_cast<uint8_t>(character)]; };
  while (true) {
    const size_t plain_size = std::ranges::find_if(text, needs_reference) - text.begin();
    output_.append(text.substr(0, plain_size));
    if (plain_size == text.size()) return *this;
    const char character = text[plain_size];
    text.remove_prefix(plain_size + 1);
    const auto* entity = std::ranges::find(kEntities, character, &std::pair<std::string_view, char>::second);
    if (entity != kEntities.end()) {
      output_.append("&").append(entity->first).append(";");
    } else {
      output_ += fmt::format("&#x{:x};", static_cast<int>(character));
    }
  }
}

HttpResponse XmlWriter::Finish() {
  while (!open_names_.empty()) Close();
  HttpResponse response;
  response.AddHeader("Content-Type", "application/xml");
  response.body = std::move(output_);
  return response;
}

std::vector<XmlElement> ParseXml(std::string_view document, std::string_view root_name) {
  pugi::xml_document tree;
  const pugi::xml_node root = LoadRoot(tree, document, root_name);
  std::vector<XmlElement> elements;
  for (const pugi::xml_node node : root.children()) {
    if (node.type() != pugi::node_element) continue;
    XmlElement& element = elements.emplace_back(XmlElement{node.name(), GetText(node)});
    for (const pugi::xml_node child : node.children()) {
      if (child.type() != pugi::node_element) continue;
      if (!child.find_child([](pugi::xml_node nested) { return nested.type() == pugi::node_element; }).empty()) {
        throw S3Error(kMalformedXml, "The element <{}> must contain only text.", child.name());
      }
      element.children.push_back({child.name(), GetText(child)});
    }
  }
  return elements;
}

XmlNode ParseXmlTree(std::string_view document, std::string_view root_name) {
  pugi::xml_document tree;
  return ConvertElement(LoadRoot(tree, document, root_name), /*remaining_depth=*/6);
}

}  // namespace kaskade::gateway
