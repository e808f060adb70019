#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "apps/status/survey/control_link.h"
#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

struct NodeAnswer {
  Address address;
  std::optional<NodeReport> report;
  MachineTime received{};
  std::string error;  // why there is no report
};

// Asks every node for its report, over links that it keeps. It learns the other nodes from the first that answers.
// Each link's first answer brings that node's logbook.
class StatusSurvey {
 public:
  StatusSurvey(Host& host, std::vector<Address> seeds);
  ~StatusSurvey();

  void ask();
  void want_logbooks();  // with the next answers
  template <class T>
  void tell(const Address& node, const T& message) {
    if (ControlLink* link = link_to(node)) link->send(message);
  }
  bool settled() const;  // every node has answered or failed since ask()
  std::vector<NodeAnswer> answers() const;
  const View& view() const { return view_; }

 private:
  class Respondent;
  ControlLink* link_to(const Address& node);
  void follow(const View& view);
  const Respondent* twin_of(const Address& address) const;  // at the same member's other address
  bool is_outdone(const Address& address) const;            // by its twin

  Host& host_;
  std::vector<Address> seeds_;
  View view_;
  std::map<Address, std::unique_ptr<Respondent>> respondents_;
};

}  // namespace framealign
