#include "node/relay/partner.h"

namespace framealign {
namespace {

constexpr Duration kLongestSilence = 100ms;
constexpr Duration kTimeToMeet = 300ms;
constexpr Duration kClearlyDeafer = 600ms;  // than one whose idle links carry only heartbeats

}  // namespace

Partner::Partner(Host& host, const RelayAddress& address, const Hello& hello)
    : NodeLink(host, address.first, hello), own_instance_(hello.instance), began_(host.now()) {
  expect(Welcome::kRelay);
  follow(address.as_member());
}

Result<> Partner::handle(Message& message) {
  if (instance() == own_instance_) return failure("it is this relay itself; a pair needs two");
  return wire::dispatch<RelayState>(message, [this](const RelayState& state) {
    theirs_ = state;
    latest_term_ = std::max(latest_term_, state.term);
    unanswered_ = 0;
    return Result<>();
  });
}

bool Partner::should_pull(MachineTime now) const {
  if (!theirs_) return own_.pulls || !problem().empty() || now > began_ + kTimeToMeet;
  if (theirs_->deaf_for > own_.deaf_for + kClearlyDeafer) return true;
  if (own_.pulls == theirs_->pulls) return std::pair(own_.term, own_instance_) > std::pair(theirs_->term, instance());
  return own_.pulls;
}

void Partner::review(Duration deaf_for, bool can_read_partner, MachineTime now) {
  maintain(now);
  if (theirs_ && ++unanswered_ * kReviewInterval > kLongestSilence) theirs_.reset();
  own_.deaf_for = deaf_for;
  const bool pulls = should_pull(now) || (own_.pulls && !can_read_partner);
  if (pulls && !own_.pulls) own_.term = ++latest_term_;
  // One that was cut off from everything began to pull last, but its partner is the one that has the frames.
  if (deaf_for > kClearlyDeafer) own_.term = 0;
  own_.pulls = pulls;
  send(own_);
}

}  // namespace framealign
