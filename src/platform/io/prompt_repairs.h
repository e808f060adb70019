#pragma once

#include <cstdint>

namespace framealign::io {

// Linux waits before it resends a packet, in case that was only overtaken. It waits longer, up to a whole round trip,
// each time that it hears of a needless resend. On a lossy path those come from lost acknowledgements, and the wait
// doubles what each repair takes. This keeps such reports from the socket, where the system allows that.
void keep_repairs_prompt(int socket);

// As a repair begins, BBR cuts its window to the packets that are in flight or just acknowledged. On a near path that
// is one, so if the resend or its acknowledgement is lost too, the socket waits for its timer. This keeps the first
// reports of a loss from the socket, until one tells of enough packets for the repair to go on through another loss.
void keep_repairs_wide(int socket, uint32_t packet_bytes);

}  // namespace framealign::io
