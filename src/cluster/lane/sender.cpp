#include "cluster/lane/sender.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/lane/parity.h"

namespace framealign::lane {
namespace {

constexpr size_t kHeadBytes = PacketHead::kBytes + PieceHead::kBytes;
static_assert(PieceHead::kBytes == ShardHead::kBytes);

// A queue on the path, where nothing can be left out any more, may grow only with the one before the lane.
constexpr Duration kCalmQueue = 10ms;
constexpr Duration kReckonedQueue = 7ms;
constexpr int kMostShare = 4;  // times theirs
constexpr Duration kMostHeadStart = 24ms;
constexpr int kLeastShare = 32;  // a lane may always have one such part of that
constexpr Duration kLongestQueue = 250ms;
constexpr double kSteepFall = 8;
constexpr size_t kFirstWindow = 32'000;  // beyond what the path holds
constexpr double kBestKept = 0.99;       // from one report to the next
constexpr size_t kLeastWindow = 3;       // packets
constexpr Duration kLongestHold = 25ms;  // for which a peer leaves packets unread
constexpr Duration kSilence = 60ms;
constexpr Duration kLongWait = 200ms;  // makes the most pressure, as does a quarter of a frame's time
constexpr Duration kMostCatchingUp = 4ms;
constexpr Duration kLongestPacket = 100us;
constexpr Duration kLimitedTrain = 20ms;
constexpr Duration kHeldPoll = 4ms;

// A loss at the end of a train shows only by a packet that follows it.
constexpr Duration kSoonestProbe = 500us;
constexpr Duration kHurriedProbe = 2ms;
constexpr Duration kLatestProbe = 25ms;
constexpr Duration kProbeAtLeisure = kLeisure + 20ms;  // as a sleeping peer reads late
constexpr Duration kSpareForLeisure = 160ms;
constexpr Duration kLossMemory = 10s;
constexpr Duration kSpareTimeMemory = 1s;
constexpr int kMostLossesInARow = 12;
constexpr size_t kMostFlying = size_t{1} << 16;

constexpr Duration kTimeToNotice = 3ms;     // a loss, beyond the round trip
constexpr Duration kTimeToStandIn = 100ms;  // this and the next: an output then asks another store
constexpr int kTripsToStandIn = 3;
constexpr double kLeastLoss = 0.002;  // that parity allows for
constexpr double kNoLoss = 1e-5;

}  // namespace

void Sender::push(uint8_t type, ByteView body, Bytes payload, std::optional<Urgency> urgency, MachineTime now) {
  if (!owes_bytes()) unanswered_since_.reset();  // of a probe
  stream_.push(type, body, std::move(payload), urgency ? urgency->since : now,
               urgency ? std::optional(urgency->due) : std::nullopt);
  if (!urgency || urgency->due <= now) return;
  if (urgency->due - now > time_to_spare_ && now < time_to_spare_at_ + kSpareTimeMemory) return;
  time_to_spare_ = urgency->due - now;
  time_to_spare_at_ = now;
}

OutboundStream Sender::give_up_stream() {
  ++head_.stream;
  earlier_bytes_ = facts().delivered_bytes;
  next_offset_ = 0;
  losses_in_a_row_ = 0;
  flight_.clear();
  lost_.clear();
  block_.reset();
  share_.give_up();
  return std::exchange(stream_, {});
}

Duration Sender::waited(MachineTime now) const {
  if (unsent_bytes() == 0) return 0ns;
  const OutboundStream::Kept& next = stream_.at(next_offset_);
  return (now - next.since) / (next.due ? 1 : 4);
}

double Sender::pressure(MachineTime now) const {
  return std::clamp(to_seconds(waited(now)) / to_seconds(std::min(kLongWait, time_to_spare_ / 4 + 1ms)), 0.0, 1.0);
}

Duration Sender::probe_delay() const {
  const Duration latest = hurried_ ? kHurriedProbe : kLatestProbe;
  return std::clamp((time_to_spare_ - 2 * path_.round_trip()) / 16, kSoonestProbe, latest);
}

bool Sender::is_far() const { return path_.least_round_trip() >= kFarPath; }

bool Sender::is_clean(MachineTime now) const { return now > last_loss_at_ + kLossMemory; }

// On a far path, many probes fit in a round trip, and each brings a report, which a crowded node cannot afford. While
// the path loses nothing, one is enough until an answer is overdue, and none if another train is about to follow.
MachineTime Sender::next_probe(MachineTime now) const {
  if (at_leisure_ && !is_far()) return last_sent_ + kProbeAtLeisure + peers_more_leisure();
  const MachineTime usual = last_sent_ + std::min(probe_delay() * (1 << std::min(probes_in_a_row_, 8)), kLatestProbe);
  const bool is_crowded = report_.more_leisure_ms > 0 || usual_pause_ > 0ns;  // the peer, or this end
  if (!unanswered_since_ || !is_crowded || !is_far() || !is_clean(now)) return usual;
  if (probes_in_a_row_ == 0) return std::max(usual, last_sent_ + usual_pause_);
  const Duration to_answer = path_.round_trip() + (at_leisure_ ? kLeisure + peers_more_leisure() : 0ns);
  return std::max(usual, std::min(last_sent_, *unanswered_since_) + to_answer);
}

// A late report costs nothing on a near, clean path, with time to spare and most of the window free. An output's
// requests have no deadlines, but frames wait for them. From far away it slows the window's growth, so only a crowded
// peer is spared its reports.
bool Sender::is_at_leisure(MachineTime now) const {
  const bool has_time = time_to_spare_ > kSpareForLeisure && !hurried_ && !share_.is_an_outputs();
  return (!is_far() || report_.more_leisure_ms > 0) && is_clean(now) && has_time && !limit_ &&
         4 * (flight_.bytes() + unsent_bytes()) < window_;
}

MachineTime Sender::next_ride(MachineTime now) const {
  return last_sent_ < now && last_pause_ < kLeisure ? last_sent_ + kLeisure : now;
}

Duration Sender::peers_more_leisure() const {
  return at_leisure_ ? std::min<Duration>(report_.more_leisure_ms * 1ms, kMostMoreLeisure) : 0ns;
}

Duration Sender::time_to_answer() const {
  return path_.round_trip() + std::clamp(6 * probe_delay(), kLongestHold / 2, kSilence) + peers_more_leisure();
}

bool Sender::is_stuck() const { return losses_in_a_row_ >= kMostLossesInARow; }

bool Sender::is_behind_an_overflow(MachineTime now) const {
  return path_.overflowed_lately(now) && waited(now) > kLongWait / 2;
}

bool Sender::has_more() {
  for (; !lost_.empty() && lost_.front().end() <= stream_.confirmed(); lost_.pop_front()) {
  }
  return block_ || !lost_.empty() || next_piece(1).size > 0;
}

// That fills the path.
double Sender::sending_rate() const { return path_.train_rate() / (1 - path_.usual_loss()); }

// How many bytes may be on their way.
size_t Sender::window(MachineTime now) {
  const Duration silence = (now < peer_reads_in_turns_until_ ? kSilence : kSilence / 2) + peers_more_leisure();
  if (now > unanswered_since_.value_or(now) + path_.round_trip() + silence || flight_.packets() >= kMostFlying) {
    share_.give_up();
    return 0;
  }
  const Duration empty_path =
      path_.least_round_trip() + std::min<Duration>(std::chrono::microseconds(report_.held_us), kLongestHold);
  if (!path_.has_seen_trains())
    return std::max(kFirstWindow, kLeastWindow * packet_bytes()) +
           static_cast<size_t>(std::max(sending_rate(), best_beside_rate_) * to_seconds(empty_path));

  const Duration allowed = allowed_queue(now);
  // The trains of busy lanes show only their shares, and the window is shared out again below.
  const bool has_room = path_.round_trip() < path_.least_round_trip() + allowed;
  // The trains' rate outlasts a fall, and a path that has shrunk to an eighth would be seconds behind by then.
  const bool has_shrunk = report_delay_ > empty_path + allowed + kSilence / 2 &&
                          kSteepFall * path_.latest_train_rate() < path_.train_rate();
  const double rate =
      has_shrunk ? path_.latest_train_rate() : std::max(sending_rate(), has_room ? share_.delivery_rate() : 0);
  const auto flying = static_cast<double>(flight_.bytes());
  const Duration own = from_seconds(flying / rate);
  const Duration trip = std::max(report_delay_, flight_.empty() ? 0ns : now - flight_.first_sent());
  // Other senders give way too, so each cuts only its own part of a queue that is too long.
  const double kept = std::min(to_seconds(empty_path + allowed) / to_seconds(trip + 1us), 1.0);
  const Duration by_other_senders = from_seconds(kept * to_seconds(std::min(beside_, trip - own)));
  const Duration by_others = std::max(share_.taken_by_other_lanes(own, trip), by_other_senders);
  const Duration span = std::max(empty_path + allowed - by_others, (empty_path + allowed) / kLeastShare);
  const auto least = static_cast<double>(kLeastWindow * packet_bytes());
  // What is reckoned is all our own queue, so more of it would win nothing, and could overflow the buffer.
  const Duration least_train = from_seconds(least / std::max(rate, share_.reckoning(now).rate));
  const double room = share_.room(path_.steady_train_rate(), kReckonedQueue + head_start(now) / 2 + least_train, now);
  const double bytes = std::max(std::min(rate * to_seconds(span), flying + (room < least ? 0 : room)), least);
  const bool is_held_by_others = flying >= bytes && 2 * own < empty_path + allowed;
  return static_cast<size_t>(share_.has_its_turn(waited(now), is_held_by_others, now) ? bytes : least);
}

Duration Sender::head_start(MachineTime now) const {
  const Duration wait = waited(now);
  return from_seconds(to_seconds(kMostHeadStart) * to_seconds(wait) / to_seconds(wait + kLongWait));
}

// A longer queue wins room only from others' traffic. Among our own lanes, a little decides who is first.
Duration Sender::allowed_queue(MachineTime now) const {
  return kCalmQueue + std::min({waited(now), kLongestQueue, time_to_spare_ / 4,
                                kMostShare * path_.others_queue() + head_start(now)});
}

bool Sender::is_held(MachineTime now) {
  window_ = window(now);
  // Under a limit it still sends trains, which show whether the path has grown.
  if (limit_) {
    const Duration ahead = std::max(within_limit_at_ - now, 0ns);
    const Duration left = in_train_ || ahead == 0ns ? std::max(kLimitedTrain - ahead, 0ns) : 0ns;
    window_ = std::min(window_, flight_.bytes() + static_cast<size_t>(*limit_ * to_seconds(left)));
  }
  return flight_.bytes() >= window_;
}

MachineTime Sender::send(MachineTime now) {
  MachineTime wake = settle(now);
  if (has_more() && now >= free_at_ && !is_held(now)) send_train(now);
  in_train_ = !is_held(now) && has_more() && in_train_;
  if (has_more()) wake = std::min(wake, now < free_at_ ? free_at_ : now + kHeldPoll);
  if (in_train_) return wake;
  // Once only probes are unanswered, another would keep a far lane busy for good.
  if (!owes_bytes()) return wake;
  if (now >= next_probe(now)) {
    // A hole is reported at once, so a far path's early probe need not ask for anything.
    at_leisure_ = at_leisure_ && is_far() && probes_in_a_row_ == 0;
    launch_probe(now, PacketHead::kBytes);
  }
  return std::min(wake, next_probe(now));
}

void Sender::send_train(MachineTime now) {
  const Duration train_time = path_.train_time(now);
  // Time that the sender itself has lost must not count against the path. It makes some up once frames wait.
  if (!in_train_ || now > free_at_ + train_time) ++head_.train;
  const Duration catching_up = train_time / 4 + from_seconds(to_seconds(kMostCatchingUp) * pressure(now));
  free_at_ = std::max(free_at_, std::exchange(in_train_, true) ? now - catching_up : now);
  probes_in_a_row_ = 0;
  at_leisure_ = is_at_leisure(now);
  for (const MachineTime ends = now + train_time; free_at_ < ends && flight_.bytes() < window_ && has_more();) {
    if (!block_ && is_last_round(now)) make_block();
    block_ ? send_shard(now) : send_piece(now);
  }
  if (const size_t size = size_.to_try(port_.largest_packet(), now); size > 0) send_probe(now, size);
}

// A train needs several packets to show a rate, so jumbo ones are only for fast paths.
size_t Sender::packet_bytes() const {
  const auto by_pace = static_cast<size_t>(path_.pace() * to_seconds(kLongestPacket));
  return std::min(size_.within(port_.largest_packet()), std::max(by_pace, kLargestShard));
}

Piece Sender::next_piece(size_t most) const {
  const int64_t from = lost_.empty() ? next_offset_ : std::max(lost_.front().offset, stream_.confirmed());
  const int64_t until = lost_.empty()
                            ? std::min(stream_.end(), stream_.confirmed() + static_cast<int64_t>(kLongestSpan))
                            : lost_.front().end();
  return {from, std::min(static_cast<size_t>(until - from), most)};
}

void Sender::note_taken(Piece piece) {
  if (lost_.empty()) {
    next_offset_ = piece.end();
  } else if (piece.end() == lost_.front().end()) {
    lost_.pop_front();
  } else {
    lost_.front() = {piece.end(), static_cast<size_t>(lost_.front().end() - piece.end())};
  }
}

// `views_` has a place for the heads, and then the packet's contents.
void Sender::launch(PacketKind kind, const auto& second_head, Flying flying) {
  const MachineTime now = flying.packet.sent;
  if (now > last_sent_) last_pause_ = now - last_sent_;
  last_sent_ = now;
  const bool is_probe = kind == PacketKind::probe;
  if (!is_probe) free_at_ += from_seconds(flying.size / path_.pace());
  if (limit_) within_limit_at_ = std::max(within_limit_at_, now - kHeldPoll) + from_seconds(flying.size / *limit_);
  head_.kind = kind;
  head_.number = static_cast<uint32_t>(flight_.end());
  const bool is_last = is_probe || !has_more() || flight_.bytes() + flying.size >= window_;
  const Asks usual = is_last ? Asks::at_once : Asks::soon;
  head_.asks = at_leisure_ ? Asks::at_leisure : usual;
  if (!unanswered_since_) unanswered_since_ = now;
  std::array<std::byte, kHeadBytes> heads{};
  wire::encode_into(head_, heads.data());
  wire::encode_into(second_head, &heads[PacketHead::kBytes]);
  views_.front() = ByteView(heads).first(std::min<size_t>(kHeadBytes, flying.size));
  port_.send(views_, flying.size);
  packets_sent_ += is_probe ? 0 : 1;
  share_.note_sent(flying.size, now);
  const Duration own = from_seconds(static_cast<double>(flight_.bytes() + flying.size) / sending_rate());
  flying.departure = {report_.beside_bytes, reported_at_, share_.taken_by_all_others() + own, share_.reckoning(now)};
  flight_.add(std::move(flying));
}

void Sender::send_piece(MachineTime now) {
  Piece piece = next_piece(packet_bytes() - kHeadBytes);
  views_.resize(1);
  piece.size = stream_.gather(piece, views_);
  port_.share(stream_.at(piece.end() - 1).payload);
  note_taken(piece);
  launch(PacketKind::piece, PieceHead{static_cast<uint32_t>(piece.offset)},
         {{now, path_.pace()}, static_cast<uint32_t>(kHeadBytes + piece.size), piece});
}

void Sender::send_probe(MachineTime now, size_t size) {
  at_leisure_ = false;
  launch_probe(now, size);
}

void Sender::launch_probe(MachineTime now, size_t size) {
  if (flight_.packets() >= kMostFlying && stream_.end() == 0) give_up_stream();  // of a lane that stays blocked
  ++probes_in_a_row_;
  ++head_.train;
  views_.resize(1);
  launch(PacketKind::probe, PieceHead{}, {{now, path_.pace()}, static_cast<uint32_t>(size)});
}

// Parity takes only room that frames do not need.
bool Sender::is_last_round(MachineTime now) const {
  if (lost_.empty() && (path_.usual_loss() < kNoLoss || path_.overflowed_lately(now))) return false;
  const OutboundStream::Kept* urgent = stream_.first_due_from(next_piece(1).offset);
  if (urgent == nullptr) return false;
  const Duration left = urgent->due.value_or(now) - now - path_.round_trip() / 2;
  const Duration round = path_.round_trip() + kTimeToNotice + std::chrono::microseconds(report_.overtaken_us);
  // A repair that is too late for its own frame still holds up the next ones.
  const Duration to_stand_in = has_stand_in_ ? kTimeToStandIn + kTripsToStandIn * path_.least_round_trip() : 0ns;
  return left < round + to_stand_in && (left > 0ns || !lost_.empty()) && pressure(now) < 1;
}

void Sender::make_block() {
  const size_t largest = std::min(packet_bytes() - kHeadBytes, kLargestShard);
  const auto block = std::make_shared<Block>();
  std::vector<std::byte>& bytes = block->bytes;
  const size_t room = kMostDataShards * largest - PieceInBlock::kBytes;
  for (const bool repairs = !lost_.empty(); has_more() && bytes.size() < room && lost_.empty() != repairs;) {
    const Piece piece = block->pieces.emplace_back(next_piece(room - bytes.size()));
    const size_t start = bytes.size();
    bytes.resize(start + PieceInBlock::kBytes + piece.size);
    wire::encode_into(PieceInBlock{static_cast<uint32_t>(piece.offset), static_cast<uint32_t>(piece.size)},
                      &bytes[start]);
    stream_.copy(piece, &bytes[start + PieceInBlock::kBytes]);
    note_taken(piece);
  }
  const size_t needed = (bytes.size() + largest - 1) / largest;
  invariant(needed > 0);
  bytes.resize((bytes.size() + needed - 1) / needed * needed);
  block->spares_left = spares_for(needed, std::max(path_.usual_loss(), kLeastLoss));
  block->shards = needed + block->spares_left;
  block->next = {++blocks_made_, static_cast<uint8_t>(needed)};
  append_parity(bytes, needed, block->spares_left);
  block_ = block;
}

void Sender::send_shard(MachineTime now) {
  const std::shared_ptr<Block> block = block_;
  const ShardHead head = block->next;
  const size_t size = block->bytes.size() / block->shards;
  views_ = {{}, ByteView(block->bytes).subspan(head.row * size, size)};
  if (++block->next.row == block->shards) block_.reset();
  launch(PacketKind::shard, head, {{now, path_.pace()}, static_cast<uint32_t>(kHeadBytes + size), {}, block});
}

Result<> Sender::take_report(ByteView bytes, MachineTime arrived) {
  std::optional<Report> report = wire::decode<Report>(bytes);
  if (!report) return failure("a report is malformed");
  const int64_t end = unwrap(report->end, flight_.end());
  const int64_t in_order = report->stream == head_.stream ? unwrap(report->in_order, next_offset_) : 0;
  if (end > flight_.end() || in_order > next_offset_) return failure("a report tells of what was never sent");
  if (in_order > stream_.confirmed()) losses_in_a_row_ = 0;
  stream_.confirm(in_order);
  if (end < reported_end_) return {};  // a later one has overtaken it
  if (std::exchange(reported_end_, end) < end && end > flight_.first()) {
    const auto [sent, last] = flight_.departure_of(end - 1);
    report_delay_ = std::max(arrived - sent, 0ns);
    const Duration held = std::chrono::microseconds(report->held_us);
    if (held > kCalmQueue) peer_reads_in_turns_until_ = arrived + kSpareTimeMemory;
    const Duration trip = std::max<Duration>(report_delay_ - held, 10us);
    share_.check_reckoning(last.reckoning, trip - path_.least_round_trip());
    const auto beside_bytes = static_cast<double>(report->beside_bytes - last.beside_bytes);
    if (path_.has_seen_trains()) {
      beside_ = std::min(from_seconds(beside_bytes / sending_rate()), trip);
    } else if (last.beside_bytes > 0) {
      best_beside_rate_ =
          std::max(kBestKept * best_beside_rate_, beside_bytes / to_seconds(arrived - last.reported_at + kCalmQueue));
    }
    path_.note_round_trip(trip, last.ours, beside_, arrived);
  }
  unanswered_since_ = end == flight_.end() ? std::nullopt : std::optional(arrived);
  path_.note_trains(report->train_bytes - report_.train_bytes,
                    std::chrono::microseconds(report->train_us - report_.train_us));
  report_ = std::move(*report);
  reported_at_ = arrived;
  settle(arrived);
  path_.review(pressure(arrived), arrived);
  return {};
}

// Decides the fate of each packet that the latest report covers, and says when the next one's will be known.
MachineTime Sender::settle(MachineTime now) {
  const int64_t known_from = unwrap(report_.known_from, reported_end_);
  const Duration overtaking = std::chrono::microseconds(report_.overtaken_us) * 5 / 4;
  auto hole = report_.holes.begin();
  for (int64_t number = flight_.first(); number < reported_end_; number = flight_.first()) {
    while (hole != report_.holes.end() && unwrap(hole->first, number) + hole->count <= number) ++hole;
    const int64_t next_hole = hole == report_.holes.end() ? reported_end_ : unwrap(hole->first, number);
    const bool missing = next_hole <= number;
    const MachineTime given_up = flight_.first_sent() + report_delay_ + overtaking;
    if (missing && overtaking > 0ns && now < given_up) return given_up;
    const bool is_lost = missing || number < known_from;
    const Flying flying =
        flight_.take_first(is_lost ? 1 : static_cast<size_t>(std::min(next_hole, reported_end_) - number));
    if (is_lost) note_lost(flying);
    if (number >= known_from) learn_from(flying, missing, now);
  }
  // The peer can forget a block whose shards come far apart.
  if (flight_.empty() && lost_.empty() && !block_ && stream_.confirmed() < next_offset_)
    send_again({stream_.confirmed(), static_cast<size_t>(next_offset_ - stream_.confirmed())});
  return MachineTime::max();
}

void Sender::learn_from(const Flying& flying, bool missing, MachineTime now) {
  if (!missing) share_.note_delivered(flying.count * flying.size, now);
  size_.note_fate(flying.size, !missing);
  const bool is_probe = flying.piece.size == 0 && !flying.block;
  if (!is_probe || flying.size <= kSafePacketBytes) path_.note_fate(flying.packet, !missing, flying.count);
  if (missing && !is_probe) {
    ++packets_lost_;
    last_loss_at_ = now;
  }
  // An output judges its link by what arrives, so loss must not take from its limit too.
  if (missing && limit_) within_limit_at_ -= from_seconds(flying.size / *limit_);
}

void Sender::note_lost(const Flying& flying) {
  if (!flying.block) return send_again(flying.piece);
  if (flying.block->spares_left > 0) {
    --flying.block->spares_left;
  } else {
    for (const Piece piece : std::exchange(flying.block->pieces, {})) send_again(piece);
  }
}

void Sender::send_again(Piece piece) {
  if (piece.size == 0 || piece.end() <= stream_.confirmed()) return;
  losses_in_a_row_ += piece.offset <= stream_.confirmed() ? 1 : 0;
  const auto after = std::ranges::upper_bound(lost_, piece.offset, {}, &Piece::offset);
  if (after != lost_.begin() && std::prev(after)->end() == piece.offset) {
    std::prev(after)->size += piece.size;
  } else {
    lost_.insert(after, piece);
  }
}

LinkFacts Sender::facts() const {
  const auto unconfirmed = static_cast<size_t>(next_offset_ - stream_.confirmed());
  size_t owed = flight_.stream_bytes();
  for (const Piece& piece : lost_) owed += piece.size;
  owed = std::min(owed, unconfirmed);
  return {.unsent_bytes = unsent_bytes(),
          .in_flight_bytes = owed,
          .unacknowledged_bytes = unconfirmed,
          .delivered_bytes = earlier_bytes_ + static_cast<uint64_t>(next_offset_) - owed,
          .packets_sent = packets_sent_,
          .packets_resent = packets_lost_,
          .round_trip = std::max(path_.round_trip(), path_.least_round_trip()),
          .least_round_trip = path_.least_round_trip(),
          .train_rate = path_.has_seen_trains() ? path_.train_rate() : 0};
}

}  // namespace framealign::lane
