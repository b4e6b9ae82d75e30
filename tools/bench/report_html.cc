#include "bench/report_html.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <sstream>

#include "base/log.h"
#include "bench/histogram.h"
#include "bench/report_text.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

// In pixels.
constexpr double kSingleWidth = 1000;
constexpr double kPanelWidth = 600;
constexpr double kHeight = 420;
constexpr double kLeftMargin = 66;
constexpr double kRightMargin = 18;
constexpr double kTop = 36;
constexpr double kBottom = 350;

struct Series {
  const char* field;
  const char* label;
  const char* color;
};

constexpr auto kSeries = std::to_array<Series>({{"write_p50_ms", "median write", "#f0b27a"},
                                                {"read_p50_ms", "median read", "#8ec4e8"},
                                                {"write_max_ms", "longest write", "#c0392b"},
                                                {"read_max_ms", "longest read", "#1a5c96"}});

// The range of the vertical axis, as powers of ten of milliseconds.
struct Scale {
  int low = 0;
  int high = 2;

  double GetY(double wait_ms) const {
    return kBottom -
           (kBottom - kTop) * std::clamp((std::log10(std::max(wait_ms, 1e-6)) - low) / (high - low), 0.0, 1.0);
  }
};

// Appends an element. pugixml escapes `text` and the attribute values.
pugi::xml_node AddElement(pugi::xml_node parent, const char* name,
                          std::initializer_list<std::pair<const char*, std::string>> attributes = {},
                          const std::string& text = "") {
  pugi::xml_node element = parent.append_child(name);
  for (const auto& [attribute, value] : attributes) element.append_attribute(attribute) = value.c_str();
  if (!text.empty()) element.text() = EscapeText(text).c_str();
  return element;
}

pugi::xml_node AddPath(pugi::xml_node parent, const std::string& path, const char* color) {
  return AddElement(parent, "path", {{"d", path}, {"stroke", color}, {"fill", "none"}, {"stroke-linejoin", "round"}});
}

void AddText(pugi::xml_node parent, double x, double y, const char* anchor, const std::string& text, int angle = 0) {
  AddElement(parent, "text",
             {{"transform", fmt::format("translate({:.1f} {:.1f}) rotate({})", x, y, angle)}, {"text-anchor", anchor}},
             text);
}

Scale ComputeScale(const std::vector<Json>& reports) {
  Scale scale;
  for (const Json& report : reports) {
    for (const Series& series : kSeries) {
      for (const Json& value : report.at("timeline").at(series.field)) {
        if (value.is_null() || value.get<double>() <= 0 || value.get<double>() >= kInfiniteMs) continue;
        const double exponent = std::log10(value.get<double>());
        scale.low = std::min(scale.low, static_cast<int>(std::floor(exponent)));
        scale.high = std::max(scale.high, static_cast<int>(std::ceil(exponent)));
      }
    }
  }
  return scale;
}

