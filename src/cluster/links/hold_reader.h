#pragma once

#include <map>

#include "base/wire/hold.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign {

// Asks every member all about some holds, without speaking for any of them.
class HoldReader {
 public:
  HoldReader(Host& host, std::string name);

  void read(std::vector<HoldId> ids);  // afresh
  void maintain(const View& view);     // call it a few times a second

  // All members that answer have told of each, and they are enough to include one of any two.
  bool has_read_all() const;
  // The latest word, and the most that any member says that it lacks.
  const HoldAnswer& answer_for(HoldId id) const { return answers_.at(id); }
  std::optional<ClusterTime> cluster_time_at(MachineTime time) const;  // by an answer of this reading

 private:
  class Witness : public NodeLink {
   public:
    Witness(HoldReader& owner, const Address& address) : NodeLink(owner.host_, address, owner.hello_), owner_(owner) {}
    void ask();

    size_t answered = 0;       // of the ids, in order
    bool is_outdated = false;  // the open question is of an earlier reading

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
    HoldReader& owner_;
    bool has_asked_ = false;  // a node takes one question at a time
  };

  void note(HoldId id, HoldAnswer answer);

  Host& host_;
  Hello hello_;
  std::vector<HoldId> ids_;
  std::map<HoldId, HoldAnswer> answers_;
  std::optional<Duration> clock_offset_;
  MemberLinks<Witness> witnesses_;
};

}  // namespace framealign
