#include "apps/show/amendments.h"

#include <algorithm>

#include "base/core/name_pattern.h"

namespace framealign::show {
namespace {

constexpr RunId kAboveEveryRun = INT64_MAX;

void leave_out(Hold& hold, const std::string& log) {
  if (!check_name(log)) return;
  auto camera = std::ranges::lower_bound(hold.progress, log, {}, &HeldCamera::name);
  if (camera == hold.progress.end() || camera->name != log) camera = hold.progress.insert(camera, {log});
  camera->floor = kAboveEveryRun;
}

bool tells_of_a_lack(const HeldCamera& camera) {
  return !camera.missed.empty() || !camera.in_chunks.empty() || camera.missed_uncounted;
}

}  // namespace

bool has_sound(const Task& recording) { return std::ranges::count(recording.words, "--no-audio") == 0; }

bool has_begun(const Hold& hold) { return hold.state == HoldState::recording || hold.written_through != ClusterTime{}; }

Duration rewind_of(const Task& recording) {
  constexpr std::string_view kOption = "--rewind-s=";
  const auto word =
      std::ranges::find_if(recording.words, [&](const std::string& each) { return each.starts_with(kOption); });
  return word != recording.words.end() ? from_seconds(std::strtod(word->c_str() + kOption.size(), nullptr)) : 0ns;
}

Debts asked_by(const Task& recording, ClusterTime since) {
  Debts debts;
  for (const std::string& cameras : cameras_of(recording)) debts.push_back({cameras, since});
  return debts;
}

Debts ended_but_for(Debts debts, const std::vector<std::string>& cameras, ClusterTime end) {
  const std::set<std::string_view> going_on(cameras.begin(), cameras.end());
  for (Debt& debt : debts) {
    if (debt.until == ClusterTime::max() && !going_on.contains(debt.cameras)) debt.until = end;
  }
  return between(std::move(debts), {});
}

Debts new_to(const Hold& hold, Debts debts) {
  if (!hold.is_honoured()) return debts;
  Debts has = debts_of(hold);
  if (has_begun(hold)) {
    for (Debt& debt : has) debt.since = {};
  }
  return not_among(std::move(debts), has);
}

Hold amended(const Hold& hold, const Debts& debts, bool with_sound, HoldState state) {
  Hold next = hold_for(debts, with_sound, state);
  if (!hold.is_honoured() || hold.version == 0) return next;
  if (hold.written_through != ClusterTime{})
    next.written_through = std::max(std::min(hold.written_through, next.from), ClusterTime(1ns));
  if (hold.from <= next.from && (has_begun(hold) || hold.from == next.from))
    std::tie(next.from, next.start) = std::tie(hold.from, hold.start);
  next.awaited = hold.awaited;
  next.written = hold.written;
  next.progress = hold.progress;
  for (HeldCamera& camera : next.progress) {
    if (camera.floor == kAboveEveryRun) camera.floor = 0;
  }
  return next;
}

Hold ended(const Hold& hold, const Debts& rest, bool with_sound, const Debts& taken, std::set<std::string> known) {
  Hold next = amended(hold, rest, with_sound, HoldState::complete);
  for (HeldCamera& camera : next.progress) {
    if (share_of(rest, {camera.name}).empty()) camera.in_chunks.clear();  // they follow a hole that others now owe
  }
  if (rest.empty()) {
    next.from = hold.from;
    next.to = std::max(hold.from, hold.written_through);
    next.awaited.clear();
    if (std::ranges::none_of(next.progress, tells_of_a_lack)) next.state = HoldState::released;
    return hold.is_honoured() ? next : hold;
  }
  next.to = std::ranges::max(rest, {}, &Debt::until).until;
  if (next.to == hold.to) next.end = hold.end;
  for (const Debt& debt : taken) known.insert(debt.cameras);
  for (const std::string& camera : known) {
    const Debts share = is_pattern(camera) ? Debts() : share_of(rest, {camera});
    if (share.empty() || !without(share, taken).empty()) continue;
    leave_out(next, camera);
    leave_out(next, camera + ".audio");
  }
  return next;
}

}  // namespace framealign::show
