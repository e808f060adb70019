#include "base/wire/session.h"

// Nothing else is here, so that a test can link a later release's values in their place.
namespace framealign {

const uint16_t kNewestVersion = 3;
const char* const kRelease = FRAMEALIGN_VERSION;

}  // namespace framealign
