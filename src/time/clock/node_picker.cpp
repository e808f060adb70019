#include "time/clock/node_picker.h"

#include <algorithm>
#include <utility>

namespace framealign::timing {
namespace {

// In a cluster this small the conductor can answer everybody, and its answers are the tightest.
constexpr size_t kSmallCluster = 5;
constexpr Duration kSilence = 600ms;
constexpr uint64_t kScoutEvery = 8;
constexpr uint64_t kScoutEveryInSilence = 2;
constexpr uint64_t kFirstProbes = 6;
constexpr Duration kGoodWidth = 1500us;
constexpr Duration kAboutAsGood = 300us;
constexpr int kTellings = 4;  // a node believes the second that it gets
constexpr Duration kTellingInterval = 150ms;
constexpr int kSecondsToLock = 5;  // a distant site needs four
constexpr Duration kRollCallInterval = 1500ms;
constexpr uint64_t kProbesPerRollCall = 16;  // in haste
constexpr int kSecondsToFindASpare = 8;      // five roll calls

}  // namespace

void NodePicker::follow(const View& view) {
  wants_conductor_ = !own_node_.empty() || view.members.size() <= kSmallCluster;
  std::vector<Address> candidates;
  nodes_.clear();
  rationed_.reset();
  members_up_ = static_cast<size_t>(std::ranges::count(view.members, MemberState::up, &Member::state));
  if (!own_node_.empty() && view.conductor == own_node_) return;
  for (const Member& member : view.members) {
    if (!own_node_.empty() && member.name == own_node_) continue;
    if (!wants_conductor_ && member.name == view.conductor) {
      rationed_ = member.address;
      continue;
    }
    nodes_.push_back(member.address);
    if (wants_conductor_ ? member.name == view.conductor : member.takes_frames()) {
      candidates.push_back(member.address);
    }
  }
  if (std::exchange(conductor_, view.conductor) != view.conductor) turn_to_new_conductor(!candidates.empty());
  if (!favourite_ || std::ranges::count(candidates, *favourite_) == 0) {
    favourite_.reset();
    if (!candidates.empty()) favourite_ = candidates[host_.random() % candidates.size()];
    next_scouted_ = host_.random() % std::max<size_t>(nodes_.size(), 1);
  }
  if (!usual_ || std::ranges::count(nodes_, *usual_) == 0) {
    usual_ = favourite_;
    usual_heard_ = host_.now();
    best_width_ = best_width_before_ = Duration::max();
  }
}

// Its followers are at their least sure just then.
void NodePicker::turn_to_new_conductor(bool has_candidate) {
  if (wants_conductor_ && has_candidate) usual_.reset();
  if (usual_ && !coarse_) first_asked_ = rationed_;
}

void NodePicker::note_rival_era() {
  deposed_ = heard_conducting_;
  tellings_left_ = deposed_ && !coarse_ ? kTellings : 0;
}

bool NodePicker::usual_is_silent() const { return !usual_ || host_.now() - usual_heard_ > kSilence; }

std::optional<Address> NodePicker::next() {
  if (nodes_.empty()) return {};
  if (first_asked_) return std::exchange(first_asked_, std::nullopt);
  if (tellings_left_ > 0 && host_.now() >= next_telling_) {
    --tellings_left_;
    next_telling_ = host_.now() + kTellingInterval;
    return deposed_;
  }
  const bool silent = usual_is_silent();
  const bool wants_ration = silent || (!coarse_ && usual_width() > kGoodWidth);
  if (rationed_ && wants_ration && host_.now() >= next_ration_ && probes_ != probes_at_ration_) {
    next_ration_ = host_.now() + ration_.interval(nodes_.size());
    probes_at_ration_ = probes_;  // never twice in a row, or a client that probes slowly would ask nobody else
    return rationed_;
  }
  const bool starting = probes_ < kFirstProbes;
  const uint64_t period = silent || starting ? kScoutEveryInSilence : kScoutEvery;
  if (++probes_ % period != 0 && usual_) return usual_;
  if (!silent && usual_width() < kGoodWidth) return favourite_ ? favourite_ : usual_;
  return nodes_[next_scouted_++ % nodes_.size()];
}

std::optional<Address> NodePicker::next_roll_call() {
  const bool is_content = !usual_is_silent() && usual_width() < kGoodWidth;
  const bool is_due = host_.now() >= next_roll_call_ || probes_ >= probes_at_roll_call_ + kProbesPerRollCall;
  if (nodes_.size() < 2 || !is_content || !is_due) return {};
  next_roll_call_ = host_.now() + kRollCallInterval;
  probes_at_roll_call_ = probes_;
  // Several silent nodes in a row must not hide the one that answers.
  if (!std::exchange(spare_has_replied_, false)) {
    auto spare = std::exchange(spare_, std::nullopt);
    if (spare && spare != usual_ && std::ranges::count(nodes_, *spare) > 0) return spare;
  }
  if (nodes_[++next_called_ % nodes_.size()] == usual_) ++next_called_;
  return nodes_[next_called_ % nodes_.size()];
}

std::vector<Address> NodePicker::all() const {
  std::vector<Address> nodes = nodes_;
  if (rationed_) nodes.push_back(*rationed_);
  return nodes;
}

void NodePicker::on_any_reply(const Address& node) {
  if (node == usual_) return;
  spare_ = node;
  spare_has_replied_ = true;
  seconds_without_spare_ = 0;
}

bool NodePicker::depends_on_one_node() const {
  return own_node_.empty() && members_up_ > 1 && seconds_without_spare_ >= kSecondsToFindASpare;
}

bool NodePicker::on_answer(const Address& node, Duration width, bool conducts) {
  if (conducts) heard_conducting_ = node;
  if (node == usual_) {
    usual_heard_ = host_.now();
    best_width_ = std::min(best_width_, width);
    return true;
  }
  if (node == rationed_) return false;
  if (!usual_is_silent() && !is_better(node == favourite_ || (conducts && wants_conductor_), width)) return false;
  move_to(node, width);
  return true;
}

bool NodePicker::is_better(bool is_favoured, Duration width) const {
  // Nodes that left a congested conductor for each other would learn nothing more.
  if (!own_node_.empty()) return is_favoured;
  if (seconds_in_vain_ >= kSecondsToLock) return true;
  if (is_favoured && (has_locked_ || width < kGoodWidth)) return width - kAboutAsGood < usual_width();
  // An answer that was on its way must not take the clock back from a node that it has just turned to.
  if (has_locked_ && usual_width() == Duration::max()) return false;
  // On a long path a queue is a small part of the round trip, but still keeps a clock from its first lock.
  if (!has_locked_ && width < usual_width() - kGoodWidth) return true;
  return usual_width() > kGoodWidth && width < usual_width() / 2;
}

void NodePicker::move_to(const Address& node, Duration width) {
  if (usual_) host_.count("clock_changed_node");
  usual_ = node;
  seconds_in_vain_ = 0;
  usual_heard_ = host_.now();
  best_width_ = best_width_before_ = width;
}

void NodePicker::end_second(bool has_locked, bool held_up) {
  if (!usual_is_silent() && members_up_ > 1)
    seconds_without_spare_ = std::min(seconds_without_spare_ + 1, kSecondsToFindASpare);
  best_width_before_ = std::exchange(best_width_, Duration::max());
  has_locked_ = has_locked;
  seconds_in_vain_ = has_locked ? 0 : std::min(seconds_in_vain_ + (held_up ? kSecondsToLock : 1), kSecondsToLock);
}

}  // namespace framealign::timing
