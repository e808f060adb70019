#pragma once

#include "media/transport/input.h"

namespace framealign::media {

// Tells `sink` the least that the kernel has measured on a TCP connection, if any.
void note_round_trip_of(int socket, PieceSink& sink);

}  // namespace framealign::media
