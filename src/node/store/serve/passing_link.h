#pragma once

#include "cluster/links/writer_link.h"
#include "node/store/index/bound_slots.h"

namespace framealign {

// One store's link to another, for entries that it passes on as they arrive. It never sends one again.
class PassingLink : public WriterLink {
 public:
  using WriterLink::WriterLink;

  void release_spent_logs() { bound_.release_spent(*this); }

 protected:
  // Makes the camera's id a slot. False if the link is down, or so far behind that more would only lengthen its queue.
  bool ready_for(StoredCamera& camera);
  void on_up() override;

 private:
  Result<> handle(Message& message) override;

  BoundSlots bound_;
};

}  // namespace framealign
