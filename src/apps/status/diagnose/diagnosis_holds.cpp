#include "apps/status/diagnose/diagnosis.h"

namespace framealign {
namespace {

constexpr Duration kAlarmAhead = 15min;   // long enough to free a disk, or to mend a recorder
constexpr Duration kMoreThanUsual = 15s;  // that a healthy recorder lacks, with its checkpoints and their reports

std::string shortfall_of(const HoldStanding& hold) {
  if (hold.author_is_heard) return fmt::format("recorder {} is {} behind", hold.name, describe(hold.lacked_for));
  return fmt::format("recording {} {}, and lacks {} of the show", hold.name,
                     hold.state == HoldState::expected ? "has not begun" : "has no recorder",
                     describe(hold.lacked_for));
}

std::string prospect_of(const HoldStanding& hold) {
  if (hold.squeeze == Squeeze::overwrites_its_frames)
    return "the nodes' disks are full, so its oldest frames are being overwritten";
  if (hold.squeeze == Squeeze::refuses_new_frames)
    return "the nodes' disks are full, so new frames are refused, and wait in their spools";
  if (hold.time_left == kNoEndInSight) return "the nodes keep that while their disks have room";
  if (hold.time_left < 1s && hold.squeeze == Squeeze::none)
    return "the nodes' disks are almost full, so they cannot keep that much longer";
  if (hold.time_left < 1s)
    return "the nodes' disks are full, so its oldest frames may be overwritten, or new ones refused";
  return fmt::format("the nodes have room to keep that for another {}", describe(hold.time_left));
}

void warn_of_marks(const HoldStanding& hold, ProblemList& problems) {
  problems.about(Subject::output, hold.name);
  problems.add_alike({}, Severity::warning, "marks_running_out",
                     hold.time_left < 1s ? "the nodes' disks are full, so marks no longer keep their frames"
                                         : fmt::format("the nodes have room to keep the oldest mark for another {}",
                                                       describe(hold.time_left)),
                     "cut clips of the oldest marks and delete them, or give the rings more room");
}

}  // namespace

void diagnose_holds(const Overview& overview, ProblemList& problems) {
  for (const HoldStanding& hold : overview.holds) {
    const bool is_urgent = hold.time_left < kAlarmAhead;
    if (hold.state == HoldState::marked) {
      if (is_urgent) warn_of_marks(hold, problems);
      continue;
    }
    // A ring of a few seconds is overtaken before a recorder can be far behind.
    if (hold.lacked_entries == 0 || hold.lacked_for < std::min(kMoreThanUsual, std::max(hold.time_left, kOfflineAfter)))
      continue;
    const Duration began_ago = overview.now - std::min(hold.oldest_lacked, overview.now);
    if (!is_urgent && (hold.author_is_heard || overview.is_dismissed(hold.name, began_ago))) continue;
    problems.about(Subject::output, hold.name);
    Problem& problem = problems.add_alike(
        {}, is_urgent ? Severity::error : Severity::warning, is_urgent ? "hold_running_out" : "hold_growing",
        fmt::format("{}; {}", shortfall_of(hold), prospect_of(hold)),
        hold.author_is_heard ? "check its disk and link, or give the rings more room"
                             : fmt::format("start it, or give it up with `framealign finish --without {}`", hold.name));
    if (!is_urgent) problem.dismiss = {hold.name};
    problem.time_left = hold.time_left;
    problem.is_routine = !is_urgent;
    problems.leave_out("recorder_behind", Subject::output, hold.name);
  }
}

}  // namespace framealign
