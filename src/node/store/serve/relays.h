#pragma once

#include <deque>
#include <string>

#include "cluster/links/member_links.h"
#include "node/store/serve/passing_link.h"
#include "node/store/store.h"

namespace framealign {

// Makes the second copy for agents whose uplinks have room for only one. It promises nothing: the agent hears from the
// other store itself, and sends the frame there directly if it does not.
class Relays {
 public:
  // `view` is kept current by the caller.
  Relays(Host& host, const View& view, std::string name);

  void pass_on(StoredCamera& camera, const Entry& entry, bool live, ArrivalAge age, const std::string& member);
  bool is_cut_off() const { return is_cut_off_; }  // it has had frames to pass on, and no other store answers

 private:
  class RelayLink : public PassingLink {
   public:
    using PassingLink::PassingLink;
    void pass_on(StoredCamera& camera, const Entry& entry, bool live, ArrivalAge age);

   private:
    struct Early {
      PinnedCamera camera;
      Entry entry;
      bool live = false;
      ArrivalAge age = kNoAge;
    };

    void on_up() override;

    std::deque<Early> early_;  // what came while the link was first being opened
  };

  void maintain(MachineTime now);

  const View& view_;
  Hello hello_;
  MemberLinks<RelayLink> links_;
  bool is_cut_off_ = false;
  Ticker upkeep_;
};

}  // namespace framealign
