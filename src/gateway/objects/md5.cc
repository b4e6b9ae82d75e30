#include "gateway/objects/md5.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace kaskade::gateway {
namespace {

static_assert(std::endian::native == std::endian::little);

using State = std::array<uint32_t, 4>;
using Vector [[gnu::vector_size(Md5::kMaxLaneCount * sizeof(uint32_t))]] = uint32_t;
using LaneInputs = std::array<const char*, Md5::kMaxLaneCount>;

constexpr std::array<uint32_t, 64> kSines = {
    0xD76AA478, 0xE8C7B756, 0x242070DB, 0xC1BDCEEE, 0xF57C0FAF, 0x4787C62A, 0xA8304613, 0xFD469501,
    0x698098D8, 0x8B44F7AF, 0xFFFF5BB1, 0x895CD7BE, 0x6B901122, 0xFD987193, 0xA679438E, 0x49B40821,
    0xF61E2562, 0xC040B340, 0x265E5A51, 0xE9B6C7AA, 0xD62F105D, 0x02441453, 0xD8A1E681, 0xE7D3FBC8,
    0x21E1CDE6, 0xC33707D6, 0xF4D50D87, 0x455A14ED, 0xA9E3E905, 0xFCEFA3F8, 0x676F02D9, 0x8D2A4C8A,
    0xFFFA3942, 0x8771F681, 0x6D9D6122, 0xFDE5380C, 0xA4BEEA44, 0x4BDECFA9, 0xF6BB4B60, 0xBEBFBC70,
    0x289B7EC6, 0xEAA127FA, 0xD4EF3085, 0x04881D05, 0xD9D4D039, 0xE6DB99E5, 0x1FA27CF8, 0xC4AC5665,
    0xF4292244, 0x432AFF97, 0xAB9423A7, 0xFC93A039, 0x655B59C3, 0x8F0CCC92, 0xFFEFF47D, 0x85845DD1,
    0x6FA87E4F, 0xFE2CE6E0, 0xA3014314, 0x4E0811A1, 0xF7537E82, 0xBD3AF235, 0x2AD7D2BB, 0xEB86D391};
constexpr std::array<int, 16> kRotations = {7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21};

// Keeps the compiler from reassociating `value` into the chain of dependent steps, which would lengthen that.
template <typename Word>
[[gnu::always_inline]] inline void FinishSum([[maybe_unused]] Word& value) {
#if defined(__x86_64__) && !defined(__clang__)
  if constexpr (std::is_integral_v<Word>) {
    asm("" : "+r"(value));
  } else {
    asm("" : "+v"(value));
  }
#endif
}

// `Word` is uint32_t or Vector.
template <typename Word>
[[gnu::always_inline]] inline void HashBlock(std::array<Word, 4>& state, const std::array<Word, 16>& words) {
  Word a = state[0];
  Word b = state[1];
  Word c = state[2];
  Word d = state[3];
#pragma GCC unroll 64
  for (size_t step = 0; step < 64; ++step) {
    const size_t round = step / 16;
    const std::array<size_t, 4> word_indexes = {step, 5 * step + 1, 3 * step + 5, 7 * step};
    Word sum = a + kSines[step] + words[word_indexes[round] % 16];
    if (round == 1) sum += c & ~d;
    FinishSum(sum);
    if (round == 0) sum += d ^ (b & (c ^ d));
    if (round == 1) sum += b & d;
    if (round == 2) sum += b ^ (c ^ d);
    if (round == 3) sum += c ^ (b | ~d);
    const int rotation = kRotations[4 * round + step % 4];
    a = d;
    d = c;
    c = b;
    b += sum << rotation | sum >> (32 - rotation);
  }
  state = {state[0] + a, state[1] + b, state[2] + c, state[3] + d};
}

void HashBlocks(State& state, std::string_view blocks) {
  State current = state;
  for (size_t offset = 0; offset < blocks.size(); offset += 64) {
    std::array<uint32_t, 16> words;
    std::memcpy(words.data(), blocks.data() + offset, sizeof(words));
    HashBlock(current, words);
  }
  state = current;
}

#if defined(__x86_64__)
// Loads 8 words of each lane at `offset`, so that `words[n]` has word n of all lanes.
[[gnu::always_inline]] inline void LoadTransposed(const LaneInputs& inputs, size_t offset, Vector* words) {
  std::array<Vector, 8> rows;
  std::array<Vector, 8> pairs;
#pragma GCC unroll 8
  for (size_t lane = 0; lane < 8; ++lane) std::memcpy(&rows[lane], inputs[lane] + offset, sizeof(Vector));
#pragma GCC unroll 4
  for (size_t row = 0; row < 8; row += 2) {
    pairs[row] = __builtin_shufflevector(rows[row], rows[row + 1], 0, 8, 1, 9, 4, 12, 5, 13);
    pairs[row + 1] = __builtin_shufflevector(rows[row], rows[row + 1], 2, 10, 3, 11, 6, 14, 7, 15);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < 8; row += 2) {
    const size_t first = (row & 4) + row / 2 % 2;
    rows[row] = __builtin_shufflevector(pairs[first], pairs[first + 2], 0, 1, 8, 9, 4, 5, 12, 13);
    rows[row + 1] = __builtin_shufflevector(pairs[first], pairs[first + 2], 2, 3, 10, 11, 6, 7, 14, 15);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < 4; ++row) {
    words[row] = __builtin_shufflevector(rows[row], rows[row + 4], 0, 1, 2, 3, 8, 9, 10, 11);
    words[row + 4] = __builtin_shufflevector(rows[row], rows[row + 4], 4, 5, 6, 7, 12, 13, 14, 15);
  }
}

using LaneStates = std::array<State, Md5::kMaxLaneCount>;

[[gnu::always_inline]] inline void HashLanes(LaneStates& states, const LaneInputs& inputs, size_t size) {
  std::array<Vector, 4> state{};
  for (size_t index = 0; index < 4 * states.size(); ++index) state[index % 4][index / 4] = states[index / 4][index % 4];
  for (size_t offset = 0; offset < size; offset += 64) {
    std::array<Vector, 16> words;
    LoadTransposed(inputs, offset, words.data());
    LoadTransposed(inputs, offset + 32, &words[8]);
    HashBlock(state, words);
  }
  for (size_t index = 0; index < 4 * states.size(); ++index) states[index / 4][index % 4] = state[index % 4][index / 4];
}

[[gnu::target("avx2")]] void HashLanesWithAvx2(LaneStates& states, const LaneInputs& inputs, size_t size) {
  HashLanes(states, inputs, size);
}

// It has instructions for a rotation and for each round's function.
[[gnu::target("avx512vl")]] void HashLanesWithAvx512(LaneStates& states, const LaneInputs& inputs, size_t size) {
  HashLanes(states, inputs, size);
}
#endif

}  // namespace

