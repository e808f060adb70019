#pragma once

#include <optional>
#include <vector>

#include "node/catalog/silent_sources.h"
#include "node/store/serve/live_sender.h"

namespace framealign {

// Brings a store the cameras that readers want it to relay.
struct Supplier {
  virtual ~Supplier() = default;
  virtual void add(Subscription& reader, const Subscribe& request) = 0;
  virtual void remove(Subscription& reader) = 0;
};

// One live output's walk through one camera's log.
class Subscription : private StoredCamera::Watcher, private Overload::Stream {
 public:
  // What the subscriptions of one link share.
  struct Context {
    Host& host;
    LiveStore& store;
    const SilentSources& sources;
    LiveSender& sender;
    Supplier* supplier = nullptr;
  };

  Subscription(const Context& context, StoredCamera& camera, const Subscribe& request);
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() override;

  uint32_t slot() const { return slot_; }
  bool is_source() const { return is_source_; }
  void choose_source(bool is_source);
  // These start loading what catch_up() will need, so that the cache misses of many subscriptions overlap.
  void prefetch_itself() const;
  LogIndex::Stretch prefetch_index() const;
  void prefetch_entries(const LogIndex::Stretch& ahead) const;
  void catch_up(MachineTime now);
  bool began() const { return began_; }
  bool wants_payload_at(ClusterTime time) const;
  void want(const Want& request);
  std::optional<LeftOut> reason_to_leave_out(const EntryHeader& header, MachineTime now);
  void deliver(const Entry& entry, ArrivalAge age, std::optional<LeftOut> left_out, MachineTime now);
  void notice(Position position, const Held& held);
  void tell_if_in_time(Position position, const Held& held);

  // For its supplier.
  const LiveSender& sender() const { return sender_; }
  int32_t importance() const { return importance_; }
  ClusterTime from_time() const { return from_time_; }
  void tell_of_run(RunId run);
  void tell_in_time(const Arrivals& arrivals);  // if that age is in time for its reader
  void tell_shed(Range range) { append_range(sender_.notices().shed, slot_, range); }

  StoredCamera& camera;

 private:
  void on_entry(Position position, const Held& held, MachineTime now) override;
  void on_dropped(Range range) override;
  bool in_a_hurry() const override;
  void on_presence() override;
  Standing standing(MachineTime now) const override;
  void leave_out(bool is_left_out) override;

  void set_source(bool is_source);
  void withdraw_queued();
  void take_back_queued();
  LogIndex::Stretch stretch_ahead() const;
  void walk_until(ClusterTime until, MachineTime now);
  void pass_on(Position position, const Held& held, MachineTime now);
  void tell_of_earlier_runs();
  void tell_of_earlier_arrivals();
  void tell_of_arrivals(Range range);
  ClusterTime limit(MachineTime now) const;
  bool is_of_an_earlier_take(Position position) const;  // than the subscription
  bool undecodable(Position position);
  void notice_cold_stretch(Position start);
  void set_at_end(bool at_end);

  const Context& context_;
  LiveSender& sender_;
  uint32_t slot_;
  Position from_;
  ClusterTime from_time_;
  bool from_keyframe_;
  bool began_ = false;  // with the first credit
  bool is_source_ = false;
  bool at_end_ = false;
  bool is_left_out_ = false;      // for want of CPU
  bool awaits_keyframe_ = false;  // since a frame that it left out
  Position next_;
  ClusterTime last_time_{};  // of the entry before `next_`
  Position broken_from_;
  Position broken_until_;
  bool keyframe_found_ = true;  // at `broken_until_`
  bool shed_ = false;           // this is the last that each frame touches
  std::optional<Presence> told_;
  RunId told_run_ = 0;
  std::vector<RunId> runs_over_;  // their agents had saved all of them before the subscription began
  uint64_t stream_ = context_.store.overload().add(*this);
  std::vector<Arrivals> untold_;  // that it heard of before its first credit
  Position after_delivered_;      // at a relay
  bool is_relayed_;
  int32_t importance_ = 0;
};

}  // namespace framealign
