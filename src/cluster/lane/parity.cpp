#include "cluster/lane/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cmath>

#include "base/core/result.h"

namespace framealign::lane {
namespace {

constexpr double kRisk = 1e-6;
constexpr size_t kMostSpares = 64;
constexpr size_t kTableBytes = 32;  // for each coefficient

using Matrix = std::vector<unsigned char>;
using Shards = std::vector<unsigned char*>;

unsigned char* at(std::vector<std::byte>& bytes, size_t offset) {
  return reinterpret_cast<unsigned char*>(&bytes[offset]);
}

// Every square part of a Cauchy matrix has an inverse.
unsigned char coefficient(size_t row, size_t column) { return gf_inv(static_cast<unsigned char>(row ^ column)); }

void multiply(Matrix matrix, Shards from, Shards to, size_t size) {
  Matrix tables(kTableBytes * matrix.size());
  const auto columns = static_cast<int>(from.size());
  const auto rows = static_cast<int>(to.size());
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(size), columns, rows, tables.data(), from.data(), to.data());
}

}  // namespace

size_t spares_for(size_t needed, double loss) {
  double chance = std::pow(1 - loss, needed);  // that just so many spares are used
  size_t spares = 0;
  double enough = chance;
  for (; 1 - enough > kRisk && spares < kMostSpares; ++spares) {
    chance *= loss * static_cast<double>(needed + spares) / static_cast<double>(spares + 1);
    enough += chance;
  }
  return spares;
}

void append_parity(std::vector<std::byte>& block, size_t needed, size_t spares) {
  if (spares == 0) return;
  const size_t size = block.size() / needed;
  block.resize((needed + spares) * size);
  Matrix matrix;
  Shards data;
  Shards parity;
  for (size_t row = 0; row < needed + spares; ++row) {
    (row < needed ? data : parity).push_back(at(block, row * size));
    for (size_t column = 0; row >= needed && column < needed; ++column) matrix.push_back(coefficient(row, column));
  }
  multiply(matrix, data, parity, size);
}

// It takes the known data out of each spare, so that the matrix to invert is only as large as the loss.
std::vector<std::byte> rebuild(std::map<uint8_t, std::vector<std::byte>> shards) {
  const size_t needed = shards.size();
  const size_t size = shards.begin()->second.size();
  std::vector<std::byte> block(needed * size);
  std::vector<size_t> lost_rows;
  Shards lost;
  Shards known;
  for (size_t row = 0; row < needed; ++row) {
    if (const auto shard = shards.find(static_cast<uint8_t>(row)); shard != shards.end()) {
      std::copy_n(shard->second.data(), size, &block[row * size]);
    } else {
      lost_rows.push_back(row);
      lost.push_back(at(block, row * size));
    }
  }
  if (lost.empty()) return block;

  std::vector<std::byte> remainders(lost.size() * size);
  Shards rests;
  Matrix to_rests;
  Matrix from_lost;
  for (auto& [row, shard] : shards) {
    known.push_back(at(shard, 0));
    if (row < needed) continue;
    rests.push_back(at(remainders, rests.size() * size));
    for (const auto& [other, unused] : shards)
      to_rests.push_back(other < needed ? coefficient(row, other) : static_cast<unsigned char>(other == row));
    for (const size_t column : lost_rows) from_lost.push_back(coefficient(row, column));
  }
  multiply(to_rests, known, rests, size);
  Matrix to_lost(from_lost.size());
  invariant(gf_invert_matrix(from_lost.data(), to_lost.data(), static_cast<int>(lost.size())) == 0);
  multiply(to_lost, rests, lost, size);
  return block;
}

}  // namespace framealign::lane
