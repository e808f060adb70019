// SPDX-License-Identifier: GPL-2.0-or-later
#pragma once

#include <obs.h>
#include <util/platform.h>

#include "switcher/lockstep/lane.h"
#include "switcher/receiver/sound_decoder.h"

// Hands pictures and sound to an OBS source, which copies them.
namespace framealign::switcher::obs {

inline SwitcherTime time_of(uint64_t ns) { return SwitcherTime(Duration(static_cast<int64_t>(ns))); }
inline SwitcherTime now() { return time_of(os_gettime_ns()); }

void output_picture(obs_source_t* source, const Picture& picture, SwitcherTime time);  // null makes it transparent
// For a source that is deinterlaced. Only the modes of double rate heed `field`.
enum class Field : uint8_t { first, second };
void output_field(obs_source_t* source, const Picture& picture, Field field, const Picture& before, SwitcherTime time);
void output_sound(obs_source_t* source, const Sound& sound);
// OBS joins each block to the last. That goes wrong for good once its mixer has run out of a source's sound, which
// it then plays later, and after 2 s of nothing, when it plays the next block as it arrives.
void make_obs_heed_stamp(obs_source_t* source, const Sound& next);

}  // namespace framealign::switcher::obs
