// SPDX-License-Identifier: GPL-2.0-or-later
#pragma once

#include <obs.h>

#include "switcher/lockstep/lane.h"
#include "switcher/receiver/sound_decoder.h"

// Hands pictures and sound to an OBS source, which copies them.
namespace framealign::switcher::obs {

void output_picture(obs_source_t* source, const Picture& picture, SwitcherTime time);  // null makes it transparent
void output_sound(obs_source_t* source, const Sound& sound);
void prepare_for_sound_after_a_break(obs_source_t* source, const Sound& first);

}  // namespace framealign::switcher::obs
