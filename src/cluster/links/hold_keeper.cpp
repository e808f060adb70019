#include "cluster/links/hold_keeper.h"

#include <algorithm>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

// A dead predecessor's last words can surface late, but only a running rival answers every time.
constexpr unsigned kMostReclaims = 2;

bool has_same_terms(const Hold& one, const Hold& other) {
  return std::tie(one.cameras, one.from, one.to, one.state, one.ends_with_author, one.debts) ==
         std::tie(other.cameras, other.from, other.to, other.state, other.ends_with_author, other.debts);
}

}  // namespace

HoldKeeper::Holder::Holder(HoldKeeper& owner, const Address& address)
    : NodeLink(owner.host_, address, owner.hello_), owner_(owner) {}

void HoldKeeper::Holder::on_up() {
  version_sent = 0;
  receipt.reset();
  ask();
}

void HoldKeeper::Holder::ask() {
  asked_at = host().now();
  send(AskHold{owner_.id_, owner_.is_claiming_, owner_.ended_session_});
}

Result<> HoldKeeper::Holder::handle(Message& message) {
  return wire::dispatch<HoldAnswer, HoldReceipt>(message, [this]<class T>(T& body) -> Result<> {
    if constexpr (std::is_same_v<T, HoldAnswer>) {
      has_answered = true;
      asked_at.reset();
      if (body.now != ClusterTime{} && plausible_time(body.now))
        owner_.clock_offset_ = body.now.time_since_epoch() - host().now().time_since_epoch();
      if (body.hold.version == 0) return {};
      return body.hold.check().map([&] { owner_.note_earlier(std::move(body)); });
    } else {
      if (body.refusal.empty()) owner_.note_receipt(body, version_sent);
      owner_.protocol_ = std::max(owner_.protocol_, body.protocol);
      receipt = std::move(body);
    }
    return {};
  });
}

HoldKeeper::HoldKeeper(Host& host, HoldId id, std::string name, Identity client)
    : host_(host),
      id_(id),
      hello_{.purpose = Purpose::control, .name = std::move(name), .instance = host.random()},
      client_(std::move(client)),
      holders_([this](const Address& address) { return std::make_unique<Holder>(*this, address); }) {}

void HoldKeeper::maintain(const View& view) {
  if (is_claiming_) settle_claim();
  holders_.follow(view);
  holders_.maintain(host_.now());
  for (const Member& member : view.members) {
    Holder& holder = holders_.to(member);
    if (!clock_offset_ && !latest_ && holder.up() && !holder.asked_at) holder.ask();
  }
  send_latest();
}

void HoldKeeper::settle_claim() {
  const auto has_answered = [](const auto& item) { return item.second->has_answered; };
  const auto is_done = [&](const auto& item) {
    return has_answered(item) || (!item.second->up() && !item.second->problem().empty());
  };
  if (!knows_earlier_word() &&
      (std::ranges::none_of(holders_, has_answered) || !std::ranges::all_of(holders_, is_done)))
    return;
  is_claiming_ = false;
  if (earlier_ && !may_succeed(*earlier_)) move_to_own_hold();
}

// An author that is silent may be cut off, and a name may have been copied with the cursor, so neither proves anything.
bool HoldKeeper::may_succeed(const Hold& earlier) const {
  if (earlier.state != HoldState::recording && earlier.state != HoldState::replaying) return true;
  if (has_a_living_rival_) return false;
  if (earlier.version <= ended_at_version_) return true;
  const AuthorPlace& place = earlier.place;
  const bool is_this_boot = place.boot != 0 && place.boot == host_.boot_id();
  const bool is_this_machine = place.machine != 0 && place.machine == id_of_this_machine_alone(host_);
  if (is_this_machine && place.boot != 0 && host_.boot_id() != 0 && !is_this_boot) return true;
  const bool is_a_namesake = earlier.name == hello_.name;
  if (place.is_at_a_gateway() && place.session == place_.session) return true;
  if (place.client != 0 && place.client == place_.client) return is_a_namesake;
  if (!is_this_boot || place.process == 0) return false;
  // A rival in the same process is in touch if this one is, so the two will part.
  const uint64_t own = place_.is_at_a_gateway() ? place_.process : host_.process_id();
  return place.process == own ? is_a_namesake : host_.has_ended(place.process);
}

void HoldKeeper::release_if_vacant() {
  yields_ = is_claiming_ = true;
  publish({.state = HoldState::released});
}

void HoldKeeper::part_from_others(bool is_inherited) {
  std::tie(yields_, is_claiming_) = std::pair(true, is_inherited);
  place_ = {id_of_this_machine_alone(host_), host_.boot_id(), host_.process_id()};
}

// The id follows from the old one, so a successor that has only that finds this hold again.
void HoldKeeper::move_to_own_hold() {
  host_.log(Severity::warning,
            "another recorder has had this one's cursor or folder, and may still run, so this one takes a new hold; if "
            "that one is gone for good, give it up with `finish --without`");
  id_ = hash_of(bytes_of(hello_.name), id_) | 1;
  if (!waiting_) waiting_ = latest_;
  if (waiting_) waiting_->id = id_;
  earlier_ = latest_ = std::nullopt;
  highest_version_ = ended_at_version_ = reclaims_ = 0;
  was_in_force_ = is_deposed_ = has_a_living_rival_ = false;
  is_claiming_ = true;
  holders_ = MemberLinks<Holder>([this](const Address& address) { return std::make_unique<Holder>(*this, address); });
}

void HoldKeeper::answer_rival() { ++reclaims_ <= kMostReclaims ? reclaim() : move_to_own_hold(); }