void DrawPanel(pugi::xml_node panel, const Json& report, const Scale& scale, double width) {
  const double right = width - kRightMargin;
  const double duration_s = std::max(report.at("duration_s").get<double>(), 0.001);
  const auto get_x = [&](double time_s) { return kLeftMargin + (right - kLeftMargin) * time_s / duration_s; };
  AddText(AddElement(panel, "g", {{"font-weight", "bold"}}), kLeftMargin, kTop - 14, "start", FormatTitle(report));

  for (int exponent = scale.low; exponent <= scale.high; ++exponent) {
    const double wait_ms = std::pow(10, exponent);
    AddPath(panel, fmt::format("M{} {:.1f}H{}", kLeftMargin, scale.GetY(wait_ms), right), "#ddd");
    AddText(panel, kLeftMargin - 6, scale.GetY(wait_ms) + 4, "end",
            exponent < 3 ? fmt::format("{:g} ms", wait_ms) : fmt::format("{:g} s", wait_ms / 1000));
  }
  double tick_s = std::pow(10, std::floor(std::log10(duration_s)) - 1);
  for (const double factor : {2.0, 2.5, 2.0}) tick_s *= duration_s / tick_s > 10 ? factor : 1;
  for (int tick = 0; tick * tick_s <= duration_s; ++tick) {
    AddText(panel, get_x(tick * tick_s), kBottom + 18, "middle", fmt::format("{:g} s", tick * tick_s));
  }

  pugi::xml_node marks = AddElement(panel, "g", {{"fill", "#555"}, {"stroke-dasharray", "3 3"}, {"font-size", "11"}});
  double label_x = 0;
  for (const Json& fault : report.at("faults")) {
    const double x = get_x(fault.at("at_s").get<double>());
    AddPath(marks, fmt::format("M{:.1f} {}V{}", x, kTop, kBottom), "#999");
    label_x = std::max(x + 5, label_x + 12);
    AddText(marks, label_x, kTop + 3, "start",
            fault.at("action").get<std::string>() + " " + fault.at("target").get<std::string>(), 90);
  }

  const Json& timeline = report.at("timeline");
  double legend_x = kLeftMargin;
  for (const Series& series : kSeries) {
    std::string path;
    double time_s = 0;
    for (const Json& value : timeline.at(series.field)) {
      if (!value.is_null()) {
        path +=
            fmt::format("{}{:.1f} {:.1f}", path.empty() ? 'M' : 'L', get_x(time_s), scale.GetY(value.get<double>()));
      }
      time_s += timeline.at("step_s").get<double>();
    }
    AddPath(panel, path, series.color);
    AddPath(panel, fmt::format("M{} {}h18", legend_x, kHeight - 24), series.color).append_attribute("stroke-width") = 3;
    AddText(panel, legend_x + 23, kHeight - 20, "start", series.label);
    legend_x += 128;
  }
}

void DrawPlot(pugi::xml_node parent, const std::vector<Json>& reports) {
  const double panel_width = reports.size() == 1 ? kSingleWidth : kPanelWidth;
  const double width = panel_width * static_cast<double>(reports.size());
  const pugi::xml_node svg = AddElement(parent, "svg",
                                        {{"xmlns", "http://www.w3.org/2000/svg"},
                                         {"viewBox", fmt::format("0 0 {} {}", width, kHeight)},
                                         {"font-family", "sans-serif"},
                                         {"font-size", "12"}});
  AddElement(svg, "title", {}, "The waits of requests, by their scheduled start");
  AddElement(svg, "rect", {{"width", "100%"}, {"height", "100%"}, {"fill", "white"}});
  const Scale scale = ComputeScale(reports);
  double x = 0;
  for (const Json& report : reports) {
    DrawPanel(AddElement(svg, "g", {{"transform", fmt::format("translate({} 0)", x)}}), report, scale, panel_width);
    x += panel_width;
  }
}

std::string Serialize(const pugi::xml_document& document) {
  std::ostringstream stream;
  document.save(stream, "", pugi::format_indent | pugi::format_no_declaration | pugi::format_no_empty_element_tags);
  return stream.str();
}

}  // namespace

std::string RenderPlot(const std::vector<Json>& reports) {
  pugi::xml_document document;
  DrawPlot(document, reports);
  return Serialize(document);
}

std::string RenderPage(const Json& report) {
  pugi::xml_document document;
  const pugi::xml_node html = AddElement(document, "html", {{"lang", "en"}});
  const pugi::xml_node head = AddElement(html, "head");
  AddElement(head, "meta", {{"charset", "utf-8"}});
  AddElement(head, "title", {}, FormatTitle(report));
  AddElement(head, "style", {},
             "body{font-family:sans-serif;max-width:90em;margin:2em auto;padding:0 1em}table{border-collapse:collapse}"
             "td,th{padding:.3em .7em;text-align:right;border-bottom:1px solid #ddd}");
  const pugi::xml_node body = AddElement(html, "body");
  DrawPlot(body, {report});
  const pugi::xml_node list = AddElement(body, "ul");
  for (const std::string& line : FormatSummaryLines(report)) AddElement(list, "li", {}, line);
  if (!report.at("faults").empty()) {
    const pugi::xml_node table = AddElement(body, "table");
    AddElement(table, "caption", {}, "Stalls in ms (p50/p99/max over the affected groups)");
    const char* cell_name = "th";
    for (const std::vector<std::string>& cells : FormatStallTable(report)) {
      const pugi::xml_node row = AddElement(table, "tr");
      for (const std::string& cell : cells) AddElement(row, cell_name, {}, cell);
      cell_name = "td";
    }
  }
  return "<!DOCTYPE html>\n" + Serialize(document);
}

}  // namespace kaskade
