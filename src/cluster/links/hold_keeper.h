#pragma once

#include <optional>
#include <string>

#include "base/wire/hold.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign {

// For an AuthorPlace. A clone that starts would otherwise pass for the original after a reboot.
inline uint64_t id_of_this_machine_alone(const Host& host) { return host.may_have_twins() ? 0 : host.machine_id(); }

// The author's side of one hold. It tells every member the latest, again after each failure, and numbers the versions.
// Destroying it leaves the hold as it is: only a last `publish` of another state ends one.
class HoldKeeper {
 public:
  static constexpr Duration kProgressInterval = 1s;  // the most often that it sends a hold whose terms are unchanged

  // A gateway gives its `client`, so that the nodes go by that key's rights and not by the gateway's own.
  HoldKeeper(Host& host, HoldId id, std::string name, Identity client = {});

  void maintain(const View& view);  // call it a few times a second

  // All members that answer have said what they had under this id, and they are enough to include one of any two.
  bool knows_earlier_word() const;
  // The latest of that, such as the start that a gateway registered.
  const std::optional<Hold>& earlier_word() const { return earlier_; }

  // For an earlier release's word, which has no `written_through`: what the nodes can tell of that. Zero if nothing.
  ClusterTime lacks_from() const { return lacks_from_.value_or(ClusterTime{}); }

  // By the latest answer that had it, which is enough to date a start by. Empty until then.
  std::optional<ClusterTime> cluster_time_at(MachineTime time) const;

  // An `expected` hold gives way to its recorder's word, and any other overrules what the nodes have.
  // Its id, version and name are filled in. Call it as often as you like, but list only what a crash cannot take back.
  void publish(Hold hold);
  bool is_taken() const;  // some node that answers honours a version of it
  // Two members have what was last published on their disks, or the only member has.
  bool is_stored() const;
  // Until the first node overwrites what the hold lacks. Empty while none expects to.
  std::optional<Duration> time_left() const;
  std::string refusal() const;  // empty, or why a node will not take it
  bool cluster_has(Feature feature) const { return version_has(protocol_, feature); }  // by any receipt so far

  // For a hold whose id may have been copied. It falls silent whenever another author overrules it, until `reclaim` or
  // `answer_rival`. It takes up an inherited hold only with proof that its author has ended, or is this one.
  void part_from_others(bool is_inherited);
  // For a word that was made from the earlier one, and so must not replace a later one. It then counts as stored.
  void give_way() { gives_way_ = true; }
  bool is_overruled() const { return is_overruled_; }
  void speak_for_client(const AuthorPlace& place) { place_ = place; }  // after that, in a gateway
  void release_if_vacant();  // for one that has only the cursor, so that a copy cannot end the original's hold
  bool has_no_more_to_say() const { return is_stored() || is_deposed_ || !refusal().empty(); }
  // For a gateway, which publishes nothing then. The nodes have heard it once it `knows_earlier_word`.
  void report_end_of(uint64_t session) { ended_session_ = session; }
  uint64_t ended_session() const { return ended_session_; }
  HoldId id() const { return id_; }  // which changes when it parts from another author
  bool is_deposed() const { return is_deposed_; }
  void reclaim();
  void answer_rival();

 private:
  class Holder : public NodeLink {
   public:
    Holder(HoldKeeper& owner, const Address& address);
    void ask();
    std::optional<MachineTime> asked_at;  // and not yet answered
    bool has_answered = false;            // with its earlier word
    uint64_t version_sent = 0;            // on this connection
    std::optional<HoldReceipt> receipt;

   private:
    void on_up() override;
    // Otherwise a node that still hears us would take the closed link for our death.
    void before_timing_out() override { send(Goodbye{kNoAnswer}); }
    Result<> handle(Message& message) override;
    HoldKeeper& owner_;
  };

  void note_earlier(HoldAnswer answer);
  void settle_claim();
  bool may_succeed(const Hold& earlier) const;
  void move_to_own_hold();
  uint64_t next_version(HoldState state);
  void note_receipt(const HoldReceipt& receipt, uint64_t version_sent);
  void note_version(uint64_t version);
  void go_above(uint64_t version);
  void send_latest();

  Host& host_;
  HoldId id_;
  Hello hello_;
  Identity client_;
  AuthorPlace place_;
  uint64_t ended_session_ = 0;
  std::optional<Hold> earlier_;
  std::optional<ClusterTime> lacks_from_;
  std::optional<Hold> latest_;   // with the version under which it is being sent
  std::optional<Hold> waiting_;  // for kProgressInterval to pass
  uint64_t highest_version_ = 0;
  uint64_t ended_at_version_ = 0;  // a node saw the author of that one end
  unsigned reclaims_ = 0;
  uint16_t protocol_ = kOldestVersion;
  std::string own_refusal_;
  bool yields_ = false;
  bool gives_way_ = false;
  bool is_overruled_ = false;
  bool is_claiming_ = false;   // it has yet to learn whose hold it is
  bool was_in_force_ = false;  // some node has had our word as its latest
  bool is_deposed_ = false;
  bool has_a_living_rival_ = false;
  std::optional<Duration> clock_offset_;
  MachineTime next_progress_at_{};
  MemberLinks<Holder> holders_;
};

}  // namespace framealign
