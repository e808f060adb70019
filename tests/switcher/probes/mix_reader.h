#pragma once

#include <cstdint>
#include <span>
#include <string>

// Reads a switcher's mix, and writes a line about each thing that it finds to the file $PROBE_LOG.
// tests/support/gallery.py lays the mix out, and judges those lines. Times are on CLOCK_MONOTONIC.
namespace framealign::probe {

void report(const std::string& line);
void read_picture(uint64_t time_ns, const uint8_t* luma, size_t stride, size_t width, size_t height);
void read_sound(uint64_t time_ns, std::span<const float> samples);  // one channel, at 48 kHz

}  // namespace framealign::probe
