#include "bench/json_reader.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <vector>

#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

using nlohmann::json;

[[noreturn]] void FailValue(const std::string& path, const json& value, const std::string& expectation) {
  const std::string found = value.is_structured() ? fmt::format("an {}", value.type_name()) : value.dump();
  throw std::invalid_argument(fmt::format("{} is {:.60}; expected {}", path, found, expectation));
}

json ParseWithoutDuplicates(std::string_view text) {
  std::vector<std::set<std::string>> open_objects;
  return json::parse(text, [&](int /*depth*/, json::parse_event_t event, const json& value) {
    if (event == json::parse_event_t::object_start) open_objects.emplace_back();
    if (event == json::parse_event_t::object_end) open_objects.pop_back();
    if (event == json::parse_event_t::key && !open_objects.back().insert(value.get<std::string>()).second) {
      throw std::invalid_argument("duplicate field " + value.dump());
    }
    return true;
  });
}

}  // namespace

Status JsonReader::ReadJsonObject(std::string_view text, const Visitor& visit) {
  try {
    VisitObject(ParseWithoutDuplicates(text), "", visit);
    return {};
  } catch (const std::exception& error) {
    return {StatusCode::kInvalidArgument, EscapeText(error.what())};
  }
}

void JsonReader::VisitObject(const json& value, const std::string& path, const Visitor& visit) {
  if (!value.is_object()) FailValue(path.empty() ? "the top level" : path, value, "an object");
  JsonReader reader(value, path);
  visit(reader);
  for (const auto& field : value.items()) {
    if (reader.known_names_.contains(field.key())) continue;
    throw std::invalid_argument(fmt::format("unknown field {}; expected one of {}", reader.GetPath(field.key()),
                                            fmt::join(reader.known_names_, ", ")));
  }
}

const json* JsonReader::FindField(const std::string& name) {
  known_names_.insert(name);
  const auto field = object_.find(name);
  return field == object_.end() ? nullptr : &*field;
}

std::optional<double> JsonReader::ReadNumber(const std::string& name, double minimum, double maximum) {
  const json* value = FindField(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number() || value->get<double>() < minimum || value->get<double>() > maximum) {
    FailValue(GetPath(name), *value, fmt::format("a number from {} to {}", minimum, maximum));
  }
  return value->get<double>();
}

std::optional<uint64_t> JsonReader::ReadInteger(const std::string& name, uint64_t minimum, uint64_t maximum) {
  constexpr double kMaxExactInteger = 0x1p53;
  const json* value = FindField(name);
  if (value == nullptr) return std::nullopt;
  const double number = value->is_number() ? value->get<double>() : -1;
  const bool integral =
      value->is_number_unsigned() || (number >= 0 && number <= kMaxExactInteger && number == std::floor(number));
  if (!integral || value->get<uint64_t>() < minimum || value->get<uint64_t>() > maximum) {
    FailValue(GetPath(name), *value, fmt::format("an integer from {} to {}", minimum, maximum));
  }
  return value->get<uint64_t>();
}

std::vector<uint64_t> JsonReader::ReadIntegerArray(const std::string& name, uint64_t minimum, uint64_t maximum) {
  const nlohmann::json* field = FindField(name);
  if (field == nullptr) return {};
  const auto is_valid = [&](const nlohmann::json& value) {
    return value.is_number_unsigned() && value.get<uint64_t>() >= minimum && value.get<uint64_t>() <= maximum;
  };
  if (!field->is_array() || !std::all_of(field->begin(), field->end(), is_valid))
    Fail(fmt::format("{} must be an array of integers from {} to {}", name, minimum, maximum));
  return field->get<std::vector<uint64_t>>();
}

std::optional<bool> JsonReader::ReadBoolean(const std::string& name) {
  const json* value = FindField(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_boolean()) FailValue(GetPath(name), *value, "true or false");
  return value->get<bool>();
}

std::optional<std::string> JsonReader::ReadString(const std::string& name) {
  const json* value = FindField(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) FailValue(GetPath(name), *value, "a string");
  return value->get<std::string>();
}

bool JsonReader::ReadObject(const std::string& name, const Visitor& visit) {
  const json* value = FindField(name);
  if (value != nullptr) VisitObject(*value, GetPath(name), visit);
  return value != nullptr;
}

bool JsonReader::ReadObjectArray(const std::string& name, const Visitor& visit) {
  const json* value = FindField(name);
  if (value == nullptr) return false;
  if (!value->is_array()) FailValue(GetPath(name), *value, "an array");
  for (size_t index = 0; index < value->size(); ++index) {
    VisitObject((*value)[index], fmt::format("{}[{}]", GetPath(name), index), visit);
  }
  return true;
}

void JsonReader::Require(std::initializer_list<const char*> names) const {
  for (const char* name : names) {
    if (object_.contains(name)) continue;
    std::vector<std::string> present;
    for (const auto& field : object_.items()) present.push_back(field.key());
    throw std::invalid_argument(
        fmt::format("missing field {}; its object has {{{}}}", GetPath(name), fmt::join(present, ", ")));
  }
}

void JsonReader::Fail(const std::string& message) const { throw std::invalid_argument(path_ + ": " + message); }

}  // namespace kaskade
