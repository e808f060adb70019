#pragma once

#include "cluster/conductor/peers.h"

namespace framealign::conductor {

// Which history a node's disk belongs to, and when a conductor begins another.
class Chronicle {
 public:
  Chronicle(const Peers& peers, History remembered, bool is_lost)
      : peers_(peers), own_(remembered), is_lost_(is_lost) {}

  void note_whole() { is_lost_ = false; }
  void describe(Status& own) const;
  void follow(const View& view);

  History latest() const;  // that any node in touch remembers
  // For a conductor that cannot continue the time, so that no node in touch has outlasted the loss.
  bool is_broken(const Status& own, const Charter& charter) const;

 private:
  const Peers& peers_;
  History own_;
  bool is_lost_;
};

}  // namespace framealign::conductor
