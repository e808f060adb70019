#pragma once

#include "flood/parts/peers.h"

// Floods a node with small frames, in the proportions that one of two survivors sees: for each two that come in, one
// goes to a live output, one is noticed, and one goes to a recorder.
namespace framealign::flood {

struct Flood {
  uint32_t cameras = 0;  // of 100 frames a second
  uint32_t shares = 1;   // of those, with two threads each
  Duration warm_up{};    // in which the agents start one by one
  Duration span{};       // after that
  Duration patience{};   // for the last frames to be saved and recorded
};

NodeReport await_report(RealHost& host, const LoneNode& node);
// `while_warm` runs beside the peers, and is given the time at which the warm-up ends.
Tally run(const LoneNode& node, const Flood& flood, const std::function<void(RealHost&, MachineTime)>& while_warm = {});
// What a new recorder gets of those cameras, once it has `frames` or the flood's patience has run out.
Tally read_back(const LoneNode& node, const Flood& flood, uint64_t frames);

}  // namespace framealign::flood
