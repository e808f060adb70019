#include "base/core/identity.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {

bool Identity::may(Action action) const {
  if (role == Role::anyone) return true;
  switch (action) {
    case Action::read_time:
      return true;
    case Action::publish:
      return role == Role::agent;
    case Action::watch:
      return least_delay == 0ns && may(Action::watch_the_past);
    case Action::watch_the_past:
      return role == Role::output || role == Role::node;
    case Action::act_as_node:
      return role == Role::node;
    case Action::view_status:
      return role == Role::viewer || role == Role::admin || role == Role::node;
    case Action::administer:
      return role == Role::admin;
  }
  return false;
}

bool Identity::may(Action action, const std::string& camera) const {
  return may(action) && std::ranges::any_of(cameras, [&](const std::string& pattern) {
           return fnmatch(pattern.c_str(), camera.c_str(), 0) == 0;
         });
}

std::string Identity::why_it_may_not_watch() const {
  if (least_delay == 0ns) return "this key may not watch";
  return fmt::format("this key may not watch live, but only {} s behind", least_delay / 1s);
}

Result<> check_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes) return failure("a name needs 1 to {} bytes", kMaxNameBytes);
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; })) {
    return failure("a name cannot hold control characters");
  }
  return {};
}

}  // namespace framealign
