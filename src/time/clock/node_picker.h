#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/view.h"
#include "time/clock/ration.h"

namespace framealign::timing {

// Chooses which node each probe goes to. Most go to one *usual* node, since witnesses need one path. Some scout the
// others while the usual one is silent or slow, or is not the one that this client should be using.
//
// In a large cluster the conductor cannot answer everybody. A client then takes its time from another node, and if two
// hops are wide it also asks the conductor, at a rate that all clients together may keep up.
class NodePicker {
 public:
  NodePicker(Host& host, std::string own_node, bool coarse)
      : host_(host), own_node_(std::move(own_node)), coarse_(coarse) {}

  void follow(const View& view);
  // Empty if there is nobody to ask.
  std::optional<Address> next();
  // A node to probe as well, now and then. A clock that is content with one node would not notice that no other can
  // hear it, nor know the next conductor's crystal. The answer is not for the time, which a node that has gone wrong
  // could spoil.
  std::optional<Address> next_roll_call();
  std::vector<Address> all() const;
  void on_any_reply(const Address& node);
  bool depends_on_one_node() const;
  // `width` is how much room the answer left for the offset. It shows who `conducts` a second before a view does,
  // if views came from the node that has failed. Returns whether the node is the usual one.
  bool on_answer(const Address& node, Duration width, bool conducts);
  void on_conductors_load(uint64_t load, Duration own_bound) { ration_.adjust(host_.now(), load, own_bound); }
  // The last conductor may still lead, and hears of an era that it did not elect only from probes.
  void note_rival_era();
  // A clock that has yet to lock has no witness to lose, and tries the other nodes in turn, at once if a queue
  // holds it up.
  void end_second(bool has_locked, bool held_up);

 private:
  void turn_to_new_conductor(bool has_candidate);
  bool usual_is_silent() const;
  Duration usual_width() const { return std::min(best_width_, best_width_before_); }
  bool is_better(bool is_favoured, Duration width) const;
  void move_to(const Address& node, Duration width);

  Host& host_;
  std::string own_node_;
  bool coarse_;
  bool wants_conductor_ = false;
  std::vector<Address> nodes_;
  std::optional<Address> rationed_;  // the conductor of a large cluster, which is not among `nodes_`
  Ration ration_;
  MachineTime next_ration_ = MachineTime::min();
  std::string conductor_;
  std::optional<Address> first_asked_;  // a large cluster's new conductor
  std::optional<Address> heard_conducting_;
  std::optional<Address> deposed_;
  int tellings_left_ = 0;
  MachineTime next_telling_ = MachineTime::min();
  std::optional<Address> favourite_;
  std::optional<Address> usual_;
  MachineTime usual_heard_{};
  Duration best_width_ = Duration::max();  // of the usual node, in this second and the last
  Duration best_width_before_ = Duration::max();
  bool has_locked_ = false;
  int seconds_in_vain_ = 0;
  uint64_t probes_ = 0;
  uint64_t probes_at_ration_ = 0;
  uint64_t next_scouted_ = 0;
  size_t members_up_ = 0;
  std::optional<Address> spare_;    // the last node to reply that is not the usual one
  bool spare_has_replied_ = false;  // since the last roll call
  uint64_t next_called_ = 0;
  uint64_t probes_at_roll_call_ = 0;
  MachineTime next_roll_call_ = host_.now() + 1s;
  int seconds_without_spare_ = 0;  // in which the usual node did answer
};

}  // namespace framealign::timing