void HoldKeeper::note_earlier(HoldAnswer answer) {
  const uint64_t version = answer.hold.version;
  if (answer.author_has_ended) ended_at_version_ = std::max(ended_at_version_, version);
  lacks_from_ = std::min(answer.lacks_from, lacks_from_.value_or(answer.lacks_from));
  has_a_living_rival_ |= answer.author_is_alive;
  if (!latest_ && (!earlier_ || version > earlier_->version)) earlier_ = std::move(answer.hold);
  note_version(version);
}

void HoldKeeper::note_receipt(const HoldReceipt& receipt, uint64_t version_sent) {
  const bool is_anothers = receipt.author != 0 && receipt.author != hello_.instance;
  if (receipt.version < version_sent) return;
  if (receipt.version == version_sent && !is_anothers) {
    was_in_force_ = true;
    return;
  }
  // Each of two that speak in step can come first at some node, and only one of them may give way.
  if (yields_ && receipt.version == highest_version_ && receipt.author > hello_.instance) is_deposed_ = was_in_force_;
  note_version(receipt.version);
}

void HoldKeeper::note_version(uint64_t version) {
  const bool is_a_rivals = was_in_force_ && version > highest_version_ && version % 2 == 0;
  if (yields_ && is_a_rivals) is_deposed_ = true;
  go_above(version);
}

void HoldKeeper::reclaim() {
  if (std::exchange(is_deposed_, false)) send_latest();
}

// Those of `expected` and `abandoned` holds are odd, so a recorder that speaks at the same moment wins.
uint64_t HoldKeeper::next_version(HoldState state) {
  const uint64_t odd = (highest_version_ + 1) | 1;
  return highest_version_ = state == HoldState::expected ? odd : odd + 1;
}

// A former process or an operator has used that version.
void HoldKeeper::go_above(uint64_t version) {
  highest_version_ = std::max(highest_version_, version);
  if (!latest_ || latest_->version > version) return;
  is_overruled_ = gives_way_ || latest_->state == HoldState::expected;
  if (!is_overruled_) latest_->version = next_version(latest_->state);
}

bool HoldKeeper::knows_earlier_word() const {
  const auto is_unheard = [this](const Member& member) {
    const Holder* holder = holders_.find(member.name);
    return holder == nullptr || !holder->has_answered;
  };
  const auto is_awaited = [&](const Member& member) {
    const Holder* holder = holders_.find(member.name);
    return is_unheard(member) && (holder == nullptr || holder->up());
  };
  const std::vector<Member>& members = holders_.members();
  return !std::ranges::all_of(members, is_unheard) && !may_hide_records(members, is_unheard) &&
         std::ranges::none_of(members, is_awaited);
}

std::optional<ClusterTime> HoldKeeper::cluster_time_at(MachineTime time) const {
  return clock_offset_ ? std::optional(ClusterTime(time.time_since_epoch() + *clock_offset_)) : std::nullopt;
}

void HoldKeeper::publish(Hold hold) {
  hold.id = id_;
  hold.name = hello_.name;
  hold.author = hello_.instance;
  hold.place = place_;
  hold.key_name = client_.key_name;
  hold.key_cameras = client_.cameras;
  hold.version = latest_ ? latest_->version : 0;
  std::ranges::sort(hold.progress, {}, &HeldCamera::name);
  waiting_.reset();
  // A node would close the link without a word.
  const bool is_too_large = wire::encoded_size(hold) > CatalogRecord::kMostBodyBytes;
  own_refusal_ = is_too_large ? "its hold is too large; share its cameras among several recorders" : "";
  if (is_too_large) return;
  if (hold != latest_) waiting_ = std::move(hold);
  send_latest();
}

void HoldKeeper::send_latest() {
  if (is_deposed_ || is_claiming_) return;
  if (waiting_ && (!latest_ || !has_same_terms(*waiting_, *latest_) || host_.now() >= next_progress_at_)) {
    next_progress_at_ = host_.now() + kProgressInterval;
    latest_ = std::exchange(waiting_, std::nullopt);
    latest_->version = next_version(latest_->state);
  }
  if (!latest_) return;
  for (const auto& [member, holder] : holders_) {
    if (holder->up() && std::exchange(holder->version_sent, latest_->version) != latest_->version)
      holder->send(PutHold{*latest_, place_.is_at_a_gateway()});
  }
}

bool HoldKeeper::is_taken() const {
  return std::ranges::any_of(holders_, [](const auto& item) {
    const Holder& holder = *item.second;
    return holder.up() && holder.receipt && holder.receipt->refusal.empty();
  });
}

bool HoldKeeper::is_stored() const {
  if (!latest_ || waiting_) return false;
  size_t copies = 0;
  Dispersal stored;
  Dispersal in_reach;
  for (const auto& [member, holder] : holders_) {
    const std::optional<HoldReceipt>& receipt = holder->receipt;
    if (receipt && !receipt->refusal.empty()) continue;
    if (holder->up()) in_reach.add(holder->location());
    if (!receipt || receipt->version_on_disk < latest_->version) continue;
    ++copies;
    stored.add(holder->location());
  }
  return copies >= std::clamp(holders_.members().size(), size_t{1}, kCopies) && stored.widest() >= in_reach.widest();
}

std::optional<Duration> HoldKeeper::time_left() const {
  Duration least = kNoEndInSight;
  for (const auto& [member, holder] : holders_) {
    if (holder->up() && holder->receipt) least = std::min(least, holder->receipt->time_left);
  }
  return least == kNoEndInSight ? std::nullopt : std::optional(least);
}

std::string HoldKeeper::refusal() const {
  for (const auto& [member, holder] : holders_) {
    if (holder->receipt && !holder->receipt->refusal.empty()) return holder->receipt->refusal;
  }
  return own_refusal_;
}

}  // namespace framealign
