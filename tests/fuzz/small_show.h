#pragma once

#include <list>
#include <memory>
#include <vector>

#include "agent/uplink/agent.h"
#include "fuzz/tap.h"
#include "node/server/node.h"
#include "playout/output/output.h"
#include "testbed/world/world.h"

namespace framealign::fuzz {

// The least that uses every part, in virtual time: two nodes, one camera with B-frames, a live output and a recorder.
// It is on air once constructed.
class SmallShow {
 public:
  static constexpr auto kCamera = "camera";

  SmallShow();
  SmallShow(const SmallShow&) = delete;
  SmallShow& operator=(const SmallShow&) = delete;
  ~SmallShow();

  // Takes turns between `forge` and letting time pass until the input ends, then runs until all has fallen due.
  void play(Input& input, const std::function<void()>& forge);

  void open_link_to_node(Purpose purpose);
  Result<> add_output(OutputOptions options);
  Output& output(size_t index) { return **std::next(outputs_.begin(), static_cast<ptrdiff_t>(index)); }

  sim::World world;
  std::list<Tap> nodes;  // the first conducts
  Tap agent;
  Tap outputs;

 private:
  struct Caller;
  class Encoder;

  Tap new_machine(const std::string& name) { return Tap(world.add_computer(name).start_process()); }
  void start_node(const std::string& name);

  sim::Process& bystander_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::unique_ptr<Agent> agent_;
  std::unique_ptr<Encoder> encoder_;
  std::list<std::unique_ptr<Output>> outputs_;
  std::list<Caller> callers_;
  size_t frames_seen_ = 0;
};

}  // namespace framealign::fuzz
