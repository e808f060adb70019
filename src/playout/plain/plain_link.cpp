#include "playout/plain/plain_link.h"

#include <algorithm>

namespace framealign {

void PlainLink::watch(Watch request) {
  request.attempt = ++attempt_;
  send(request);
  watching_ = up();
  answered_ = false;
  watched_at_ = host().now();
  ready_times_.clear();
}

void PlainLink::rest() {
  if (std::exchange(watching_, false)) send(Rest{});
}

void PlainLink::ask_for_groups(size_t outstanding) {
  while (watching_ && ready_times_.size() < outstanding) {
    const MachineTime now = host().now();
    if (ready_times_.empty()) owed_since_ = now;
    ready_times_.push_back(now);
    send(Ready{});
  }
}

std::optional<MachineTime> PlainLink::silent_since() const {
  return watching_ && !ready_times_.empty() ? std::optional(std::max(owed_since_, last_heard())) : std::nullopt;
}

void PlainLink::on_up() {
  if (connection() == 1) connect_time_ = changed_at() - dialled_at_;
  observer_.on_connection_change();
}

void PlainLink::on_down() {
  watching_ = false;
  building_ = {};
  lacks_a_payload_ = false;
  trickling_since_.reset();
  observer_.on_connection_change();
}

Result<> PlainLink::handle(Message& message) {
  return wire::dispatch<EarlyFrame, GroupFrame, GroupSeal, View, Found>(
      message, [&](auto& body) { return take(body, message.payload); });
}

void PlainLink::note_pulse() {
  pulse_at_ = host().now();
  trickling_since_.reset();
}

Result<> PlainLink::take(const EarlyFrame& frame, Bytes& payload) {
  if (!frame.header.well_formed() || !Entry{frame.header, payload}.intact()) return failure("it sent a damaged frame");
  const MachineTime since = std::max(pulse_at_, owed_since_);
  if (silent_since() && host().now() - since > kWatchHeartbeatInterval) trickling_since_ = since;
  return observer_.early_frames().keep({observer_.camera(frame.camera), frame.header, std::move(payload)});
}

Result<> PlainLink::take(const GroupFrame& frame, Bytes& payload) {
  const Camera* camera = observer_.camera(frame.camera);
  if (auto early = payload.empty() ? observer_.early_frames().payload_of(*camera, frame.header) : std::nullopt) {
    payload = std::move(*early);
  } else if (!Entry{frame.header, payload}.intact()) {
    if (!payload.empty()) return failure("it sent a damaged frame");
    lacks_a_payload_ = true;  // no fault, if the group turns out to be from a Watch that was given up
  }
  if (!trickling_since_) trickling_since_ = std::max(last_heard(), owed_since_);
  std::vector<Frame>& aside = frame.use == FrameUse::to_decode ? building_.to_decode : building_.unaligned;
  std::vector<Frame>& list = frame.use == FrameUse::member ? building_.frames : aside;
  list.push_back({camera, frame.header, std::move(payload)});
  return {};
}

// A Ready that was slow to arrive would make its group look old. The seal before it then gives the better bound.
void PlainLink::note_when_sent(const GroupSeal& seal) {
  constexpr int kMostDrift = 1000;  // one part in this
  const Duration step(std::min<uint64_t>(seal.since_last_ns.value, Duration(1s).count()));
  const MachineTime by_ready = ready_times_.front() + std::clamp<Duration>(seal.waited, {}, 24h);
  earliest_sent_ = answered_ ? std::max(by_ready, earliest_sent_ + step - step / kMostDrift) : by_ready;
}

Result<> PlainLink::take(const GroupSeal& seal, Bytes& /*payload*/) {
  Group group = std::exchange(building_, {});
  note_pulse();
  const bool lacks_a_payload = std::exchange(lacks_a_payload_, false);
  if (!watching_ || seal.attempt != attempt_) return {};
  if (lacks_a_payload) return failure("it left out a frame that had not come early");
  if (ready_times_.empty()) return failure("it sent a group that was not asked for");
  if (!plausible_time(seal.sent) || !plausible_time(seal.due)) return failure("its seal is malformed");
  std::tie(group.number, group.instant, group.due, group.era) = std::tie(seal.number, seal.instant, seal.due, seal.era);
  for (const NamedGap& gap : seal.gaps) {
    group.gaps.push_back({observer_.camera(gap.camera), gap.run, gap.first_seq, gap.last_seq, gap.reason});
  }
  for (const auto& [names, cameras] :
       {std::pair(&seal.late, &group.late), std::pair(&seal.blind, &group.blind), std::pair(&seal.added, &group.added),
        std::pair(&seal.dropped, &group.dropped)}) {
    for (const std::string& name : *names) cameras->push_back(observer_.camera(name));
  }
  const ByteView cursor = bytes_of(seal.cursor);
  note_when_sent(seal);
  Arrival arrival{std::move(group),
                  {cursor.begin(), cursor.end()},
                  seal.sent,
                  earliest_sent_,
                  std::clamp<Duration>(seal.shelf_life, -24h, 24h)};
  answered_ = true;
  ready_times_.pop_front();
  observer_.on_group(*this, std::move(arrival));
  return {};
}

Result<> PlainLink::take(View& view, Bytes& /*payload*/) {
  observer_.on_view(std::move(view));
  return {};
}

}  // namespace framealign
