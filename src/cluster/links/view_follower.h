#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/wire/view.h"
#include "cluster/links/network_watch.h"
#include "cluster/links/node_link.h"

namespace framealign {

// A node that knows its view to be current sends it again this often, so that its followers stay.
inline constexpr Duration kViewRenewal = 1500ms;

// Keeps a client's view current through links to two nodes, which also carry its reports.
// They are in different domains whenever two domains answer.
class ViewFollower {
 public:
  ViewFollower(Host& host, std::vector<Address> seeds, Hello hello, std::function<void()> on_view);

  void maintain(MachineTime now);
  void remind_nodes_of_members() { reminds_ = true; }  // for an agent
  const View& view() const { return view_; }
  bool in_touch() const;        // otherwise the view may be old
  Duration distance() const;    // the longest idle round trip to a node that it follows
  std::string problem() const;  // empty while some node answers

  uint64_t cluster() const;  // 0 while no node answers
  // Whether the cluster is that one, or has adopted its history. Empty until enough nodes have answered.
  std::optional<bool> continues(uint64_t cluster) const;

  void report(const PhaseReport& phases) {
    for (const auto& source : sources_) source->send(phases);
  }
  template <class T>
  void report(T message) {
    add_networks_to(message.process.networks);
    message.process.build = Build::own();
    for (const auto& source : sources_) {
      if (T::kType != MessageType::relay_report || source->has(Feature::relays)) source->send(message);
    }
  }

 private:
  class Source : public NodeLink {
   public:
    Source(ViewFollower& owner, const Address& address);
    using NodeLink::facts;
    MachineTime last_current;  // when it last passed on a view as new as any
    bool was_ever_current = false;

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
    ViewFollower& owner_;
  };

  void add_networks_to(NetworkReport& report);
  bool repeats_an_earlier_one(const Source& source) const;
  const Address& address_beside_first_source(const Member& member) const;
  void take(View view);  // if it is newer
  void note_problem(const Source& source, MachineTime now);
  std::unique_ptr<Source> try_another();
  std::optional<uint64_t> shared_domain() const;  // of two sources that are both up
  std::vector<Address> better_places() const;
  void spread_sources(MachineTime now);

  Host& host_;
  Hello hello_;
  std::function<void()> on_view_;
  std::vector<Address> seeds_;
  uint64_t turn_;
  View view_;
  bool reminds_ = false;
  std::map<Address, std::string> problems_;  // the latest of each node, since one last answered
  std::optional<NetworkWatch> networks_;     // from its first report
  std::vector<std::unique_ptr<Source>> sources_;
  std::unique_ptr<Source> candidate_;  // in another domain, while the sources share one
};

}  // namespace framealign
