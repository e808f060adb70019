#include "apps/status/survey/survey.h"

#include <algorithm>
#include <utility>

#include "apps/status/survey/printable.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {
constexpr Duration kAnswerLifetime = 2s;
constexpr Duration kRedialAfter = 4s;  // a node that lost power closes no connection
}  // namespace

class StatusSurvey::Respondent {
 public:
  Respondent(StatusSurvey& survey, const Address& address)
      : host_(survey.host_),
        answer_{.address = address},
        link_(host_, address,
              {.report =
                   [this, &survey](NodeReport& report) {
                     settle(std::move(report), {});
                     survey.follow(answer_.report->view);
                   },
               .closed = [this](const std::string& reason) { settle(std::nullopt, reason); }}) {}

  void ask() {
    if (asked_ && host_.now() - *asked_ < kRedialAfter) return;
    if (asked_) link_.hang_up();
    // After a break, it may have seen what we have not.
    const bool was_in_touch = is_prompt();
    asked_ = host_.now();
    link_.send(StatusRequest{.with_logbook = std::exchange(wants_logbook_, false) || !was_in_touch});
  }

  void want_logbook() { wants_logbook_ = true; }

  ControlLink& link() { return link_; }

  bool settled() const { return !asked_; }

  bool has_reported() const { return answer_.report && host_.now() - answer_.received < kAnswerLifetime; }
  bool is_prompt() const { return settled() && has_reported(); }
  MachineTime reported_at() const { return has_reported() ? answer_.received : MachineTime::min(); }

  NodeAnswer answer() const {
    const bool fresh = answer_.received != MachineTime{} && host_.now() - answer_.received < kAnswerLifetime;
    return fresh ? answer_ : NodeAnswer{.address = answer_.address, .error = "no answer"};
  }

 private:
  void settle(std::optional<NodeReport> report, const std::string& error) {
    if (report) make_printable(*report);
    answer_ = {answer_.address, std::move(report), host_.now(), error};
    asked_.reset();
  }

  Host& host_;
  NodeAnswer answer_;
  std::optional<MachineTime> asked_;
  bool wants_logbook_ = false;
  ControlLink link_;
};

StatusSurvey::StatusSurvey(Host& host, std::vector<Address> seeds) : host_(host), seeds_(std::move(seeds)) {
  for (const Address& seed : seeds_) respondents_[seed] = std::make_unique<Respondent>(*this, seed);
}

StatusSurvey::~StatusSurvey() = default;

void StatusSurvey::ask() {
  std::erase_if(respondents_, [this](const auto& entry) {
    return std::ranges::count(seeds_, entry.first) == 0 && member_at(view_, entry.first) == nullptr;
  });
  std::vector<Respondent*> to_ask;
  for (const auto& [address, respondent] : respondents_) {
    if (!is_outdone(address) || !twin_of(address)->is_prompt()) to_ask.push_back(respondent.get());
  }
  for (Respondent* respondent : to_ask) respondent->ask();
}

const StatusSurvey::Respondent* StatusSurvey::twin_of(const Address& address) const {
  const Member* member = member_at(view_, address);
  if (member == nullptr || !member->has_two_networks()) return nullptr;
  const auto found = respondents_.find(address == member->address ? member->second_address : member->address);
  return found != respondents_.end() ? found->second.get() : nullptr;
}

bool StatusSurvey::is_outdone(const Address& address) const {
  const Respondent* twin = twin_of(address);
  if (twin == nullptr) return false;
  const bool is_first = member_at(view_, address)->address == address;
  return std::pair(twin->reported_at(), !is_first) > std::pair(respondents_.at(address)->reported_at(), is_first);
}

void StatusSurvey::want_logbooks() {
  for (const auto& [address, respondent] : respondents_) respondent->want_logbook();
}

ControlLink* StatusSurvey::link_to(const Address& node) {
  const auto found = respondents_.find(node);
  return found != respondents_.end() ? &found->second->link() : nullptr;
}

bool StatusSurvey::settled() const {
  return std::ranges::all_of(respondents_, [this](const auto& entry) {
    const Respondent* twin = twin_of(entry.first);
    return entry.second->settled() || (twin != nullptr && twin->is_prompt());
  });
}

std::vector<NodeAnswer> StatusSurvey::answers() const {
  std::vector<NodeAnswer> answers;
  answers.reserve(respondents_.size());
  for (const auto& [address, respondent] : respondents_) {
    if (!is_outdone(address)) answers.push_back(respondent->answer());
  }
  return answers;
}

void StatusSurvey::follow(const View& view) {
  if (view_.newer_than(view)) return;
  view_ = view;
  for (const Member& member : view_.members) {
    for (const Network network : kNetworks) {
      auto& respondent = respondents_[member.address_on(network)];
      if (respondent) continue;
      respondent = std::make_unique<Respondent>(*this, member.address_on(network));
      respondent->ask();
    }
  }
}

}  // namespace framealign
