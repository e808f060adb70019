#include "checkout.h"

namespace framealign {

std::filesystem::path in_checkout(const std::filesystem::path& file) { return CHECKOUT / file; }

}  // namespace framealign
