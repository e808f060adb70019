#pragma once

#include <functional>
#include <string>

#include "agent/capture/backlog_limit.h"
#include "agent/uplink/drafts.h"

namespace framealign {

// Moves entries that have waited long to the spool, and drops the oldest when neither it nor memory has room.
class BacklogKeeper {
 public:
  using Dropped = std::function<void(const Outbox&, const RangeSet&)>;

  // `spool` may be null. `view`, `outboxes` and `drafts` are kept current by the caller.
  BacklogKeeper(Host& host, Spool* spool, BacklogLimit limit, const View& view, const Outboxes& outboxes,
                const DraftsByCamera& drafts, Dropped dropped)
      : host_(host),
        spool_(spool),
        limit_(limit),
        view_(view),
        outboxes_(outboxes),
        drafts_(drafts),
        dropped_(std::move(dropped)) {}

  // A cluster of one node acknowledges nothing, and what that node has saved would only fill the spool.
  void maintain(bool one_disk_is_all);
  void spool_at_once() { at_once_ = true; }
  // Empty if it would last through a cut of a minute.
  std::string shortfall(double input_rate) const;
  // Whether frames could wait a while longer, on a disk, with room left for such a cut.
  bool has_room_to_spare(double input_rate) const;

 private:
  void fill_spool();
  void on_numbers_written(const std::vector<SpoolRecord>& records);
  bool note_spooled(const Spool::Item& item, uint64_t offset);
  void enforce_limit();

  Host& host_;
  Spool* spool_;
  BacklogLimit limit_;
  const View& view_;
  const Outboxes& outboxes_;
  const DraftsByCamera& drafts_;
  Dropped dropped_;
  bool drafts_went_last_ = false;
  bool one_disk_is_all_ = false;
  bool at_once_ = false;
  Lifetime lifetime_;
};

}  // namespace framealign
