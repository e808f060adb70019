#include "switcher/probes/mix_reader.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <mutex>

namespace framealign::probe {
namespace {

constexpr size_t kTileWidth = 128;
constexpr size_t kTileHeight = 72;
constexpr size_t kBits = 16;
constexpr size_t kBitWidth = kTileWidth / kBits;
constexpr uint8_t kBright = 120;

// The number across its top. Without one, it is "text" if anything else is drawn, and otherwise "blank".
std::string read_tile(const uint8_t* luma, size_t stride) {
  unsigned number = 0;
  for (size_t bit = 0; bit < kBits; ++bit) {
    if (luma[4 * stride + bit * kBitWidth + kBitWidth / 2] > kBright) number |= 1U << bit;
  }
  if (number != 0) return std::to_string(number);
  for (size_t row = 0; row < kTileHeight; ++row) {
    if (std::ranges::max(std::span(luma + row * stride, kTileWidth)) > kBright) return "text";
  }
  return "blank";
}

}  // namespace

void report(const std::string& line) {
  static std::mutex mutex;
  static std::ofstream log(std::getenv("PROBE_LOG"));
  const std::scoped_lock lock(mutex);
  log << line << '\n' << std::flush;
}

void read_picture(uint64_t time_ns, const uint8_t* luma, size_t stride, size_t width, size_t height) {
  std::string line = "picture " + std::to_string(time_ns);
  for (size_t top = 0; top + kTileHeight <= height; top += kTileHeight) {
    for (size_t left = 0; left + kTileWidth <= width; left += kTileWidth)
      line += " " + read_tile(luma + top * stride + left, stride);
  }
  report(line);
}

void read_sound(uint64_t time_ns, std::span<const float> samples) {
  constexpr float kLoud = 0.05F;
  constexpr uint64_t kPauseNs = 300'000'000;
  static uint64_t last_loud_ns = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    if (std::abs(samples[index]) < kLoud) continue;
    const uint64_t now_ns = time_ns + index * 1'000'000'000 / 48'000;
    if (now_ns > last_loud_ns + kPauseNs) report("beep " + std::to_string(now_ns));
    last_loud_ns = now_ns;
  }
}

}  // namespace framealign::probe
