#pragma once

#include <string>

#include "platform/access/keys.h"

// A browser cannot hold a key, so it shows a password that is derived from one. The password opens the pages that its
// key's role may see, and nothing else, and stops working when its key is revoked.
namespace framealign {

std::string page_password(const Key& key);
std::optional<Grant> grant_behind(const std::string& password, const Authority& authority);  // revoked or not

}  // namespace framealign
