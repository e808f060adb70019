#include "cluster/links/view_follower.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/wire/recalled_members.h"
#include "cluster/links/placement.h"
#include "time/clock/day_map.h"

namespace framealign {
namespace {

constexpr size_t kSources = 2;
constexpr size_t kMostCalls = 8;
constexpr size_t kMostProblemsNamed = 3;
constexpr Duration kDownLimit = 1s;
constexpr Duration kStaleLimit = 2 * kViewRenewal + 1s;  // the node may be cut off from the conductor

}  // namespace

ViewFollower::Source::Source(ViewFollower& owner, const Address& address)
    : NodeLink(owner.host_, address, owner.hello_), last_current(owner.host_.now()), owner_(owner) {}

void ViewFollower::Source::on_up() { send(FollowView{}); }

Result<> ViewFollower::Source::handle(Message& message) {
  return wire::dispatch<View>(message, [this](View& view) -> Result<> {
    if (!owner_.view_.newer_than(view)) {
      last_current = host().now();
      was_ever_current = true;
    }
    if (owner_.reminds_ && view.era == 0 && owner_.view_.era != 0) send(RecalledMembers{owner_.view_.members});
    owner_.take(std::move(view));
    return {};
  });
}

ViewFollower::ViewFollower(Host& host, std::vector<Address> seeds, Hello hello, std::function<void()> on_view)
    : host_(host),
      hello_(std::move(hello)),
      on_view_(std::move(on_view)),
      seeds_(std::move(seeds)),
      turn_(host.random() >> 1) {
  hello_.purpose = Purpose::control;
  maintain(host.now());
}

void ViewFollower::take(View view) {
  if (!view.newer_than(view_) && !view_.members.empty()) return;
  keep_the_past(view, view_);
  view_ = std::move(view);
  on_view_();
}

void ViewFollower::add_networks_to(NetworkReport& report) {
  if (!networks_) networks_.emplace(host_, view_);
  const NetworkReport by_links = std::exchange(report, networks_->report());
  report.note_silent(by_links.silent, by_links.silent_for);
}

// On the other network, so that one network's failure does not put it out of touch even briefly.
const Address& ViewFollower::address_beside_first_source(const Member& member) const {
  const Member* first = sources_.empty() ? nullptr : member_at(view_, sources_.front()->address());
  return member.address_on(first != nullptr && first->address == sources_.front()->address() ? 1 : 0);
}

// Two of the seeds may be one node's two addresses.
bool ViewFollower::repeats_an_earlier_one(const Source& source) const {
  const auto first = std::ranges::find_if(sources_, [&](const auto& each) {
    return each->up() && each->instance() == source.instance() && each->member() == source.member();
  });
  return source.up() && first->get() != &source;
}

void ViewFollower::maintain(MachineTime now) {
  if (networks_) networks_->maintain(now);
  const auto repeat =
      std::ranges::find_if(sources_, [this](const auto& each) { return repeats_an_earlier_one(*each); });
  if (repeat != sources_.end()) sources_.erase(repeat);
  bool dropped_a_stale_one = false;  // one at a time, so that the other stays up meanwhile
  std::erase_if(sources_, [&](const auto& source) {
    if (const Member* member = member_at(view_, source->address())) source->follow(*member);
    source->maintain(now);
    note_problem(*source, now);
    if (!source->up()) return now - source->changed_at() > kDownLimit;
    return now - source->last_current > kStaleLimit && !std::exchange(dropped_a_stale_one, true);
  });
  // Until some node answers, it calls more of them each time, and then hangs up on those that it does not need.
  const bool unanswered = !in_touch();
  if (!unanswered) problems_.clear();
  const size_t wanted = unanswered ? std::min(sources_.size() + kSources, kMostCalls) : kSources;
  if (sources_.size() > wanted) {
    std::ranges::stable_partition(sources_, &Source::up);
    sources_.resize(wanted);
  }
  while (sources_.size() < wanted) {
    auto source = try_another();
    if (!source) break;
    sources_.push_back(std::move(source));
  }
  spread_sources(now);
}

std::optional<uint64_t> ViewFollower::shared_domain() const {
  if (sources_.size() != kSources) return std::nullopt;
  const auto domain_of = [this](const Source& source) -> std::optional<uint64_t> {
    const auto member = std::ranges::find(view_.members, source.member(), &Member::name);
    if (!source.up() || member == view_.members.end()) return std::nullopt;
    return Location::of(*member).domain;
  };
  const std::optional<uint64_t> domain = domain_of(*sources_.front());
  return domain == domain_of(*sources_.back()) ? domain : std::nullopt;
}

// Where the second source would be less likely to fail together with the first.
std::vector<Address> ViewFollower::better_places() const {
  std::vector<Address> places;
  if (sources_.size() != kSources || !std::ranges::all_of(sources_, &Source::up)) return places;
  const std::optional<uint64_t> shared = shared_domain();
  for (const Member& member : view_.members) {
    if (!shared || member.state != MemberState::up || Location::of(member).domain == shared) continue;
    places.push_back(member.address);
    if (member.has_two_networks()) places.push_back(member.second_address);
  }
  const Member* second = member_at(view_, sources_.back()->address());
  if (second != nullptr && address_beside_first_source(*second) != sources_.back()->address())
    places.push_back(address_beside_first_source(*second));
  return places;
}

// A source gives way only to a node that has answered, since the other domain or network may be out of reach.
void ViewFollower::spread_sources(MachineTime now) {
  const std::vector<Address> elsewhere = better_places();
  if (elsewhere.empty()) return candidate_.reset();
  if (candidate_) {
    candidate_->maintain(now);
    if (candidate_->up() && candidate_->was_ever_current) {
      sources_.back() = std::move(candidate_);
    } else if (now - candidate_->last_current > kStaleLimit) {
      candidate_.reset();
    }
    return;
  }
  candidate_ = std::make_unique<Source>(*this, elsewhere[turn_++ % elsewhere.size()]);
}

void ViewFollower::note_problem(const Source& source, MachineTime now) {
  if (!source.problem().empty()) {
    problems_[source.address()] = source.problem();
  } else if (!source.up() && now - source.changed_at() > kDownLimit) {
    problems_[source.address()] = source.describe(NodeLink::kNoAnswer);
  }
}

std::unique_ptr<ViewFollower::Source> ViewFollower::try_another() {
  std::vector<Address> known;
  known.reserve(view_.members.size() + seeds_.size());
  for (const Member& member : view_.members) known.push_back(member.address);
  for (const Address& seed : seeds_) {
    if (member_at(view_, seed) == nullptr && std::ranges::find(known, seed) == known.end()) known.push_back(seed);
  }
  for (size_t tried = 0; tried < known.size(); ++tried) {
    const Address& address = known[turn_++ % known.size()];
    const Member* member = member_at(view_, address);
    const auto is_there = [&](const auto& source) {
      return member != nullptr ? member->is_at(source->address()) : source->address() == address;
    };
    if (std::ranges::none_of(sources_, is_there))
      return std::make_unique<Source>(*this, member != nullptr ? address_beside_first_source(*member) : address);
  }
  return nullptr;
}

bool ViewFollower::in_touch() const { return std::ranges::any_of(sources_, &Source::up); }

uint64_t ViewFollower::cluster() const {
  const auto source = std::ranges::find_if(sources_, &Source::up);
  return source != sources_.end() ? (*source)->cluster() : 0;
}

// A node with a new disk has adopted nothing, so one is not enough to say no.
std::optional<bool> ViewFollower::continues(uint64_t cluster) const {
  const auto is_it = [&](uint64_t each) { return each == cluster || each == Welcome::kAnyCluster; };
  size_t answers = 0;
  for (const auto& source : sources_) {
    if (!source->up() || repeats_an_earlier_one(*source)) continue;
    if (is_it(source->cluster()) || std::ranges::any_of(source->former_clusters(), is_it)) return true;
    ++answers;
  }
  return answers >= kSources || (answers == 1 && view_.members.size() == 1) ? std::optional(false) : std::nullopt;
}

Duration ViewFollower::distance() const {
  Duration longest{};
  for (const auto& source : sources_) {
    if (source->up()) longest = std::max(longest, source->facts().least_round_trip);
  }
  return longest;
}

std::string ViewFollower::problem() const {
  if (in_touch()) return {};
  if (problems_.empty()) return "no node has answered yet";
  return fmt::format("{}", fmt::join(problems_ | std::views::values | std::views::take(kMostProblemsNamed), "; "));
}

}  // namespace framealign
