#include "apps/verdicts/finish.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/core/track_name.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kPauseBetweenFrames = 2 * Watermark::kInterval;  // a source that lists none for so long has stopped
constexpr Duration kDiskFullSoon = 15min;
constexpr size_t kMostNamed = 4;

// Frames, by camera.
class Tally {
 public:
  void add(const std::string& camera, uint64_t frames) {
    if (frames > 0) by_camera_[camera] += frames;
  }
  bool empty() const { return by_camera_.empty(); }
  std::string text() const {
    uint64_t frames = 0;
    for (const uint64_t each : by_camera_ | std::views::values) frames += each;
    const size_t others = by_camera_.size() - std::min(by_camera_.size(), kMostNamed);
    return fmt::format("{} frames of {}{}", frames,
                       fmt::join(by_camera_ | std::views::keys | std::views::take(kMostNamed), ", "),
                       others > 0 ? fmt::format(" and {} more", others) : "");
  }

 private:
  std::map<std::string, uint64_t> by_camera_;
};

// Without the entry that only marks its end.
RangeSet frames_of(const RunStanding& run) {
  const bool has_end_entry = !run.listed.open() && !run.listed.cut_short && run.entries > 0;
  RangeSet frames;
  frames.add({run.listed.run, 0, run.entries - (has_end_entry ? 1 : 0)});
  return frames;
}

RangeSet set_of(const std::vector<Range>& ranges) {
  RangeSet set;
  for (const Range& range : ranges) set.add(range);
  return set;
}

class Judge {
 public:
  Judge(const Catalog& catalog, const FinishEvidence& evidence, const FinishTerms& terms)
      : catalog_(catalog), evidence_(evidence), terms_(terms) {}

  FinishVerdict run() {
    if (evidence_.asked_at == ClusterTime{} || answering().empty())
      return {.awaited = {"no node with the cluster's time answers"}};
    judge_sources();
    judge_holds();
    judge_nodes();
    conclude();
    return std::move(verdict_);
  }

 private:
  std::vector<const NodeReport*> answering() const {
    std::vector<const NodeReport*> reports;
    for (const MemberEvidence& member : evidence_.members) {
      if (member.report) reports.push_back(&*member.report);
    }
    return reports;
  }

  template <class... Arguments>
  void await(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    std::string line = fmt::format(text, std::forward<Arguments>(arguments)...);
    if (std::ranges::count(verdict_.awaited, line) == 0) verdict_.awaited.push_back(std::move(line));
  }

  void judge_sources() {
    std::set<SourceId> saving;
    std::set<SourceId> capturing;
    for (const RunStanding& run : catalog_.runs([](const std::string& /*camera*/) { return true; })) {
      if (!run.to_come.empty()) saving.insert(run.source);
      if (run.may_grow) capturing.insert(run.source);
    }
    std::set<std::string> machines;
    for (const auto& [id, source] : catalog_.sources()) {
      const std::string& machine = source.manifest.machine;
      machines.insert(machine);
      if (!catalog_.is_open(id)) continue;
      if (!catalog_.is_heard(id, evidence_.now)) unheard_.erase(machine);  // it has a line of its own
      if (catalog_.is_heard(id, evidence_.now)) {
        judge_heard(source, saving.contains(id), capturing.contains(id));
      } else if (is_given_up(id)) {
        const SourceClosure closure{hash_of(wire::encode(source.watermark.number), id) | 1, id};
        verdict_.closures.push_back(record_of(closure));
      } else if (const auto heir = catalog_.successor_of(id); !heir || !catalog_.is_heard(*heir, evidence_.now)) {
        await("{} went silent during the show, and may hold unsaved frames; reconnect it, or give it up with --without",
              machine);
      } else {
        await("{} is reading its spool", machine);
      }
    }
    std::ranges::copy_if(terms_.machines, std::inserter(unheard_, unheard_.end()),
                         [&](const std::string& name) { return !machines.contains(name); });
    verdict_.machines.assign(machines.begin(), machines.end());
  }

  void judge_heard(const KnownSource& source, bool is_saving, bool has_open_runs) {
    const Manifest& manifest = source.manifest;
    const auto last_frame = evidence_.since_a_frame.find(manifest.source);
    if (has_open_runs && last_frame != evidence_.since_a_frame.end() && last_frame->second < kPauseBetweenFrames) {
      await("{} is still capturing; stop its encoders", manifest.machine);
    } else if (is_saving) {
      await("{} is saving its backlog", manifest.machine);
    } else if (!manifest.predecessors_listed) {
      await("{} is reading its spool", manifest.machine);
    } else if (source.watermark.through < evidence_.asked_at) {
      unconfirmed_.push_back(fmt::format("{} has yet to say that its encoders hold no more", manifest.machine));
    }
  }

