#pragma once

// For tests and fuzzers: makes well-formed messages of every type from arbitrary bytes, by reflection.

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <random>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "wire/message.h"

namespace kaskade {

inline std::string MakeRandomInput(uint64_t seed, size_t size) {
  std::string input(size, '\0');
  std::ranges::generate(input, std::mt19937_64(seed));
  return input;
}

class MessageGenerator {
 public:
  // `input` must outlive the generator. After its end, all draws are 0.
  explicit MessageGenerator(std::string_view input) : input_(input) {}

  bool HasInput() const { return !input_.empty(); }

  // Requires: `limit` is 1 to 256.
  size_t DrawBelow(size_t limit) {
    if (input_.empty()) return 0;
    const auto byte = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return byte % limit;
  }

  // Mostly a small number, and otherwise one next to a power of 2, as most limits are.
  uint64_t DrawNumber() {
    const size_t choice = DrawBelow(16);
    if (choice < 14) return choice < 8 ? choice % 4 : DrawBelow(16);
    const uint64_t power = choice == 14 ? uint64_t{1} << DrawBelow(64) : 0;
    return power + DrawBelow(3) - 1;
  }

  template <typename T>
  T Generate() {
    T value{};
    Fill(value);
    return value;
  }

  // Changes one field at any depth.
  template <typename T>
  void Mutate(T& value) {
    if constexpr (std::same_as<T, Message>) {
      std::visit([this](auto& body) { this->Mutate(body); }, value);
    } else if constexpr (std::same_as<T, MapUpdate>) {
      std::vector<MapDelta> deltas = DecodeDeltas(value);
      deltas.resize(1);
      Mutate(deltas[0]);
      value = MakeMapUpdate(deltas[0]);
    } else if constexpr (kIsLeaf<T>) {
      MutateLeaf(value);
    } else if constexpr (EncodedAsOptional<T>) {
      value&& DrawBelow(4) != 0 ? Mutate(*value) : Fill(value);
    } else if constexpr (EncodedAsSequence<T>) {
      MutateSequence(value);
    } else if constexpr (boost::pfr::tuple_size_v<T> != 0) {
      // The first field is often a header, after whose change most messages are ignored.
      size_t index = (DrawBelow((2 * boost::pfr::tuple_size_v<T>)-1) + 1) / 2;
      boost::pfr::for_each_field(value, [&](auto& field) {
        if (index-- == 0) this->Mutate(field);
      });
    }
  }

 private:
  template <typename T>
  static constexpr bool kIsLeaf = std::is_scalar_v<T> || IsEpochNumber<T> || std::same_as<T, std::string> ||
                                  std::same_as<T, Bytes> || std::same_as<T, Chunk>;

  std::string DrawText() {
    constexpr std::array<size_t, 6> kLongSizes{kMaxKeySize, kMaxKeySize + 1, 16385, 65536, 70000, kMaxChunkSize + 1};
    const size_t choice = DrawBelow(128);
    std::string text(choice < 128 - kLongSizes.size() ? choice % 3 : kLongSizes[127 - choice], 'a');
    if (!text.empty()) text[0] = "ab/\xFF"[DrawBelow(4)];
    return text;
  }

  template <typename T>
  void Fill(T& value) {
    if constexpr (std::same_as<T, Message>) {
      constexpr size_t kTypeCount = std::variant_size_v<Message>;
      boost::mp11::mp_with_index<kTypeCount>(DrawBelow(kTypeCount),
                                             [&](auto index) { this->Fill(value.template emplace<index.value>()); });
    } else if constexpr (std::same_as<T, MapUpdate>) {
      value = MakeMapUpdate(Generate<MapDelta>());
    } else if constexpr (std::same_as<T, bool>) {
      value = DrawBelow(2) != 0;
    } else if constexpr (std::is_scalar_v<T>) {
      value = static_cast<T>(DrawNumber());
    } else if constexpr (IsEpochNumber<T>) {
      value = T(DrawNumber());
    } else if constexpr (std::same_as<T, std::string>) {
      value = DrawText();
    } else if constexpr (std::same_as<T, Bytes>) {
      value = Bytes::FromString(DrawText());
    } else if constexpr (std::same_as<T, Chunk>) {
      Fill(value.data);
      value.crc32c = ComputeCrc32c(value.data.view());
    } else if constexpr (EncodedAsOptional<T>) {
      value.reset();
      if (DrawBelow(3) == 1) Fill(value.emplace());
    } else if constexpr (EncodedAsSequence<T>) {
      value.resize(std::min<size_t>(DrawBelow(4), value.max_size()));
      for (auto& element : value) Fill(element);
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->Fill(field); });
    }
  }

  template <typename T>
  void MutateLeaf(T& value) {
    if constexpr (std::unsigned_integral<T> && !std::same_as<T, bool>) {
      if (DrawBelow(2) == 0) {
        value = static_cast<T>(value + DrawBelow(5) - 2);
        return;
      }
    }
    Fill(value);
  }

  template <typename Tag>
  void MutateLeaf(EpochNumber<Tag>& number) {
    uint64_t value = number.value();
    MutateLeaf(value);
    number = EpochNumber<Tag>(value);
  }

  template <typename T>
  void MutateSequence(T& values) {
    const size_t choice = DrawBelow(8);
    if (values.empty() || choice == 0) return Fill(values);
    const auto element = values.begin() + static_cast<ptrdiff_t>(DrawBelow(std::min<size_t>(values.size(), 256)));
    if (choice == 1) {
      values.erase(element);
    } else if (choice == 2 && values.size() < values.max_size()) {
      auto copy = *element;
      Mutate(values.emplace_back(std::move(copy)));
    } else {
      Mutate(*element);
    }
  }

  std::string_view input_;
};

}  // namespace kaskade
