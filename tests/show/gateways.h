#pragma once

#include "gateway/gateway.h"
#include "show/rig.h"
#include "testbed/plain/plain_client.h"

namespace framealign::rig {

// A gateway on a machine of its own.
struct GatewaySite {
  GatewaySite(Rig& rig, const std::string& name, std::vector<Address> nodes = {})
      : computer(rig.world.add_computer(name)), process(computer.start_process()) {
    if (nodes.empty()) {
      for (const Rig::Seat& seat : rig.seats) nodes.push_back(seat.computer->address());
    }
    gateway = Gateway::start(process, {computer.address(), nodes}).value();
  }
  Address address() const { return computer.address(); }

  sim::Computer& computer;
  sim::Process& process;
  std::unique_ptr<Gateway> gateway;
};

inline Viewer& add_plain_viewer(Rig& rig, OutputOptions options, const std::vector<Address>& gateways) {
  if (options.cameras.empty()) options.cameras = {"camera"};
  Viewer& viewer = rig.add_viewer(options);
  options.nodes = gateways;
  viewer.output = start_plain_client(viewer.computer.start_process(), options, gateways, [&viewer] {
                    while (const Group* group = viewer.output->next()) viewer.groups.push_back(*group);
                  }).value();
  return viewer;
}

}  // namespace framealign::rig
