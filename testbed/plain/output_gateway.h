#pragma once

#include "gateway/gateway.h"
#include "testbed/scenario/plan.h"

namespace framealign {

// The gateway beside one of a scenario's outputs, with its `other_clients`.
class OutputGateway {
 public:
  static Address socket_of(uint32_t output) { return {fmt::format("gateway-{}.socket", output), 0}; }
  static Result<std::unique_ptr<OutputGateway>> start(Host& host, const Plan& plan, uint32_t output,
                                                      const OutputOptions& options);

 private:
  Result<> add_other_client(OutputOptions options, uint32_t number);

  std::unique_ptr<Gateway> gateway_;
  std::vector<std::unique_ptr<Output>> others_;
};

}  // namespace framealign
