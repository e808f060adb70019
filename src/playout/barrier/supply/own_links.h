#pragma once

#include "cluster/links/member_links.h"
#include "playout/barrier/supply/reader_link.h"

namespace framealign {

// Whether the output's own links are what keeps its frames away. That holds for all its cameras alike. Whatever one
// link shows may be that node's fault, so each proof rests on what was measured toward two nodes.
class OwnLinks {
 public:
  explicit OwnLinks(const MemberLinks<ReaderLink>& links) : links_(links) {}

  // For each message, as it is read.
  void note_notices(ReaderLink& link);
  void note_frame(ReaderLink& link, size_t bytes);
  void note_no_time_for_frame(ReaderLink& link, size_t bytes);  // by the store's word, though it is not yet due
  MachineTime held_up_at() const { return held_up_at_; }        // when a message last gave a proof

  // A proof needs a word from the stores, which worse links no longer bring. So it stands until one answers promptly.
  void review(Duration delay, MachineTime now);
  void note_proof() { at_fault_ = true; }
  bool at_fault() const { return at_fault_; }

 private:
  void note_traffic(const ReaderLink& link, size_t bytes);
  void note_wait(ReaderLink& link, Duration wait);
  bool waited_toward_most_nodes(MachineTime since, MachineTime now) const;
  bool is_full_toward_two_nodes(const ReaderLink& link, MachineTime now) const;

  const MemberLinks<ReaderLink>& links_;
  Duration busy_{};  // with frames, beyond half of the time
  MachineTime busy_at_;
  MachineTime held_up_at_ = MachineTime::min();
  bool at_fault_ = false;
};

}  // namespace framealign
