#include "testbed/plain/output_gateway.h"

namespace framealign {

Result<std::unique_ptr<OutputGateway>> OutputGateway::start(Host& host, const Plan& plan, uint32_t output,
                                                            const OutputOptions& options) {
  auto self = std::make_unique<OutputGateway>();
  Result<> started = Gateway::start(host, {socket_of(output), options.nodes, options.relays})
                         .map([&](std::unique_ptr<Gateway> gateway) { self->gateway_ = std::move(gateway); });
  for (uint32_t other = 0; started && other < plan.outputs[output].other_clients; ++other) {
    started = self->add_other_client(options, other);
  }
  return started.map([&] { return std::move(self); });
}

// They take turns at being live and alike, live and sooner, and a recorder.
Result<> OutputGateway::add_other_client(OutputOptions options, uint32_t number) {
  options.name = fmt::format("{}-other-{}", options.name, number);
  options.mode = number % 3 == 2 ? OutputMode::complete : OutputMode::live;
  options.rewind = 0ns;
  if (number % 3 == 1) options.delay = std::max(options.delay / 2, kMinDelay);
  const auto take_groups = [this, number] {
    while (others_[number]->next() != nullptr) {
    }
  };
  return gateway_->open_output(std::move(options), take_groups).map([this](std::unique_ptr<Output> other) {
    others_.push_back(std::move(other));
  });
}

}  // namespace framealign
