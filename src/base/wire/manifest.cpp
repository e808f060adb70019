#include "base/wire/manifest.h"

#include <algorithm>

namespace framealign {
namespace {

// No camera's name can hold a control character.
constexpr char kOffAirSeparator = '\x1f';
constexpr size_t kTenureDigits = 13;
constexpr uint64_t kMostEntries = uint64_t{1} << 48;

bool is_run(RunId run) { return run > 0 && run < uint64_t{1} << 63; }

bool are_ranges_of(RunId run, const std::vector<Range>& ranges, size_t most) {
  return ranges.size() <= most && std::ranges::all_of(ranges, [&](const Range& range) {
           return range.run == run && range.first < range.end && range.end <= kMostEntries;
         });
}

bool are_plausible(const Guesses& guesses) {
  return plausible_time(guesses.from) && plausible_time(guesses.until) && plausible_time(ClusterTime(guesses.doubt));
}

bool is_plausible(const RunEra& era) {
  return Occasion{era.era, era.first.instant, era.first.wall}.well_formed() && plausible_time(era.latest) &&
         plausible_time(ClusterTime(era.doubt)) && era.guesses.size() <= RunEra::kMostGuesses &&
         std::ranges::all_of(era.guesses, are_plausible);
}

bool is_well_formed(const ManifestRun& run) {
  return check_name(run.camera) && is_run(run.run) && plausible_time(run.earliest) && plausible_time(run.latest) &&
         run.eras.size() <= ManifestRun::kMostEras && std::ranges::all_of(run.eras, is_plausible) &&
         (run.open() ? !run.saved : run.end <= kMostEntries) && run.follows.index < kMostEntries &&
         are_ranges_of(run.run, run.dropped, ManifestRun::kMostDropped);
}

}  // namespace

bool Manifest::well_formed() const {
  const auto is_possible = [](const Jump& jump) {
    return -Jump::kLongest <= jump.length && jump.length <= Jump::kLongest;
  };
  const auto is_plausible = [](const ExpectedFrames& frames) {
    return check_name(frames.camera) && plausible_time(frames.from) && plausible_time(frames.to) &&
           plausible_time(frames.lapses);
  };
  return source != 0 && version != 0 && check_name(machine) && plausible_time(began) &&
         plausible_time(unlisted_until) && std::ranges::all_of(runs, is_well_formed) && jumps.size() <= kMostJumps &&
         std::ranges::all_of(jumps, is_possible) && std::ranges::all_of(expected, is_plausible);
}

bool Watermark::well_formed() const {
  return plausible_time(through) && plausible_time(sent) && plausible_time(ClusterTime(age)) &&
         std::ranges::all_of(progress, [](const RunProgress& run) {
           return run.entries <= kMostEntries && are_ranges_of(run.run, run.unsaved, RunProgress::kMostUnsaved);
         });
}

CatalogRecord record_of(const Manifest& manifest) {
  return make_record({RecordKind::manifest, manifest.source}, manifest.version, manifest);
}

CatalogRecord record_of(const SourceClosure& closure) {
  return make_record({RecordKind::source_closure, closure.id}, 1, closure);
}

std::string log_name(const std::string& camera, RunId run, bool on_air) {
  return on_air ? camera : fmt::format("{}{}{:0{}x}", camera, kOffAirSeparator, tenure_of(run), kTenureDigits);
}

std::string_view camera_of_log(std::string_view log) { return log.substr(0, log.find(kOffAirSeparator)); }

Result<> check_log_name(std::string_view log) {
  const std::string_view camera = camera_of_log(log);
  if (camera.size() == log.size()) return check_name(log);
  const std::string_view tenure = log.substr(camera.size() + 1);
  if (tenure.size() != kTenureDigits || tenure.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return failure("a name cannot hold control characters");
  return check_name(camera);
}

}  // namespace framealign