  void judge_holds() {
    std::set<std::string> checked;
    std::set<std::string> open;
    for (const CatalogRecord* record : catalog_.records_of(RecordKind::hold)) {
      const Result<Hold> hold = hold_in(catalog_, record->key.author);
      if (!hold) {
        judge_damaged(*record, hold.error());
      } else if (hold->state != HoldState::released && hold->state != HoldState::given_up) {
        checked.insert(hold->name);
        if (hold->is_open()) open.insert(hold->name);
        judge(*hold);
      }
    }
    std::ranges::set_difference(terms_.recordings, open, std::inserter(unheard_, unheard_.end()));
    std::erase_if(unheard_, [this](const std::string& name) { return terms_.without.contains(name); });
    if (!unheard_.empty())
      await("the show file expects {}; start or mend each, or give it up with --without", fmt::join(unheard_, ", "));
    verdict_.recordings.assign(checked.begin(), checked.end());
  }

  void judge_damaged(const CatalogRecord& record, const std::string& error) {
    if (catalog_.version_of({RecordKind::hold_closure, record.key.author}) >= record.version) return;
    const std::string name = fmt::format("{:x}", record.key.author);
    if (terms_.without.contains(name))
      return verdict_.closures.push_back(closure_of({.id = record.key.author, .version = record.version}));
    await("{}; run its recorder again, or give it up with --without {}", error, name);
  }

  struct Shortfall {
    Tally lacked;
    std::map<Loss, Tally> lost;
    Tally given_up;  // with their machines
    bool awaits_a_source = false;
  };

  bool is_given_up(SourceId source) const {
    if (!catalog_.is_open(source)) return catalog_.state_of(source) == SourceState::closed_by_operator;
    return !catalog_.is_heard(source, evidence_.now) &&
           terms_.without.contains(catalog_.sources().at(source).manifest.machine);
  }

  void count_missed(const std::string& camera, const MissedRange& missed, Shortfall& shortfall) const {
    Range entries = missed.entries;
    const std::optional<RunStanding> run = catalog_.run(camera, entries.run);
    // Nobody can count what a dead source had captured beyond its last word.
    if (entries.end == ManifestRun::kOpen) entries.end = std::max(entries.first, run ? run->entries : 0);
    const bool has_no_machine = missed.loss == Loss::lost && run && is_given_up(run->source);
    const uint64_t unsaved = has_no_machine ? set_of({entries}).without(said_to_be_saved(*run)).size() : 0;
    shortfall.given_up.add(camera, unsaved);
    shortfall.lost[missed.loss].add(camera, entries.size() - unsaved);
  }

  RangeSet said_to_be_saved(const RunStanding& run) const {
    if (run.listed.saved) return set_of({{run.listed.run, 0, run.entries}});
    RangeSet saved;
    for (const RunProgress& progress : catalog_.sources().at(run.source).watermark.progress) {
      if (progress.run == run.listed.run && progress.camera == run.listed.camera)
        saved = set_of({{progress.run, 0, progress.entries}}).without(set_of(progress.unsaved));
    }
    return saved;
  }

  bool may_be_in(const Hold& hold, const ManifestRun& run) const {
    return run.may_overlap(hold.start_of(run.camera), hold.to) ||
           evidence_.eras.has_misdated_frames_for(hold, run.eras);
  }

  Shortfall shortfall_of(const Hold& hold) const {
    Shortfall shortfall;
    for (const HeldCamera& camera : hold.progress) {
      for (const MissedRange& missed : camera.missed) count_missed(camera.name, missed, shortfall);
    }
    for (const RunStanding& run : catalog_.runs([&](const std::string& camera) { return hold.covers(camera); })) {
      if (!may_be_in(hold, run.listed)) continue;
      const std::string& camera = run.listed.camera;
      if (!run.listed.may_overlap(hold.start_of(camera), hold.to)) continue;
      RangeSet owed = frames_of(run);
      if (const HeldCamera* progress = hold.progress_of(camera))
        owed = owed.without(progress->settled()).without(set_of(progress->presumed_later));
      if (is_given_up(run.source)) {
        shortfall.given_up.add(camera, owed.shared_with(run.to_come).size());
        owed.remove(run.to_come);
      }
      const RangeSet lacked = owed.without(set_of(run.listed.dropped));
      shortfall.lacked.add(camera, lacked.size());
      shortfall.awaits_a_source |= !lacked.shared_with(run.to_come).empty();
      shortfall.lost[Loss::dropped].add(camera, owed.size() - lacked.size());
    }
    std::erase_if(shortfall.lost, [](const auto& each) { return each.second.empty(); });
    return shortfall;
  }

