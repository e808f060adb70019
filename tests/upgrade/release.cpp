#include "base/wire/session.h"

namespace framealign {

const uint16_t kNewestVersion = 4;
const char* const kRelease = "later";

}  // namespace framealign
