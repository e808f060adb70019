#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/sending/overrun.h"
#include "node/store/live_store.h"
#include "node/store/serve/live_queue.h"

namespace framealign {

class Subscription;

// All that a store sends on one live output's link: frames, notices and padding. Frames that the link has no room for
// wait here, and leave by their deadlines.
class LiveSender {
 public:
  // A frame with less to spare is read at once, and waits only briefly. That leaves time for the other holder to stand
  // in.
  static constexpr Duration kUrgent = 500ms;

  struct Owner {
    virtual ~Owner() = default;
    virtual void catch_up_all() = 0;
    virtual void send_more() = 0;                                        // the link has room again
    virtual std::optional<MachineTime> next_fetch_asked_at() const = 0;  // if any is open
  };
  struct Queued {
    ClusterTime time;
    uint32_t slot = 0;
    uint32_t bytes = 0;
    Position position;
    MachineTime since;
    Subscription* subscription = nullptr;
    bool operator<(const Queued& other) const {
      return std::tie(time, slot, position) < std::tie(other.time, other.slot, other.position);
    }
  };

  LiveSender(Host& host, LiveStore& store, Link& link, Owner& owner);

  void take_credit(const Advance& request);
  const Advance& credit() const { return credit_; }
  bool has_credit() const { return credit_.until != ClusterTime{}; }
  ClusterTime falling_due(MachineTime now) const { return credit_.since + (now - credit_time_); }
  ClusterTime too_late_before(MachineTime now);
  Duration latest_wait() const { return notices_.link.queue; }  // of its frames
  Duration wait_for_cpu(MachineTime now);
  Duration round_trip() const { return flow_.meter().facts().round_trip; }

  // Whether an entry has time to wait for others. If so, it goes in the next round.
  bool batches(ClusterTime time, MachineTime now);
  bool holds_briefly(ClusterTime time, Duration left_by_its_age, MachineTime now);  // the same, for an urgent one
  // Between these, every subscription catches up.
  void begin_round(MachineTime now);
  void end_round(MachineTime now);

  void offer(Subscription& subscription, const Held& held, MachineTime now);
  std::vector<Queued> withdraw(uint32_t slot);
  bool wire_is_full(MachineTime now) const { return flow_.wire_is_full(now); }
  bool has_room_to_fetch(size_t reading_bytes, MachineTime now);
  void send_queued(MachineTime now);
  void send_padding(MachineTime now);
  void deliver(Delivery delivery, Bytes payload, MachineTime now);
  template <class T>
  [[gnu::flatten]] void send(const T& message, MachineTime now, Bytes payload = {}) {
    flow_.note_sent(kEnvelopeBytes + wire::encoded_size(message) + payload.size(), now);
    wire::send(link_, message, std::move(payload));
  }

  Notices& notices() { return notices_; }  // the next ones
  void send_notices_soon();
  void send_notices_before_next_frame() { notices_go_first_ = true; }

 private:
  void catch_up_by(MachineTime time);
  Duration longest_thrifty_hold() const;
  MachineTime due_time(ClusterTime time) const { return credit_time_ + (time - credit_.since); }
  bool may_send(MachineTime now, MachineTime due);
  bool lacks_cpu(MachineTime now);
  bool would_only_block(const Entry& entry, MachineTime now) const;
  bool try_to_deliver(Subscription& subscription, const Held& held, MachineTime now);
  SenderFigures figures(MachineTime now);
  void send_notices();
  void send_notices_so_far();  // without answering the credit

  Host& host_;
  LiveStore& store_;
  Link& link_;
  Owner& owner_;
  Advance credit_;
  MachineTime credit_time_;
  LiveQueue<Queued> queue_;
  Notices notices_;
  bool notices_scheduled_ = false;
  bool notices_go_first_ = false;
  MachineTime opened_at_ = host_.now();
  std::shared_ptr<const void> mark_ = store_.mark_live_link();
  Duration thrifty_hold_{};  // the longest, as of the last round
  MachineTime catch_up_at_ = MachineTime::max();
  ClusterTime batched_from_ = ClusterTime::max();  // the earliest entry that waits for that
  std::unique_ptr<Timer> notice_timer_ = host_.make_timer([this] { send_notices(); });
  std::unique_ptr<Timer> catch_up_timer_ = host_.make_timer([this] { owner_.catch_up_all(); });
  SendScheduler::Flow flow_;
  CpuLine::Place place_{store_.overload().line(), [this] { owner_.send_more(); }};
  Overrun overrun_;
};

}  // namespace framealign