  // Stores can hold frames that no manifest counts: a dead source's last ones, and those of earlier releases.
  bool nodes_keep_more_for(const Hold& hold) const {
    return std::ranges::any_of(answering(), [&](const NodeReport* report) {
      const auto standing = std::ranges::find(report->holds, hold.id, &HoldStanding::id);
      return standing != report->holds.end() && standing->lacked_entries > 0;
    });
  }

  bool is_filling_a_disk(const Hold& hold) const {
    return std::ranges::any_of(answering(), [&](const NodeReport* report) {
      const auto standing = std::ranges::find(report->holds, hold.id, &HoldStanding::id);
      return standing != report->holds.end() &&
             (standing->time_left < kDiskFullSoon || standing->lacked_for > kDefaultHistory);
    });
  }

  // Of those that it asks for by name. A pattern takes only what the key covers, and sound is asked for in case.
  std::set<std::string> forbidden_to(const Hold& hold) const {
    const auto is_forbidden = [&](const std::string& camera) {
      return camera_of(camera) == camera && std::ranges::count(hold.cameras, camera) > 0 && !hold.covers(camera);
    };
    std::set<std::string> cameras;
    for (const RunStanding& run : catalog_.runs(is_forbidden)) {
      if (may_be_in(hold, run.listed) && !frames_of(run).empty()) cameras.insert(run.listed.camera);
    }
    return cameras;
  }

  static std::string words_for(Loss loss, const Hold& hold, const std::string& frames) {
    if (loss != Loss::unwritten)
      return fmt::format("Recording {} lacks {} for good: {}.", hold.name, frames, name_of(loss));
    return fmt::format("Recording {} has {} only in its folder `unwritten`, since no file can take their format.",
                       hold.name, frames);
  }

  void judge(const Hold& hold) {
    auto [lacked, lost, given_up, awaits_a_source] = shortfall_of(hold);
    // The recorder would wait for ever for frames that only those nodes had.
    if (!lacked.empty() && !awaits_a_source && has_given_up_each_silent_node() && is_connected(hold) &&
        !nodes_keep_more_for(hold)) {
      verdict_.losses.push_back(
          fmt::format("Recording {} lacks {}, whose nodes were given up.", hold.name, lacked.text()));
      has_unaccepted_losses_ |= !terms_.accepts_losses;
      lacked = {};
    }
    const bool lacks_some = !lacked.empty() || (hold.is_honoured() && nodes_keep_more_for(hold));
    const bool is_named = terms_.without.contains(hold.name);
    const bool has_stopped = !hold.is_open() || !is_connected(hold);
    for (const auto& [loss, tally] : lost) verdict_.losses.push_back(words_for(loss, hold, tally.text()));
    if (!given_up.empty())
      verdict_.losses.push_back(
          fmt::format("Recording {} lacks {}, whose machine was given up.", hold.name, given_up.text()));
    const std::set<std::string> forbidden = forbidden_to(hold);
    if (!forbidden.empty())
      verdict_.losses.push_back(fmt::format("Recording {} lacks all of {}, which its key does not cover.", hold.name,
                                            fmt::join(forbidden, ", ")));
    const bool has_losses = !lost.empty() || !forbidden.empty();
    const std::string what = lacked.empty() ? "some frames" : lacked.text();
    if (has_stopped && is_named) {
      if (lacks_some)
        verdict_.losses.push_back(fmt::format("Recorder {} stopped early, and lacks {}.", hold.name, what));
      verdict_.closures.push_back(closure_of(hold));
      if (is_filling_a_disk(hold)) verdict_.urgent_closures.push_back(closure_of(hold));
      return;
    }
    has_unaccepted_losses_ |= has_losses && !terms_.accepts_losses && !is_named;
    if (hold.state == HoldState::expected) {
      unheard_.insert(hold.name);
    } else if (!lacks_some) {
      if (has_losses && terms_.accepts_losses && !hold.is_open()) verdict_.closures.push_back(closure_of(hold));
    } else {
      name_what_is_lacked(hold, what, has_stopped);
    }
  }

