#pragma once

#include <memory>

#include "apps/verdicts/finish.h"
#include "cluster/links/member_links.h"
#include "cluster/links/view_follower.h"

namespace framealign {

// Gathers the evidence for `finish` from every member, and judges it again and again until it is destroyed.
class FinishInquiry {
 public:
  static constexpr Duration kShortestLook = 2500ms;  // to tell who is sending, and who is silent

  FinishInquiry(Host& host, std::vector<Address> nodes, FinishTerms terms);

  const FinishVerdict& verdict() const { return verdict_; }
  void note_absent(std::set<std::string> machines);
  void note_silent(std::set<std::string> machines, std::set<std::string> recorders);

  // Has the nodes keep the verdict's closures and seal, so that a later inquiry need not be told. It takes an admin's
  // key.
  void publish_closures();
  bool closures_are_kept() const;  // by every member that answers

 private:
  class Witness : public NodeLink {
   public:
    Witness(FinishInquiry& owner, const Address& address);
    void ask();
    std::optional<NodeReport> fresh_report() const;

    std::vector<RecordVersion> unkept;  // closures
    size_t unanswered_dismissals = 0;

   private:
    void on_up() override;
    Result<> handle(Message& message) override;

    FinishInquiry& owner_;
    bool has_told_its_catalog_ = false;
    std::optional<MachineTime> asked_at_;
    std::optional<NodeReport> report_;
    MachineTime reported_at_{};  // when it was asked for
  };
  struct Progress {
    uint64_t entries = 0;
    std::optional<MachineTime> grew_at;
  };

  void look();
  ClusterTime gather_members();
  void watch_sources();
  void close_what_cannot_wait();

  Host& host_;
  FinishTerms terms_;
  Hello hello_;
  ViewFollower follower_;
  MemberLinks<Witness> witnesses_;
  Catalog catalog_;
  FinishEvidence evidence_;
  std::map<SourceId, Progress> progress_;
  std::vector<int> member_states_;
  FinishVerdict verdict_;
  MachineTime began_ = host_.now();
  std::vector<CatalogRecord> closed_early_;
  std::vector<std::string> early_losses_;
  Ticker looks_;
};

}  // namespace framealign
