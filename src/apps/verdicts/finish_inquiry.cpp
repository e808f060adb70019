#include "apps/verdicts/finish_inquiry.h"

#include <algorithm>

#include "base/wire/seal.h"

namespace framealign {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kAskInterval = 500ms;
constexpr Duration kAnswerLasts = 2s;

int state_of(const MemberEvidence& member) {
  if (!member.report) return 0;
  return 1 + (member.report->ready ? 1 : 0) + (member.report->draining ? 2 : 0) +
         (member.report->store.ring_loss.empty() ? 0 : 4);
}

}  // namespace

FinishInquiry::Witness::Witness(FinishInquiry& owner, const Address& address)
    : NodeLink(owner.host_, address, owner.hello_), owner_(owner) {}

void FinishInquiry::Witness::on_up() {
  has_told_its_catalog_ = false;
  asked_at_.reset();
  report_.reset();
  send(FollowCatalog{.kinds = {RecordKind::manifest, RecordKind::source_closure, RecordKind::hold,
                               RecordKind::hold_closure, RecordKind::seal},
                     .known = owner_.catalog_.versions()});
  ask();
}

void FinishInquiry::Witness::ask() {
  if (!up() || asked_at_ || (report_ && host().now() - reported_at_ < kAskInterval)) return;
  asked_at_ = host().now();
  send(StatusRequest{});
}

Result<> FinishInquiry::Witness::handle(Message& message) {
  return wire::dispatch<NodeReport, CatalogNews, CatalogKept, CommandDone>(
      message, [this]<class T>(T& body) -> Result<> {
        if constexpr (std::is_same_v<T, NodeReport>) {
          report_ = std::move(body);
          reported_at_ = std::exchange(asked_at_, std::nullopt).value_or(MachineTime{});
        } else if constexpr (std::is_same_v<T, CatalogNews>) {
          has_told_its_catalog_ |= body.answers != 0;
          return owner_.catalog_.merge(body, host().now()).map([](bool /*is_news*/) {});
        } else if constexpr (std::is_same_v<T, CommandDone>) {
          unanswered_dismissals -= std::min<size_t>(unanswered_dismissals, 1);
        } else {
          for (const RecordVersion& kept : body.records) std::erase(unkept, kept);
        }
        return {};
      });
}

std::optional<NodeReport> FinishInquiry::Witness::fresh_report() const {
  if (!up() || !has_told_its_catalog_ || !report_ || host().now() - reported_at_ > kAnswerLasts) return std::nullopt;
  NodeReport report{report_->name, report_->ready, report_->draining, report_->now};
  if (report.now != ClusterTime{}) report.now += host().now() - reported_at_;  // no earlier than the present
  report.view.history = report_->view.history;
  report.votes = report_->votes;
  report.store = report_->store;
  report.holds = report_->holds;
  report.refused = report_->refused;
  report.catalog_problem = report_->catalog_problem;
  return report;
}

FinishInquiry::FinishInquiry(Host& host, std::vector<Address> nodes, FinishTerms terms)
    : host_(host),
      terms_(std::move(terms)),
      hello_{.purpose = Purpose::control, .name = "finish", .instance = host.random()},
      follower_(host, std::move(nodes), hello_, [] {}),
      witnesses_([this](const Address& address) { return std::make_unique<Witness>(*this, address); }),
      looks_(host, kLookInterval, [this] { look(); }) {
  look();
}

void FinishInquiry::note_absent(std::set<std::string> machines) {
  terms_.absent = std::move(machines);
  look();
}

void FinishInquiry::note_silent(std::set<std::string> machines, std::set<std::string> recorders) {
  terms_.silent_machines = std::move(machines);
  terms_.silent_recorders = std::move(recorders);
}

void FinishInquiry::look() {
  evidence_.now = host_.now();
  follower_.maintain(evidence_.now);
  witnesses_.follow(follower_.view());
  for (const Member& member : witnesses_.members()) witnesses_.to(member).ask();
  witnesses_.maintain(evidence_.now);
  evidence_.eras.follow(catalog_, follower_.view());
  const ClusterTime now = gather_members();
  if (evidence_.asked_at == ClusterTime{}) evidence_.asked_at = now;
  watch_sources();

  std::vector<int> states;
  std::ranges::transform(evidence_.members, std::back_inserter(states), state_of);
  const bool was_settled = verdict_.awaits_only_a_count || verdict_.safety >= Safety::incomplete;
  if (std::exchange(member_states_, states) != states || !was_settled)
    evidence_.all_saved_at = now != ClusterTime{} ? now : ClusterTime::max();
  verdict_ = judge_finish(catalog_, evidence_, terms_);
  if (verdict_.safety == Safety::safe && terms_.may_close) verdict_.seal = seal_at(now);
  if (verdict_.safety == Safety::unknown && !follower_.problem().empty())
    verdict_.awaited.push_back(follower_.problem());
  if (host_.now() - began_ >= kShortestLook)
    terms_.successors.insert(verdict_.successors.begin(), verdict_.successors.end());
  close_what_cannot_wait();
}

void FinishInquiry::close_what_cannot_wait() {
  for (const std::string& loss : early_losses_) {
    if (std::ranges::count(verdict_.losses, loss) == 0) verdict_.losses.push_back(loss);
  }
  if (!terms_.may_close || host_.now() - began_ < kShortestLook || verdict_.safety >= Safety::incomplete ||
      std::exchange(closed_early_, verdict_.urgent_closures) == verdict_.urgent_closures)
    return;
  std::ranges::copy(verdict_.urgent_losses, std::back_inserter(early_losses_));
  publish_closures();
}

// Returns the cluster's time, or zero.
ClusterTime FinishInquiry::gather_members() {
  ClusterTime now{};
  evidence_.members.clear();
  evidence_.layout = witnesses_.members();
  for (const Member& member : witnesses_.members()) {
    const MemberEvidence& added = evidence_.members.emplace_back(member.name, witnesses_.to(member).fresh_report());
    if (added.report) now = std::max(now, added.report->now);
  }
  return now;
}

void FinishInquiry::watch_sources() {
  for (const auto& [id, source] : catalog_.sources()) {
    if (source.watermark.number == 0) continue;
    uint64_t entries = 0;
    for (const RunProgress& run : source.watermark.progress) entries += run.entries;
    Progress& progress = progress_.try_emplace(id, entries).first->second;
    if (std::exchange(progress.entries, entries) != entries) progress.grew_at = evidence_.now;
    if (progress.grew_at) evidence_.since_a_frame[id] = evidence_.now - *progress.grew_at;
  }
}

void FinishInquiry::publish_closures() {
  std::vector<CatalogRecord> records = verdict_.due_closures();
  if (verdict_.seal) records.push_back(*verdict_.seal);
  for (const auto& [name, witness] : witnesses_) {
    if (!witness->up()) continue;
    if (verdict_.has_due_dismissals()) {
      ++witness->unanswered_dismissals;
      witness->send(Dismiss{{verdict_.dismissals.begin(), verdict_.dismissals.end()}});
    }
    if (records.empty()) continue;
    for (const CatalogRecord& record : records) witness->unkept.push_back({record.key, record.version});
    witness->send(CatalogNews{records});
  }
}

bool FinishInquiry::closures_are_kept() const {
  return std::ranges::all_of(witnesses_, [](const auto& each) {
    return each.second->unkept.empty() && each.second->unanswered_dismissals == 0;
  });
}

}  // namespace framealign
