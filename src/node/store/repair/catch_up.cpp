#include "node/store/repair/catch_up.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAskInterval = 200ms;
constexpr Duration kLongestWaitForAWord = 10s;  // a member that cannot read its ring is up, and never answers

}  // namespace

void CatchUp::Witness::on_up() {
  answer.all_copied = false;
  send(CatchUpRequest{});
}

Result<> CatchUp::Witness::handle(Message& message) {
  return wire::dispatch<CatchUpAnswer>(message, [this](const CatchUpAnswer& latest) -> Result<> {
    answer.all_copied = latest.all_copied;
    answer.outlived = latest.outlived;
    answer.knows_no_past = latest.knows_no_past;
    // Its first word counts, since after a restart of its own it could not tell this process from earlier ones.
    if (!answer.has_read_its_ring) answer = latest;
    return {};
  });
}

CatchUp::CatchUp(Host& host, Store& store, Repair& repair, LastingFacts& facts, const View& view, Hello self)
    : host_(host),
      store_(store),
      repair_(repair),
      facts_(facts),
      view_(view),
      hello_(std::move(self)),
      found_until_(std::min(store.found_until(), facts.get().found_until)),
      witnesses_([this](const Address& address) { return std::make_unique<Witness>(host_, address, hello_); }),
      asking_(host, kAskInterval, [this] { ask(); }) {
  hello_.purpose = Purpose::control;
  // Earlier releases kept no facts.
  if (facts.were_missing() && found_until_ != ClusterTime{})
    facts.change([](Facts& changed) { changed.knows_no_past = false; });
  ask();
}

void CatchUp::ask() {
  witnesses_.follow(view_);
  witnesses_.maintain(host_.now());
  own_frames_copied_ = repair_.answer_newcomer(hello_.name, hello_.instance).all_copied;
  bool has_heard_all = view_.era > 0;
  // A cluster's only seat forgets its members with its disk, so it has met them all only once it has met another.
  bool has_met_all = view_.era > 0 && view_.members.size() > 1;
  bool is_told_the_past = false;
  for (const Member& member : view_.members) {
    if (member.name == hello_.name) continue;
    Witness& witness = witnesses_.to(member);
    if (!witness.answer.all_copied || witness.answer.knows_no_past) witness.send(CatchUpRequest{});
    has_heard_all &= witness.answer.has_read_its_ring || member.state == MemberState::absent;
    has_met_all &= witness.answer.has_read_its_ring;
    is_told_the_past |= witness.answer.has_read_its_ring && !witness.answer.knows_no_past;
    store_.note_horizon(witness.answer.had_horizon);
  }
  // Frames that it saves meanwhile would hide the loss from its next process.
  facts_.change([&](Facts& facts) {
    facts.has_lost_history = has_lost_history();
    facts.knows_no_past &= !has_met_all && !is_told_the_past;
    facts.found_until = has_heard_all ? ClusterTime::max() : found_until_;
  });
  store_.note_lost_nothing(has_heard_all && store_.is_checked() && !facts_.get().knows_no_past && !has_lost_history());
}

bool CatchUp::try_to_finish() {
  if (!awaited(has_lost_history()).empty()) return false;
  for (const auto& [name, witness] : witnesses_) store_.note_horizon(witness->answer.had_horizon);
  if (!store_.caught_up()) store_.note_caught_up();
  // A new cluster with a seat yet to start looks just like one whose other disks were all wiped. Its readers need not
  // wait, but nobody may take it that every frame has two copies.
  if (facts_.get().knows_no_past || !awaited().empty()) return false;
  facts_.change([](Facts& facts) {
    facts.has_lost_history = false;
    facts.found_until = ClusterTime::max();
  });
  return true;
}

bool CatchUp::has_lost_history() const {
  const auto knows_of_more = [this](const auto& item) {
    const CatchUpAnswer& answer = item.second->answer;
    const bool had_another_ring = answer.had_disk != 0 && answer.had_disk != store_.ring().identity(hello_.name);
    return answer.had_saved_until > (had_another_ring ? ClusterTime{} : found_until_);
  };
  return facts_.get().has_lost_history || facts_.were_damaged() || store_.found_damage() ||
         std::ranges::any_of(witnesses_, knows_of_more);
}

std::vector<std::string> CatchUp::awaited() const {
  const auto lacks_its_past = [this](const Member& member) {
    const Witness* witness = witnesses_.find(member.name);
    return member.state != MemberState::absent && witness != nullptr && witness->answer.knows_no_past;
  };
  if (facts_.get().knows_no_past && view_.members.size() == 1) return {hello_.name};
  return awaited(has_lost_history() || facts_.get().knows_no_past ||
                 std::ranges::any_of(view_.members, lacks_its_past));
}

// An absent member may hold the last copy of what a disk has lost. If none has lost anything, that member's absence
// must not keep a restarted node out of service.
bool CatchUp::can_do_without(const Member& member, bool lost_history) const {
  if (member.state == MemberState::absent) {
    return !lost_history || member.is_arbiter || std::ranges::any_of(witnesses_, [&](const auto& item) {
      return std::ranges::count(item.second->answer.outlived, member.name) > 0;
    });
  }
  const Witness* witness = witnesses_.find(member.name);
  const bool is_mute = witness != nullptr && !witness->answer.has_read_its_ring;
  return !lost_history && is_mute && host_.now() - began_ > kLongestWaitForAWord;
}

std::vector<std::string> CatchUp::awaited(bool lost_history) const {
  bool is_alone = true;
  std::vector<std::string> names;
  for (const Member& member : view_.members) {
    if (member.name == hello_.name || can_do_without(member, lost_history)) continue;
    is_alone = false;
    const Witness* witness = witnesses_.find(member.name);
    if (witness == nullptr || !witness->answer.all_copied) names.push_back(member.name);
  }
  if (names.empty() && (!store_.is_checked() || (!is_alone && !own_frames_copied_))) names.push_back(hello_.name);
  return names;
}

}  // namespace framealign