size_t Md5::GetLaneCount() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2")) return kMaxLaneCount;
#endif
  return 1;
}

void Md5::UpdateLanes(std::span<Lane> lanes) {
  KASKADE_CHECK(!lanes.empty() && lanes.size() <= kMaxLaneCount);
#if defined(__x86_64__)
  if (lanes.size() > 1 && GetLaneCount() > 1) {
    size_t size = SIZE_MAX;
    LaneStates states{};
    for (Lane& lane : lanes) {
      if (lane.md5->size_ % kBlockSize != 0) lane.md5->FillPartialBlock(lane.input);
      size = std::min(size, lane.input.size() / kBlockSize * kBlockSize);
    }
    LaneInputs inputs;
    inputs.fill(lanes[0].input.data());  // The results of the unused lanes are discarded.
    for (size_t index = 0; index < lanes.size(); ++index) {
      states[index] = lanes[index].md5->state_;
      inputs[index] = lanes[index].input.data();
    }
    (__builtin_cpu_supports("avx512vl") ? HashLanesWithAvx512 : HashLanesWithAvx2)(states, inputs, size);
    for (size_t index = 0; index < lanes.size(); ++index) {
      auto& [md5, input] = lanes[index];
      md5->state_ = states[index];
      md5->size_ += size;
      input.remove_prefix(size);
      if (input.size() < kBlockSize) md5->FillPartialBlock(input);
    }
    return;
  }
#endif
  for (Lane& lane : lanes) lane.md5->Update(std::exchange(lane.input, {}));
}

void Md5::FillPartialBlock(std::string_view& data) {
  const size_t size = data.copy(&partial_block_[size_ % kBlockSize], kBlockSize - size_ % kBlockSize);
  data.remove_prefix(size);
  size_ += size;
  if (size != 0 && size_ % kBlockSize == 0) HashBlocks(state_, {partial_block_.data(), kBlockSize});
}

void Md5::Update(std::string_view data) {
  if (size_ % kBlockSize != 0) FillPartialBlock(data);
  const size_t size = data.size() / kBlockSize * kBlockSize;
  HashBlocks(state_, data.substr(0, size));
  size_ += size;
  data.remove_prefix(size);
  FillPartialBlock(data);
}

std::string Md5::Finish() {
  static constexpr std::array<char, kBlockSize> kPadding = {'\x80'};
  const uint64_t bit_count = 8 * size_;
  Update({kPadding.data(), kBlockSize - (size_ + sizeof(bit_count)) % kBlockSize});
  Update({reinterpret_cast<const char*>(&bit_count), sizeof(bit_count)});
  std::string digest(reinterpret_cast<const char*>(state_.data()), sizeof(state_));
  *this = {};
  return digest;
}

}  // namespace kaskade::gateway
