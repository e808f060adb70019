#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/core/lifetime.h"
#include "base/wire/store_messages.h"
#include "base/wire/view.h"
#include "cluster/conductor/messages.h"
#include "node/store/ring/ring_owner.h"

namespace framealign {

// What another member last had.
struct MemberDisk {
  std::string name;
  uint64_t identity = 0;
  ClusterTime saved_until{};
  FRAMEALIGN_FIELDS(name, identity, saved_until)
  bool operator==(const MemberDisk&) const = default;
};

// Earlier releases kept these. They are only read past, to reach the fields behind them.
struct UnusedTenant {
  std::string camera;
  uint64_t instance = 0;
  std::string agent;
  std::string host;
  uint64_t tenure = 0;
  bool displaced = false;
  FRAMEALIGN_FIELDS(camera, instance, agent, host, tenure, displaced)
};
struct UnusedNumberings {
  std::string camera;
  std::vector<std::array<std::byte, 40>> numberings;
  std::vector<Range> saved;
  FRAMEALIGN_FIELDS(camera, numberings, saved)
};
struct UnusedFacts {
  std::vector<std::string> agents;
  std::vector<uint64_t> instances;
  std::vector<uint64_t> departed;
  std::vector<UnusedTenant> tenants;
  std::vector<UnusedNumberings> numberings;
};

// What a node must not forget in a restart. A new field goes at the end, after kMayEnd, and its default is "unknown".
struct Facts {
  std::vector<DaySegment> day;
  uint64_t cluster = 0;                   // whose facts these are
  std::vector<uint64_t> former_clusters;  // those that its ring was adopted from
  std::vector<DayLine> day_lines;
  std::vector<Skip> skips;  // a ring notes them only with its next frames
  bool is_keyless = false;
  std::vector<Member> members;
  ClusterTime members_as_of{};
  std::vector<MemberDisk> member_disks;
  // Until it has caught up:
  bool has_lost_history = false;
  ClusterTime found_until = ClusterTime::max();  // at a start of which the others have yet to say what was missing

  conductor::Succession succession;

  // It began with no facts, and has yet to hear from every member, or from one that knows the past.
  bool knows_no_past = false;

  std::vector<Member> replaced_seats;
  UnusedFacts unused;

  conductor::Enrolment enrolment;

  std::vector<std::string> racks;  // of `members`

  uint64_t ring_file = 0;  // its identity, which shows whether these facts have been copied

  History history;
  bool has_lost_its_history = false;  // it was found blank or rolled back, and no conductor's view has come since
  FRAMEALIGN_FIELDS(day, wire::kMayEnd, cluster, former_clusters, wire::kMayEnd, day_lines, skips, wire::kMayEnd,
                    is_keyless, members, members_as_of, member_disks, has_lost_history, found_until, wire::kMayEnd,
                    unused.agents, wire::kMayEnd, succession, wire::kMayEnd, unused.instances, unused.departed,
                    wire::kMayEnd, knows_no_past, wire::kMayEnd, unused.tenants, wire::kMayEnd, replaced_seats,
                    unused.numberings, wire::kMayEnd, enrolment, wire::kMayEnd, racks, wire::kMayEnd, ring_file,
                    wire::kMayEnd, history, has_lost_its_history, wire::kMayEnd, enrolment.charter.holdings,
                    wire::kMayEnd)

  std::vector<Member> members_with_racks() const;
};

Result<Facts> facts_in(const Bytes& file);  // an empty one has none
Bytes file_of_facts(ByteView encoded);

// Keeps the facts in the disk's side file. Each change is written in the background, and again until that succeeds.
class LastingFacts {
 public:
  // Another cluster's are not used unless `owner` adopts them. Nothing is written over them before take_over().
  LastingFacts(Host& host, Disk& disk, const RingOwner& owner = {});
  void take_over(const std::vector<uint64_t>& former_clusters);  // the ring has turned out to be the owner's

  const Facts& get() const { return facts_; }
  template <class Change>
  void change(Change change) {
    change(facts_);
    save();
  }
  bool are_saved() const { return !writing_ && wire::encode(facts_) == saved_; }
  uint64_t charter_on_disk() const { return charter_on_disk_; }  // its version
  bool were_damaged() const { return were_damaged_; }            // so it began without them
  bool were_missing() const { return were_missing_; }

 private:
  void save();

  Host& host_;
  Disk& disk_;
  Facts facts_;
  std::vector<std::byte> saved_;
  uint64_t charter_on_disk_ = 0;
  bool may_write_ = false;
  bool writing_ = false;
  bool failing_ = false;
  bool were_damaged_ = false;
  bool were_missing_ = false;
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace framealign
