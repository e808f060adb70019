#include "media/replay/angle.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kSpan = 1s;
constexpr int kSpansAhead = 3;  // which outlasts a node's failure
constexpr int kSpansKept = kSpansAhead + 2;
constexpr int kKeyframesKept = 3;  // open GOPs and intra refresh need more than the last
constexpr Duration kPastOutPoint = 200ms;
constexpr Duration kSoundMayTrail = 500ms;
constexpr Duration kLongestLeadIn = 2min;
// How often it asks for frames that are not saved yet: when it has run out, and otherwise.
constexpr Duration kUrgentInterval = 40ms;
constexpr Duration kUsualInterval = 200ms;

std::string_view words_for(const Tape::Hole& hole) {
  if (hole.may_be_archived && is_gone(hole.standing))
    return "the nodes lack it, and an archive that may have it does not answer";
  switch (hole.standing) {
    case Standing::pending:
      return "its machine has yet to save it";
    case Standing::unavailable:
      return "no node that answers has it";
    case Standing::expired:
      return "it is no longer in the history";
    default:
      return "it was lost";
  }
}

}  // namespace

Angle::Angle(const std::string& camera) {
  for (size_t track = 0; track < kMaxTracks; ++track)
    tapes_.push_back(std::make_shared<Tape>(track_name(camera, track)));
}

// A playhead goes back to its first picture's own instant, which is before the moment that was asked for.
bool Angle::knows_picture_at(ClusterTime time) const {
  const Tape& tape = pictures();
  if (time >= tape.from() || !tape.covers(tape.from())) return tape.covers(time);
  const Entry* first = tape.frame_at(tape.from());
  return first != nullptr && first->header.instant <= time;
}

bool Angle::lacks_lead_in(const Entry& frame) const {
  if (projector_.picture_of(frame) || pictures().from() <= ClusterTime(1ns)) return false;
  const Lineage lineage = Lineage::of(frame, pictures());
  return !lineage.is_whole && pictures().may_have_predecessor(*lineage.frames.back()) &&
         frame.header.instant - pictures().from() < kLongestLeadIn;
}

std::optional<Angle::Span> Angle::next_span(const View& view, const Course& course) const {
  const auto [position, speed, out] = course;
  const ClusterTime time = position + kSameExposure;
  const Tape& tape = pictures();
  if (tape.is_blank()) return Span(time, advanced(view, time, kSpan));
  const auto span = std::chrono::round<Duration>(kSpan * std::max(std::abs(speed), 1.0));
  if (const Entry* frame = tape.frame_at(time); frame != nullptr && lacks_lead_in(*frame)) {
    const ClusterTime from = std::min(tape.from(), frame->header.instant);
    return Span(advanced(view, from, -std::max(span, frame->header.instant - from)), tape.from());
  }
  const Duration ahead = speed == 0 ? span : kSpansAhead * span;
  const bool needs_no_more = speed < 0 || (speed > 0 && tape.through() - kPastOutPoint > out);
  if (tape.through() < advanced(view, time, needs_no_more ? 0ns : ahead))
    return Span(std::max(tape.through() - kSoundMayTrail, tape.from()),
                advanced(view, std::max(tape.through(), time), span));
  if (speed <= 0 && tape.from() > advanced(view, time, -ahead))
    return Span(advanced(view, tape.from(), -span), tape.from());
  return std::nullopt;
}

bool Angle::load(TapeLoader& loader, const View& view, const Course& course, MachineTime now) {
  const auto [position, speed, out] = course;
  const std::optional<Span> span = next_span(view, course);
  if (!span) return false;
  const ClusterTime through = pictures().through();
  if (!pictures().is_blank() && span->second > through && asked_through_ > through &&
      now < asked_at_ + (through < position + kUsualInterval ? kUrgentInterval : kUsualInterval))
    return false;
  std::tie(asked_through_, asked_at_) = std::tuple(span->second, now);
  const auto kept = std::chrono::round<Duration>(kSpansKept * kSpan * std::max(std::abs(speed), 1.0));
  TapeLoader::Tapes named;
  for (const auto& tape : tapes_) {
    if (speed >= 0 && span->second > through) tape->forget_before(advanced(view, position, -kept), kKeyframesKept);
    tape->forget_after(advanced(view, position, kept));
    if (check_name(tape->track())) named.push_back(tape);
  }
  loader.load(std::move(named), span->first, span->second);
  return true;
}

void Angle::take_live(Entry frame) {
  Tape& tape = *tapes_.front();
  if (frame.header.key) tape.forget_before(frame.header.instant, kKeyframesKept);
  tape.add(std::move(frame));
  tape.cover({}, ClusterTime::max(), {});
}

bool Angle::decode(ClusterTime position, double speed) {
  const ClusterTime time = position + kSameExposure;
  return knows_picture_at(time) && projector_.work(pictures(), time, speed);
}

Sight Angle::look(ClusterTime position) const {
  const ClusterTime time = position + kSameExposure;
  const Tape& tape = pictures();
  if (!knows_picture_at(time)) return {};
  const auto lacking = [this](std::string_view why) {
    return Sight{.problem = fmt::format("{} has no picture then: {}", camera(), why)};
  };
  const Entry* frame = tape.frame_at(time);
  // An older picture stands for this moment only if the camera has sent nothing since.
  if (frame == nullptr || time >= frame->header.instant + frame->header.rate.period()) {
    if (const Tape::Hole* hole = tape.hole_within(frame != nullptr ? frame->header.instant : time, time))
      return lacking(words_for(*hole));
    if (frame == nullptr || tape.is_last_of_its_take(*frame)) return lacking("it was not running");
  }
  const std::optional<Picture> picture = projector_.picture_of(*frame);
  if (picture) return *picture ? Sight{*picture, frame->header} : lacking("its frame cannot be decoded");
  if (Lineage::of(*frame, tape).is_whole || lacks_lead_in(*frame)) return {};
  return lacking("a frame that it needs is missing");
}

}  // namespace framealign::media
