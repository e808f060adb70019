#include "apps/status/survey/order.h"

#include "apps/status/survey/control_link.h"

namespace framealign {

Result<> give_order(RealHost& host, const Address& node, CommandKind kind) {
  std::optional<std::string> error;
  ControlLink link(host, node,
                   {.done = [&](const CommandDone& done) { error = done.error; },
                    .closed = [&](const std::string& reason) { error = error.value_or(reason); }});
  link.send(Command{kind});
  if (!host.run_until([&] { return error.has_value(); }, host.now() + kOrderIsAnsweredWithin))
    error = "it does not answer";
  return error->empty() ? Result<>() : failure("{}", *error);
}

}  // namespace framealign
