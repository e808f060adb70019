#include "base/wire/session.h"

namespace framealign {

const uint16_t kNewestVersion = 3;
const char* const kRelease = "later";

}  // namespace framealign