  void name_what_is_lacked(const Hold& hold, const std::string& what, bool has_stopped) {
    if (hold.state == HoldState::put_down) {
      verdict_.losses.push_back(
          fmt::format("Recorder {} was stopped on purpose, and lacks {}. The nodes keep those until it runs again, or "
                      "you give it up with --without.",
                      hold.name, what));
    } else if (hold.state == HoldState::replaying) {
      await("recorder {} is reading to the end, or went silent; wait for it, or give it up with --without", hold.name);
    } else if (hold.state == HoldState::abandoned) {
      await("recorder {} went silent before the end, and lacks {}; it kept no cursor, so give it up with --without",
            hold.name, what);
    } else if (has_stopped) {
      await("recorder {} {}, and lacks {}; run it again, or give it up with --without", hold.name,
            hold.is_open() ? "went silent before the end" : "has ended", what);
    } else {
      await("recorder {} is reading to the end", hold.name);
    }
  }

  bool has_given_up_each_silent_node() const {
    const auto is_accounted_for = [this](const MemberEvidence& each) {
      return each.report || terms_.without.contains(each.name);
    };
    return answering().size() < evidence_.members.size() && std::ranges::all_of(evidence_.members, is_accounted_for);
  }

  bool is_connected(const Hold& hold) const {
    return hold.state == HoldState::recording && std::ranges::any_of(answering(), [&](const NodeReport* report) {
             const auto standing = std::ranges::find(report->holds, hold.id, &HoldStanding::id);
             return standing != report->holds.end() && standing->author_is_heard;
           });
  }

  void judge_nodes() {
    std::vector<std::string> silent;
    for (const MemberEvidence& member : evidence_.members) {
      if (!member.report && !terms_.without.contains(member.name)) silent.push_back(member.name);
    }
    bool may_have_lost_a_disk = false;
    uint64_t single_copies = 0;
    size_t saving = 0;
    for (const NodeReport* node : answering()) {
      const StoreReport& store = node->store;
      const bool is_catching_up = !store.catching_up_with.empty();
      const bool serves = !store.recovering && node->now != ClusterTime{} && is_catching_up;
      if (!node->ready && !node->draining && !serves && store.ring_loss.empty())
        await("node {} {}", node->name, store.recovering ? "is starting" : "is not ready; status says why");
      may_have_lost_a_disk |= is_catching_up || !store.ring_loss.empty();
      single_copies += store.single_copy_frames;
      saving += store.saving ? 1 : 0;
      awaits_a_count_ |= store.all_copied_at < evidence_.all_saved_at;
    }
    // A saved frame had two domains, so one that is out of sight hides nothing. The same goes for manifests and holds.
    const auto is_silent = [&](const Member& member) { return std::ranges::count(silent, member.name) > 0; };
    if (may_hide_records(evidence_.layout, is_silent) || (may_have_lost_a_disk && !silent.empty()))
      await("{} may hold only copies; start each again, or give it up with --without", fmt::join(silent, ", "));
    if (single_copies > 0 && saving < kCopies)
      await("frames have only one copy, and no other node can take a second; start one");
    if (single_copies > 0 && saving >= kCopies) await("the nodes are making second copies");
  }

  void conclude() {
    if (!verdict_.awaited.empty()) {
      verdict_.safety = Safety::not_yet;
    } else if (catalog_.sources().empty()) {
      verdict_.awaited = {"no node knows of any agent, so nothing shows what was captured"};
    } else if (!unconfirmed_.empty() || awaits_a_count_) {
      verdict_.safety = Safety::confirming;
      verdict_.awaits_only_a_count = unconfirmed_.empty();
      verdict_.awaited =
          unconfirmed_.empty() ? std::vector<std::string>{"the nodes are counting their copies"} : unconfirmed_;
    } else {
      verdict_.safety = has_unaccepted_losses_ ? Safety::incomplete : Safety::safe;
    }
  }

  const Catalog& catalog_;
  const FinishEvidence& evidence_;
  const FinishTerms& terms_;
  FinishVerdict verdict_;
  std::set<std::string> unheard_ = terms_.absent;  // of the show file's machines and recordings
  std::vector<std::string> unconfirmed_;
  bool awaits_a_count_ = false;
  bool has_unaccepted_losses_ = false;
};

}  // namespace

FinishVerdict judge_finish(const Catalog& catalog, const FinishEvidence& evidence, const FinishTerms& terms) {
  return Judge(catalog, evidence, terms).run();
}

}  // namespace framealign
