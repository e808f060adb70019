#pragma once

namespace framealign::io {

// Linux waits before it resends a packet, in case that was only overtaken. It waits longer, up to a whole round trip,
// each time that it hears of a needless resend. On a lossy path those come from lost acknowledgements, and the wait
// doubles what each repair takes. This keeps such reports from the socket, where the system allows that.
void keep_repairs_prompt(int socket);

}  // namespace framealign::io
