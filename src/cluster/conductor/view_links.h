#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "cluster/conductor/peers.h"
#include "cluster/links/cut_watch.h"

namespace framealign::conductor {

// The `conduct` links. Each node opens one, toward the conductor: views come down it and phases go up.
class ViewLinks {
 public:
  struct Handlers {
    std::function<void(View)> on_view;
    std::function<void(Charter)> on_charter;
    std::function<void(const PhaseRelay&)> on_phases;
  };

  // `view` is the node's current one, and outlives this.
  ViewLinks(Host& host, Hello hello, const View& view, const Charter& charter, Handlers handlers);
  ViewLinks(const ViewLinks&) = delete;
  ViewLinks& operator=(const ViewLinks&) = delete;
  ~ViewLinks();

  Link::Handler* adopt(std::unique_ptr<Link> link, const Hello& hello);
  // Call often with the peer to follow, or null for none.
  void keep_following(const Peer* source);
  void pass_view_down();
  void pass_charter_down();
  void pass_phases_up(const PhaseRelay& relay);

 private:
  struct End;

  void on_message(End& end, const Message& message);
  void drop(End& end);

  Host& host_;
  Hello hello_;
  const View& view_;
  const Charter& charter_;
  Handlers handlers_;
  std::list<End> followers_;
  std::unique_ptr<End> upstream_;
  CutWatch cut_watch_;
  Network network_ = 0;  // it changes whenever the same node must be called again
  uint64_t upstream_instance_ = 0;
  MachineTime upstream_worked_{};
  MachineTime next_attempt_ = MachineTime::min();
  Duration patience_{};
};

}  // namespace framealign::conductor
