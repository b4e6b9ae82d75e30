#include "simulation/describe.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>

#include "base/log.h"
#include "simulation/scenario.h"

namespace kaskade::simulation {
namespace {

template <typename T>
std::string DescribeValue(const T& value);

template <typename Range>
std::string DescribeElements(const Range& range) {
  std::string text;
  for (const auto& element : range) text += (text.empty() ? "" : " ") + DescribeValue(element);
  return "[" + text + "]";
}

template <typename T>
std::string DescribeValue(const T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    return value ? "T" : "F";
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("#{}", static_cast<int>(value));
  } else if constexpr (std::is_integral_v<T> || IsEpochNumber<T>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_floating_point_v<T>) {
    return fmt::format("{:.3g}", value);
  } else if constexpr (std::is_convertible_v<T, Duration>) {
    return fmt::format("{:.4g}", std::chrono::duration<double, std::milli>(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    return fmt::format("{:?}", value);
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, Chunk>) {
    return fmt::format("<{} B>", value.size());
  } else if constexpr (std::is_same_v<T, Member>) {
    return value.node == kNoNode ? "-" : fmt::format("n{}g{}", value.node, value.generation);
  } else if constexpr (std::is_same_v<T, RequestId>) {
    return fmt::format("r{:04x}.{}", value.client & 0xFFFF, value.sequence);
  } else if constexpr (std::is_same_v<T, LogPosition> || std::is_same_v<T, ObjectRecord> ||
                       std::is_same_v<T, LogEntry> || std::is_same_v<T, GroupRow>) {
    return Describe(value);
  } else if constexpr (std::is_same_v<T, StateRecord>) {
    return fmt::format("<{} after {}>", value.epoch, value.base_epoch);
  } else if constexpr (std::is_same_v<T, decltype(MonitorOptions::on_certified)> || std::is_same_v<T, UsageFunction>) {
    return "-";
  } else if constexpr (std::is_same_v<T, GroupHeader>) {
    return fmt::format("G{} t{} v{}{}", value.group, value.term, value.row_version, value.row ? " +row" : "");
  } else if constexpr (requires { value.has_value(); }) {
    return value ? DescribeValue(*value) : "-";
  } else if constexpr (std::ranges::range<T>) {
    return DescribeElements(value);
  } else {
    std::string text;
    boost::pfr::for_each_field(value,
                               [&](const auto& field) { text += (text.empty() ? "" : " ") + DescribeValue(field); });
    return "{" + text + "}";
  }
}

}  // namespace

std::string Describe(PeerId peer) { return fmt::format("{}{}", "nmcai"[static_cast<int>(peer.role)], peer.id); }

std::string Describe(LogPosition position) { return fmt::format("{}.{}", position.term, position.index); }

std::string Describe(const ObjectRecord& record) {
  constexpr std::array kKindNames = {"noop", "put", "delete", "refusal"};
  return fmt::format("{}:{}({}{})", Describe(record.position), kKindNames.at(static_cast<size_t>(record.kind)),
                     EscapeText(record.key), record.blob ? ",blob " + DescribeValue(*record.blob) : "");
}

std::string Describe(const LogEntry& entry) {
  std::string records = Describe(entry.record);
  for (const ObjectRecord& record : entry.GetSideRecords()) records += "+" + Describe(record);
  if (entry.request == RequestId()) return records;
  return fmt::format("{}{}{}", records, DescribeValue(entry.request),
                     entry.record.HasInlinePayload() && !entry.payload ? "(no payload)" : "");
}

std::string Describe(const GroupRow& row) {
  return fmt::format("(v{} t{} primary={} voters={} targets={} past={}{})", row.version, row.term,
                     DescribeValue(row.primary), DescribeElements(row.voters), DescribeElements(row.targets),
                     DescribeElements(row.past_members),
                     row.lineage != 0 ? fmt::format(" lineage={}", row.lineage) : "");
}

std::string Describe(const NodeRecord& record) {
  return fmt::format("(generation={} incarnation={} {} {}{}{}{})", record.generation, record.incarnation,
                     record.up ? "up" : "down", record.in ? "in" : "out", record.evicted ? " evicted" : "",
                     record.slow ? " slow" : "", record.full ? " full" : "");
}

std::string Describe(const WitnessSet& witnesses) { return DescribeValue(witnesses); }

std::string Describe(const Message& message) {
  return std::visit(
      [](const auto& body) {
        const std::string name = boost::core::demangle(typeid(body).name());
        return name.substr(name.rfind(':') + 1) + DescribeValue(body);
      },
      message);
}

std::string Describe(const Scenario& scenario) { return DescribeValue(scenario); }

}  // namespace kaskade::simulation
