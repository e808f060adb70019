#pragma once

#include <deque>
#include <optional>

#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "base/wire/view.h"
#include "cluster/links/node_link.h"
#include "playout/barrier/group.h"
#include "playout/plain/early_frames.h"

namespace framealign {

// A plain client's link to one node. It puts the messages of its latest Watch together into groups.
class PlainLink : public NodeLink {
 public:
  struct Arrival {
    Group group;
    std::vector<std::byte> cursor;
    ClusterTime sent{};
    MachineTime earliest_sent;  // the same moment here, or before it
    Duration shelf_life{};
  };
  // None of these may destroy the link.
  struct Observer {
    virtual ~Observer() = default;
    virtual const Camera* camera(const std::string& name) = 0;
    virtual EarlyFrames& early_frames() = 0;
    virtual void on_connection_change() = 0;
    virtual void on_group(PlainLink& link, Arrival arrival) = 0;
    virtual void on_view(View view) = 0;
    virtual Result<> on_found(const Found& found, Bytes& payload) = 0;
  };

  PlainLink(Host& host, const Address& address, const Hello& hello, Observer& observer)
      : NodeLink(host, address, hello), observer_(observer) {}

  void watch(Watch request);
  void rest();
  void ask_for_groups(size_t outstanding);

  bool watching() const { return watching_; }
  bool has_answered() const { return answered_; }
  // Since when the node has owed a group and said nothing, if it does.
  std::optional<MachineTime> silent_since() const;
  // While frames are arriving in place of a seal or Heartbeat: since when. The first of them may have been slow too.
  std::optional<MachineTime> trickling_since() const { return trickling_since_; }
  MachineTime watched_at() const { return watched_at_; }
  MachineTime dialled_at() const { return dialled_at_; }
  Duration connect_time() const { return connect_time_; }  // until its first Welcome

 private:
  void note_pulse();
  void note_when_sent(const GroupSeal& seal);
  void on_up() override;
  void on_down() override;
  void on_heartbeat() override { note_pulse(); }
  Result<> handle(Message& message) override;
  Result<> take(const EarlyFrame& frame, Bytes& payload);
  Result<> take(const GroupFrame& frame, Bytes& payload);
  Result<> take(const GroupSeal& seal, Bytes& payload);
  Result<> take(View& view, Bytes& payload);
  Result<> take(const Found& found, Bytes& payload) { return observer_.on_found(found, payload); }

  Observer& observer_;
  MachineTime dialled_at_ = host().now();
  Duration connect_time_{};
  bool watching_ = false;
  bool answered_ = false;
  uint32_t attempt_ = 0;
  MachineTime watched_at_;
  MachineTime owed_since_;
  std::deque<MachineTime> ready_times_;
  MachineTime earliest_sent_;  // of the last seal
  Group building_;
  bool lacks_a_payload_ = false;
  MachineTime pulse_at_;  // the last seal or Heartbeat
  std::optional<MachineTime> trickling_since_;
};

}  // namespace framealign
