#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/status.h"

namespace kaskade {

// Reads the fields of one JSON object strictly. The first error, which names the field's path, ends ReadJsonObject.
class JsonReader {
 public:
  using Visitor = std::function<void(JsonReader&)>;

  // Parses `text` and calls `visit` for its top-level object. A field that is duplicate or never read is an error.
  static Status ReadJsonObject(std::string_view text, const Visitor& visit);

  // Each returns nothing if the field is absent.
  std::optional<double> ReadNumber(const std::string& name, double minimum, double maximum);
  std::optional<uint64_t> ReadInteger(const std::string& name, uint64_t minimum, uint64_t maximum);
  std::optional<bool> ReadBoolean(const std::string& name);
  std::optional<std::string> ReadString(const std::string& name);
  // Returns no elements if the field is absent.
  std::vector<uint64_t> ReadIntegerArray(const std::string& name, uint64_t minimum, uint64_t maximum);
  // Each returns whether the field is present.
  bool ReadObject(const std::string& name, const Visitor& visit);
  bool ReadObjectArray(const std::string& name, const Visitor& visit);

  // Fails unless all these fields are present.
  void Require(std::initializer_list<const char*> names) const;
  // Fails with this object's path before `message`.
  [[noreturn]] void Fail(const std::string& message) const;

 private:
  JsonReader(const nlohmann::json& object, std::string path) : object_(object), path_(std::move(path)) {}

  static void VisitObject(const nlohmann::json& value, const std::string& path, const Visitor& visit);
  const nlohmann::json* FindField(const std::string& name);
  std::string GetPath(const std::string& name) const { return path_.empty() ? name : path_ + "." + name; }

  const nlohmann::json& object_;
  std::string path_;
  std::set<std::string> known_names_;
};

}  // namespace kaskade
