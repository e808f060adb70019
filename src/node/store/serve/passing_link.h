#pragma once

#include <set>

#include "cluster/links/writer_link.h"
#include "node/store/index/stored_camera.h"

namespace framealign {

// One store's link to another, for entries that it passes on as they arrive. It never sends one again.
class PassingLink : public WriterLink {
 public:
  using WriterLink::WriterLink;

 protected:
  // Makes the camera's id a slot. False if the link is down, or so far behind that more would only lengthen its queue.
  bool ready_for(const StoredCamera& camera);
  void on_up() override;

 private:
  Result<> handle(Message& message) override;

  std::set<uint32_t> bound_;
};

}  // namespace framealign
