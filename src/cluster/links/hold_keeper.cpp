#include "cluster/links/hold_keeper.h"

#include <algorithm>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

bool has_same_terms(const Hold& one, const Hold& other) {
  return std::tie(one.cameras, one.from, one.to, one.state, one.ends_with_author) ==
         std::tie(other.cameras, other.from, other.to, other.state, other.ends_with_author);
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
  send(AskHold{owner_.id_});
}

Result<> HoldKeeper::Holder::handle(Message& message) {
  return wire::dispatch<HoldAnswer, HoldReceipt>(message, [this]<class T>(T& body) -> Result<> {
    if constexpr (std::is_same_v<T, HoldAnswer>) {
      has_answered = true;
      asked_at.reset();
      if (body.now != ClusterTime{} && plausible_time(body.now))
        owner_.clock_offset_ = body.now.time_since_epoch() - host().now().time_since_epoch();
      if (body.hold.version == 0) return {};
      return body.hold.check().map([&] { owner_.note_earlier(std::move(body.hold)); });
    } else {
      if (body.refusal.empty() && body.version > version_sent) owner_.note_version(body.version);
      if (body.refusal.empty() && body.version == version_sent) owner_.was_in_force_ = true;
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
  holders_.follow(view);
  holders_.maintain(host_.now());
  for (const Member& member : view.members) {
    Holder& holder = holders_.to(member);
    if (!clock_offset_ && !latest_ && holder.up() && !holder.asked_at) holder.ask();
  }
  send_latest();
}

void HoldKeeper::note_earlier(Hold hold) {
  const uint64_t version = hold.version;
  if (!latest_ && (!earlier_ || version > earlier_->version)) earlier_ = std::move(hold);
  note_version(version);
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
  if (latest_ && latest_->version <= version && latest_->state != HoldState::expected)
    latest_->version = next_version(latest_->state);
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
  hold.key_name = client_.key_name;
  hold.key_cameras = client_.cameras;
  hold.version = latest_ ? latest_->version : 0;
  std::ranges::sort(hold.progress, {}, &HeldCamera::name);
  waiting_.reset();
  if (hold != latest_) waiting_ = std::move(hold);
  send_latest();
}

void HoldKeeper::send_latest() {
  if (is_deposed_) return;
  if (waiting_ && (!latest_ || !has_same_terms(*waiting_, *latest_) || host_.now() >= next_progress_at_)) {
    next_progress_at_ = host_.now() + kProgressInterval;
    latest_ = std::exchange(waiting_, std::nullopt);
    latest_->version = next_version(latest_->state);
  }
  if (!latest_) return;
  for (const auto& [member, holder] : holders_) {
    if (holder->up() && std::exchange(holder->version_sent, latest_->version) != latest_->version)
      holder->send(PutHold{*latest_});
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
  return {};
}

}  // namespace framealign
