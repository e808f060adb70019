#include "agent/uplink/restamper.h"

#include <algorithm>
#include <ranges>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kSettlingTime = 500ms;  // for a second fix, if the first met a queue
// Saving must not wait long for a clock that gets no answers, or a cluster with no conductor, or a bad disk.
constexpr Duration kLongestWaitForAnswers = 5s;
constexpr Duration kLongestWaitForSpool = 5s;
constexpr size_t kCorrectionsInABatch = 16384;

Position place_in_capture_order(const Outbox::Waiting* waiting) {
  return {waiting->entry.header.run, waiting->entry.header.seq};
}

}  // namespace

// Guessed times in between are held too, since they must move along to keep the order.
void Restamper::note_unplaced(const std::string& camera, const EntryHeader& header, const CaptureTime& capture) {
  if (!has_had_a_fix_ || (state_ != State::cut_off && state_ != State::returning)) return;
  Outbox& outbox = *outboxes_.at(camera);
  const bool lacks_only_a_clock = capture.known() && header.basis == Basis::none;
  if (lacks_only_a_clock) captures_[camera][header.position()] = capture;
  if (lacks_only_a_clock || outbox.has_provisional())
    outbox.make_provisional({header.run, header.bundle_first(), header.bundle_end()});
}

void Restamper::note_end(const std::string& camera, const EntryHeader& header) {
  note_unplaced(camera, header, {.problem = "it is no frame"});
}

ClusterTime Restamper::restamped_until(const std::string& camera) const {
  const auto found = restamped_until_.find(camera);
  return found == restamped_until_.end() ? ClusterTime{} : found->second;
}

void Restamper::enter(State state) {
  state_ = state;
  state_since_ = unready_at_ = host_.now();
}

bool Restamper::holds_any() const {
  return std::ranges::any_of(outboxes_ | std::views::values, &Outbox::has_provisional);
}

void Restamper::maintain(size_t stores_in_reach) {
  const MachineTime now = host_.now();
  const bool is_locked = clock_.at(now).value_or(ClockReading{}).certified;
  has_had_a_fix_ |= is_locked;
  if (state_ == State::writing) return write_corrections();
  // A node that is cut off with this machine can neither acknowledge frames nor give the time.
  const bool could_save = stores_in_reach >= std::clamp<size_t>(view_.members.size(), 1, kCopies);
  if (!could_save && !(stores_in_reach > 0 && is_locked && holds_any())) {
    // What the backlog has dropped needs no time.
    for (auto& [camera, captures] : captures_) {
      const auto outbox = outboxes_.find(camera);
      const bool has_any = outbox != outboxes_.end() && !outbox->second->unsaved().empty();
      captures.erase(captures.begin(), has_any
                                           ? captures.lower_bound(outbox->second->unsaved().ranges().front().start())
                                           : captures.end());
    }
    return enter(State::cut_off);
  }
  // A take that began in the cut is stamped only once it has its name, which may come before the clock has locked.
  if (state_ == State::cut_off)
    enter(holds_any() || (has_had_a_fix_ && !is_locked) ? State::returning : State::in_reach);
  if (state_ != State::returning) return;

  if (!view_is_fresh_ || !is_locked) unready_at_ = now;
  const bool is_ready = now - unready_at_ >= kSettlingTime;
  if (!is_ready && (now - state_since_ < kLongestWaitForAnswers || clock_.expects_lock())) return;
  for (const auto& [camera, outbox] : outboxes_) restamp(camera, *outbox);
  captures_.clear();
  enter(State::writing);
  write_corrections();
}

void Restamper::restamp(const std::string& camera, Outbox& outbox) {
  std::vector<Outbox::Waiting*> entries = outbox.provisional_and_later();
  if (entries.empty()) return;
  std::ranges::sort(entries, {}, place_in_capture_order);
  const auto is_fixed = [&](const Outbox::Waiting* waiting) {
    return waiting->entry.header.is_placed() || !outbox.is_provisional(waiting->position());
  };
  const EraViews views(view_);
  Stamper stamper(waking_clock_, views);
  // A provisional instant is no earlier than those that have left.
  stamper.keep_after(entries.front()->entry.header.instant);
  const std::map<Position, CaptureTime>& captures = captures_[camera];
  auto next_fixed = entries.begin();
  ClusterTime bundle_time = entries.front()->entry.header.bundle_time;
  for (auto each = entries.begin(); each != entries.end(); ++each) {
    EntryHeader& header = (*each)->entry.header;
    const EntryHeader before = header;
    next_fixed = std::find_if(std::max(each, next_fixed), entries.end(), is_fixed);
    if (next_fixed != each) {
      const auto capture = captures.find(header.position());
      stamper.stamp_again(header, capture != captures.end() ? &capture->second : nullptr,
                          next_fixed != entries.end() ? (*next_fixed)->entry.header.instant : ClusterTime::max());
    }
    stamper.keep_after(header.instant);
    if (!outbox.is_provisional(header.position())) continue;
    if (header.seq == header.bundle_first()) bundle_time = header.instant;
    header.bundle_time = bundle_time;  // which falls if the provisional instant erred late
    restamped_until_[camera] = header.instant;
    if (header.kind != before.kind) host_.count("frame_stamped_again");
    if (wire::encode(header) != wire::encode(before)) corrections_.push_back({camera, {header}, true});
  }
}

void Restamper::write_corrections() {
  const bool is_overdue = host_.now() - state_since_ > kLongestWaitForSpool;
  if (corrections_.empty() || spool_ == nullptr || spool_->empty() || is_overdue) return let_go();
  if (!spool_->can_write()) return;
  const size_t count = std::min(corrections_.size(), kCorrectionsInABatch);
  spool_->correct({corrections_.end() - static_cast<ptrdiff_t>(count), corrections_.end()},
                  lifetime_.guard([this, first = corrections_.size() - count, since = state_since_](size_t written) {
                    if (state_since_ != since || written == 0) return;
                    const auto from = corrections_.begin() + static_cast<ptrdiff_t>(first);
                    corrections_.erase(from, from + static_cast<ptrdiff_t>(written));
                    write_corrections();
                  }));
}

void Restamper::let_go() {
  corrections_.clear();
  for (const auto& [camera, outbox] : outboxes_) outbox->end_provisional();
  std::erase_if(restamped_until_, [this](const auto& item) { return !outboxes_.contains(item.first); });
  enter(State::in_reach);
}

}  // namespace framealign
