#include "apps/status/survey/control_link.h"

namespace framealign {

void ControlLink::connect() {
  link_ = host_.connect(node_, *this);
  wire::send(*link_, Hello{.purpose = Purpose::control, .name = "status", .instance = host_.random()});
}

void ControlLink::on_message(Message& message) {
  const Result<> handled = wire::dispatch<NodeReport, CommandDone, Goodbye, Welcome, Heartbeat, View>(
      message, [this]<class T>(T& decoded) -> Result<> {
        if constexpr (std::is_same_v<T, Goodbye>) return failure("{}", decoded.reason);
        if constexpr (std::is_same_v<T, NodeReport>) callbacks_.report(decoded);
        if constexpr (std::is_same_v<T, CommandDone>) callbacks_.done(decoded);
        return {};
      });
  if (!handled) on_closed(handled.error());
}

void ControlLink::on_closed(const std::string& reason) {
  callbacks_.closed(reason);
  link_.reset();
}

}  // namespace framealign
