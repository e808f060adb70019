#include "apps/status/survey.h"

#include <algorithm>
#include <utility>

#include "apps/status/printable.h"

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
    const bool was_in_touch = !asked_ && answer_.report && host_.now() - answer_.received < kAnswerLifetime;
    asked_ = host_.now();
    link_.send(StatusRequest{.with_logbook = std::exchange(wants_logbook_, false) || !was_in_touch});
  }

  void want_logbook() { wants_logbook_ = true; }

  ControlLink& link() { return link_; }

  bool settled() const { return !asked_; }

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
    return std::ranges::count(seeds_, entry.first) + std::ranges::count(view_.members, entry.first, &Member::address) ==
           0;
  });
  for (const auto& [address, respondent] : respondents_) respondent->ask();
}

void StatusSurvey::want_logbooks() {
  for (const auto& [address, respondent] : respondents_) respondent->want_logbook();
}

ControlLink* StatusSurvey::link_to(const Address& node) {
  const auto found = respondents_.find(node);
  return found != respondents_.end() ? &found->second->link() : nullptr;
}

bool StatusSurvey::settled() const {
  return std::ranges::all_of(respondents_, [](const auto& entry) { return entry.second->settled(); });
}

std::vector<NodeAnswer> StatusSurvey::answers() const {
  std::vector<NodeAnswer> answers;
  answers.reserve(respondents_.size());
  for (const auto& [address, respondent] : respondents_) answers.push_back(respondent->answer());
  return answers;
}

void StatusSurvey::follow(const View& view) {
  if (view_.newer_than(view)) return;
  view_ = view;
  for (const Member& member : view_.members) {
    auto& respondent = respondents_[member.address];
    if (respondent) continue;
    respondent = std::make_unique<Respondent>(*this, member.address);
    respondent->ask();
  }
}

}  // namespace framealign
