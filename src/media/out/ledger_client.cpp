#include "media/out/ledger_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/core/name_pattern.h"
#include "media/common/codec.h"

namespace framealign::media {
namespace {

constexpr Duration kAnswerWithin = 10s;
constexpr size_t kMostReportedRows = 2048;

GapReason reason_of(const Lack& gone) {
  if (gone.standing == Standing::dropped) return GapReason::agent_overflow;
  if (gone.standing == Standing::lost && !gone.has_known_end()) return GapReason::source_ended;
  return gone.standing == Standing::expired ? GapReason::expired : GapReason::lost;
}

std::vector<GapTotal> totals_of(const std::vector<Lack>& lacks) {
  std::map<std::pair<std::string, GapReason>, GapTotal> totals;
  for (const Lack& lack : lacks) {
    if (!is_gone(lack.standing)) continue;
    const GapReason reason = reason_of(lack);
    GapTotal& total = totals.try_emplace({lack.log, reason}, GapTotal{lack.log, reason}).first->second;
    total.frames += lack.has_known_end() ? lack.entries.size() : 0;
    total.open_ends += lack.has_known_end() ? 0 : 1;
  }
  const auto all = totals | std::views::values;
  return {all.begin(), all.end()};
}

std::vector<WatchedCamera> watched_in(const Listing& listing, const std::vector<std::string>& cameras,
                                      const std::optional<Identity>& sound_key) {
  std::map<std::string, Supply> supplies;
  for (const std::string& name : cameras) {
    if (is_pattern(name)) continue;
    supplies[name] = Supply::unknown;
    // Nodes do not tell of sound that a key may not watch. Status knows whether there is any.
    if (const std::string sound = track_name(name, 1); sound_key && !sound_key->may(Action::watch_the_past, sound))
      supplies[sound] = Supply::forbidden;
  }
  for (const RunKey& key : listing.runs | std::views::keys) supplies[key.camera] = Supply::wanted;
  for (const std::string& name : listing.forbidden) supplies[name] = Supply::forbidden;
  std::vector<WatchedCamera> watched;
  watched.reserve(supplies.size());
  for (const auto& [name, supply] : supplies) watched.push_back({name, listing.ready ? supply : Supply::wanted});
  std::ranges::stable_partition(watched, [](const WatchedCamera& camera) { return camera.supply != Supply::wanted; });
  return watched;
}

}  // namespace

GapReason reason_for(const Freeze& hole, std::span<const Lack> lacks, const Calendar& calendar) {
  constexpr Duration kLongestBundle = 1s;  // a lack is dated by the bundle before it
  for (const Lack& lack : lacks) {
    if (lack.log != hole.camera || !is_gone(lack.standing) || reason_of(lack) == GapReason::source_ended) continue;
    const WallTime began = calendar.time_of_day(lack.time, lack.era);
    if (began >= hole.from - kLongestBundle && began < hole.to) return reason_of(lack);
  }
  return GapReason::source_ended;
}

Result<std::unique_ptr<LedgerClient>> LedgerClient::open(const Selection& selection, bool is_replay) {
  return CommandLoop::open(selection.host).and_then([&](std::unique_ptr<CommandLoop>&& loop) {
    return open(std::move(loop), selection, is_replay);
  });
}

Result<std::unique_ptr<LedgerClient>> LedgerClient::open(std::unique_ptr<CommandLoop> loop, const Selection& selection,
                                                         bool is_replay) {
  auto client = std::make_unique<LedgerClient>();
  client->loop_ = std::move(loop);
  const OutputOptions& output = selection.output;
  LedgerOptions options{output.name, output.nodes, is_replay, output.clock};
  if (!is_replay) options.also_follows = {RecordKind::mark, RecordKind::cuts};
  auto reader = LedgerReader::open(client->host(), options, [] {});
  if (!reader) return tl::unexpected(reader.error());
  client->reader_ = std::move(*reader);
  client->identity_ = {.name = output.name, .instance = client->host().random(), .complete = true, .replay = is_replay};
  client->key_ = selection.identity();
  if (selection.with_sound) client->sound_key_ = client->key_;
  client->began_ = client->host().now();
  return client;
}

std::optional<ClusterTime> LedgerClient::now() const {
  const std::optional<ClockReading> reading = reader_->now();
  return reading && reader_->view().era != 0 ? std::optional(reading->estimate) : std::nullopt;
}

bool LedgerClient::wait(const std::function<bool()>& done, Duration longest) {
  const int caught = loop_->signals_caught();
  // A caller that is always busy must still serve its sockets and signals.
  loop_->run_until([] { return false; }, MachineTime::min());
  loop_->run_until([&] { return loop_->signals_caught() != caught || done(); }, host().now() + longest);
  std::string problem = reader_->problem();
  if (problem.empty() && !listing().forbidden.empty())
    problem = fmt::format("this key may not watch {}", fmt::join(listing().forbidden, ", "));
  if (problem != std::exchange(logged_problem_, problem) && !problem.empty()) host().log(Severity::warning, problem);
  return done();
}

Result<> LedgerClient::list(LedgerQuery query) {
  reader_->list(std::move(query));
  if (wait([this] { return listing().ready && now(); }, kAnswerWithin)) return {};
  return stopping() ? failure("stopped") : failure("the cluster does not answer. {}", reader_->problem());
}

void LedgerClient::note_holes_grew_at(WallTime time) {
  if (time != WallTime{}) last_hole_at_ = host().now() - std::max(host().wall_now() - time, 0ns);
}

// Nodes do not tell of sound that a key may not watch, so it cannot know whether there is any.
void LedgerClient::warn_of_uncovered_sound(const std::vector<std::string>& cameras) {
  std::vector<std::string> uncovered;
  for (const std::string& name : cameras) {
    if (sound_key_ && !is_pattern(name) && camera_of(name) == name && sound_key_->may(Action::watch_the_past, name) &&
        !sound_key_->may(Action::watch_the_past, track_name(name, 1)))
      uncovered.push_back(track_name(name, 1));
  }
  if (uncovered.empty()) return;
  host().log(Severity::warning, fmt::format("this key does not cover {}, so the files will lack any such sound; use a "
                                            "key that does, or --no-audio",
                                            fmt::join(uncovered, ", ")));
}

void LedgerClient::report(const std::vector<std::string>& cameras, const Progress& progress) {
  const Duration uptime = host().now() - began_;
  identity_.number = std::max(identity_.number + 1, static_cast<uint64_t>(uptime / kAgentTick));
  OutputReport report = identity_;
  report.last_instant = progress.written_through;
  report.frames = progress.frames;
  report.gaps = totals_of(progress.lacks);
  if (!progress.says_goodbye) report.watched = watched_in(listing(), cameras, sound_key_);
  report.cameras = static_cast<uint32_t>(report.watched.size());
  if (progress.gaps != nullptr) {
    if (std::exchange(newly_missing_, progress.gaps->newly_missing) < progress.gaps->newly_missing)
      last_hole_at_ = host().now();
    if (last_hole_at_) report.since_a_hole = host().now() - *last_hole_at_;
    for (const auto& [log, frames] : progress.gaps->unsynced_frames)
      report.gaps.push_back({log, GapReason::unsynced, frames, frames});
    for (const auto& [camera, frames] : progress.gaps->missing_pictures) {
      if (frames > 0) report.holes.push_back({camera, frames});
    }
    for (Freeze hole : progress.gaps->recent_holes) {
      hole.reason = reason_for(hole, progress.lacks, calendar());
      report.freezes.push_back(std::move(hole));
    }
  }
  report.gaps.resize(std::min(report.gaps.size(), kMostReportedRows));
  report.watched.resize(std::min(report.watched.size(), kMostReportedRows));
  report.process = {uptime, progress.says_goodbye, host().kernel_lacks()};
  reader_->report(report);
}

}  // namespace framealign::media
