#include "store/index/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"

namespace kaskade {
namespace {

constexpr size_t kStripeBytes = 64 * kSectorBytes;
constexpr size_t kTableBytesPerCoefficient = 32;  // As ec_init_tables requires.

constexpr size_t CountSectors(uint64_t bytes) { return (bytes + kSectorBytes - 1) / kSectorBytes; }

// The dimensions of a stripe with `bytes` of content.
struct StripeShape {
  constexpr explicit StripeShape(uint64_t bytes)
      : data_count(CountSectors(bytes)), parity_count(std::min(data_count, 2 + data_count / 32)) {}

  size_t GetSectorCount() const { return data_count + parity_count; }
  // Row i computes sector i from the data sectors. Any `data_count` rows are invertible.
  std::vector<unsigned char> MakeMatrix() const {
    std::vector<unsigned char> matrix(GetSectorCount() * data_count);
    gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(GetSectorCount()), static_cast<int>(data_count));
    return matrix;
  }

  size_t data_count;
  size_t parity_count;
};
constexpr StripeShape kFullStripe(kStripeBytes);

uint64_t CountParitySectors(uint64_t content_bytes) {
  return content_bytes / kStripeBytes * kFullStripe.parity_count +
         StripeShape(content_bytes % kStripeBytes).parity_count;
}

using Sectors = std::vector<unsigned char*>;

unsigned char* GetSector(std::string_view bytes, size_t sector) {
  return reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())) + sector * kSectorBytes;
}

uint32_t ComputeSectorCrc(const unsigned char* sector) {
  return ComputeCrc32c({reinterpret_cast<const char*>(sector), kSectorBytes});
}

// Sets each of `outputs` to the product of its row of `rows` and `inputs`.
void MultiplySectors(unsigned char* rows, Sectors& inputs, Sectors& outputs) {
  std::vector<unsigned char> tables(kTableBytesPerCoefficient * inputs.size() * outputs.size());
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  ec_init_tables(input_count, output_count, rows, tables.data());
  ec_encode_data(kSectorBytes, input_count, output_count, tables.data(), inputs.data(), outputs.data());
}

// Fills `output` with zeros from where the file ends, or wholly if the read fails.
void ReadOrZero(const File& file, uint64_t offset, std::span<char> output) {
  const uint64_t size = std::min<uint64_t>(output.size(), std::max(file.GetSize(), offset) - offset);
  std::ranges::fill(output.subspan(file.Read(offset, output.first(size)).ok() ? size : 0), '\0');
}

// Overwrites the data sectors of `sectors` that do not match `checksums`, if enough others do.
void ReconstructSectors(const StripeShape& shape, std::string& sectors, std::span<const uint32_t> checksums) {
  const size_t width = shape.data_count;
  const std::vector<unsigned char> matrix = shape.MakeMatrix();
  std::vector<unsigned char> intact_rows;
  std::vector<size_t> damaged;
  Sectors inputs;
  for (size_t sector = 0; sector < shape.GetSectorCount() && inputs.size() < width; ++sector) {
    if (ComputeSectorCrc(GetSector(sectors, sector)) == checksums[sector]) {
      inputs.push_back(GetSector(sectors, sector));
      std::copy_n(&matrix[sector * width], width, std::back_inserter(intact_rows));
    } else if (sector < width) {
      damaged.push_back(sector);
    }
  }
  if (damaged.empty() || inputs.size() < width) return;
  std::vector<unsigned char> inverse(width * width);
  KASKADE_CHECK(gf_invert_matrix(intact_rows.data(), inverse.data(), static_cast<int>(width)) == 0);
  for (const size_t sector : damaged) {
    Sectors output = {GetSector(sectors, sector)};
    MultiplySectors(&inverse[sector * width], inputs, output);
  }
}

std::string ReadStripe(const File& file, uint64_t content_bytes, uint64_t stripe) {
  const uint64_t start = stripe * kStripeBytes;
  const StripeShape shape(std::min<uint64_t>(content_bytes - start, kStripeBytes));
  const uint64_t parity_start = (CountSectors(content_bytes) + stripe * kFullStripe.parity_count) * kSectorBytes;
  std::string sectors(shape.GetSectorCount() * kSectorBytes, '\0');
  for (size_t sector = 0; sector < shape.GetSectorCount(); ++sector) {
    ReadOrZero(file,
               sector < shape.data_count ? start + sector * kSectorBytes
                                         : parity_start + (sector - shape.data_count) * kSectorBytes,
               std::span(sectors).subspan(sector * kSectorBytes, kSectorBytes));
  }
  std::vector<uint32_t> checksums(shape.GetSectorCount());
  ReadOrZero(file,
             (CountSectors(content_bytes) + CountParitySectors(content_bytes)) * kSectorBytes +
                 stripe * kFullStripe.GetSectorCount() * sizeof(uint32_t),
             {reinterpret_cast<char*>(checksums.data()), checksums.size() * sizeof(uint32_t)});
  ReconstructSectors(shape, sectors, checksums);
  return sectors;
}

}  // namespace

void ParityEncoder::Add(std::string_view bytes) {
  content_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kStripeBytes - partial_stripe_.size());
    bytes.remove_prefix(part.size());
    if (partial_stripe_.append(part).size() < kStripeBytes) return;
    EncodeStripe(partial_stripe_);
    partial_stripe_.clear();
  }
}

void ParityEncoder::EncodeStripe(std::string_view stripe) {
  const StripeShape shape(stripe.size());
  const size_t first_parity_sector = CountSectors(parity_.size());
  parity_.append(shape.parity_count * kSectorBytes, '\0');
  Sectors inputs;
  Sectors outputs;
  for (size_t sector = 0; sector < shape.data_count; ++sector) inputs.push_back(GetSector(stripe, sector));
  for (size_t sector = 0; sector < shape.parity_count; ++sector) {
    outputs.push_back(GetSector(parity_, first_parity_sector + sector));
  }
  MultiplySectors(&shape.MakeMatrix()[shape.data_count * shape.data_count], inputs, outputs);
  inputs.insert(inputs.end(), outputs.begin(), outputs.end());
  for (const unsigned char* sector : inputs) {
    const uint32_t crc = ComputeSectorCrc(sector);
    checksums_.append(reinterpret_cast<const char*>(&crc), sizeof(crc));
  }
}

std::string ParityEncoder::Finish() {
  const std::string padding(CountSectors(content_bytes_) * kSectorBytes - content_bytes_, '\0');
  if (!partial_stripe_.empty()) EncodeStripe(partial_stripe_.append(padding));
  return padding + parity_ + checksums_;
}

uint64_t GetSizeWithParity(uint64_t content_bytes) {
  return (CountSectors(content_bytes) + CountParitySectors(content_bytes)) * (kSectorBytes + sizeof(uint32_t));
}

void ReadWithParity(const File& file, uint64_t content_bytes, uint64_t offset, std::span<char> output) {
  while (!output.empty()) {
    const size_t size = std::min(output.size(), kStripeBytes - offset % kStripeBytes);
    ReadStripe(file, content_bytes, offset / kStripeBytes).copy(output.data(), size, offset % kStripeBytes);
    output = output.subspan(size);
    offset += size;
  }
}

}  // namespace kaskade
