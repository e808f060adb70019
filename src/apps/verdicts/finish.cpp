#include "apps/verdicts/finish.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "apps/verdicts/present_show.h"
#include "apps/verdicts/shortfall.h"
#include "base/core/camera_choice.h"
#include "base/core/track_name.h"
#include "base/wire/debts.h"
#include "base/wire/seal.h"
#include "base/wire/show_rolls.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kPauseBetweenFrames = 2 * Watermark::kInterval;  // a source that lists none for so long has stopped
constexpr Duration kDiskFullSoon = 15min;

// A gateway also expects a recorder to finish a recording that has ended.
bool has_yet_to_begin(const Hold& hold) { return hold.state == HoldState::expected && hold.to == Hold::kOpenEnded; }
bool goes_on(const Hold& hold) {
  return hold.is_open() && (hold.state != HoldState::expected || has_yet_to_begin(hold));
}

bool is_of_a_source(const CatalogRecord& closure) { return closure.key.kind == RecordKind::source_closure; }

std::string text_of(HoldId id) { return fmt::format("{:x}", id); }

class Judge {
 public:
  Judge(const Catalog& catalog, const FinishEvidence& evidence, const FinishTerms& terms)
      : catalog_(catalog), evidence_(evidence), terms_(terms) {}

  FinishVerdict run() {
    if (evidence_.asked_at == ClusterTime{} || answering().empty())
      return {.awaited = {"no node with the cluster's time answers"}};
    judge_sources();
    const ClusterTime show_began = start_of_present_show(catalog_, terms_.machines);
    judge_stopped_machines(show_began);
    judge_cameras(show_began);
    find_successors();
    judge_holds();
    judge_unlisted();
    judge_catalogs();
    judge_nodes();
    judge_history();
    judge_unmet_seats();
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

  void await_silent(const std::string& machine) {
    await("{} went silent during the show, and may hold unsaved frames; reconnect it, or give it up with --without",
          machine);
  }

  void close(SourceId source, uint64_t last_word) {
    verdict_.closures.push_back(record_of(SourceClosure{hash_of(wire::encode(last_word), source) | 1, source}));
  }

  void judge_sources() {
    std::set<SourceId> saving;
    std::set<SourceId> capturing;
    for (const RunStanding& run : catalog_.runs([](const std::string& /*camera*/) { return true; })) {
      if (!run.to_come.empty()) saving.insert(run.source);
      if (run.may_grow) capturing.insert(run.source);
    }
    std::set<std::string> machines;
    std::set<std::string> heard;
    for (const auto& [id, source] : catalog_.sources()) {
      const std::string& machine = source.manifest.machine;
      machines.insert(machine);
      if (!catalog_.is_open(id)) continue;
      if (!catalog_.is_heard(id, evidence_.now)) unheard_.erase(machine);  // it has a line of its own
      if (catalog_.is_heard(id, evidence_.now)) {
        heard.insert(machine);
        judge_encoders(source.manifest);
        judge_heard(source, saving.contains(id), capturing.contains(id));
      } else if (is_given_up(id)) {
        close(id, source.watermark.number);
      } else if (const auto heir = catalog_.successor_of(id); !heir || !catalog_.is_heard(*heir, evidence_.now)) {
        await_silent(machine);
      } else if (!catalog_.sources().at(*heir).manifest.spool_unusable) {
        await("{} is reading its spool", machine);
      } else {
        await("{} cannot read a spool that may hold frames; mend it, or give it up with --without", machine);
      }
    }
    verdict_.machines.assign(machines.begin(), machines.end());
    std::ranges::set_difference(machines, heard, std::back_inserter(verdict_.unheard_machines));
  }

  // Behind UDP or RTP, a dead encoder looks like one that holds pictures through a still.
  void judge_encoders(const Manifest& manifest) {
    for (const ExpectedFrames& frames : manifest.expected) {
      const std::string camera = camera_of(frames.camera);
      if (frames.lapses != ClusterTime{} || terms_.without.contains(camera)) continue;
      await(
          "the encoder of {} may still hold frames; turn the camera off or stop its `ingest`, or give those up with "
          "--without",
          camera);
    }
  }

  void judge_cameras(ClusterTime show_began) {
    std::set<std::string> unseen = terms_.cameras;
    for (const auto& [id, source] : catalog_.sources()) {
      const Manifest& manifest = source.manifest;
      if (!catalog_.is_open(id) && ran_until(source) < show_began) continue;
      if (manifest.unlisted_until > show_began) {
        std::erase_if(unseen, [&](const std::string& camera) {
          return key_allows(manifest.key_cameras, camera) && key_allows(manifest.may_begin, camera);
        });
      }
      for (const ManifestRun& run : manifest.runs) {
        if (!run.may_overlap(show_began, ClusterTime::max())) continue;
        unseen.erase(run.camera);
        unseen.erase(std::string(camera_of(run.camera)));
      }
    }
    unheard_.merge(unseen);
  }

  // One that last ran before the present show, as at a rehearsal, may since have started where no node hears it.
  void judge_stopped_machines(ClusterTime show_began) {
    std::set<std::string> stopped = terms_.machines;
    for (const auto& [id, source] : catalog_.sources()) {
      const auto cameras = terms_.captured.find(source.manifest.machine);
      if (cameras != terms_.captured.end() && !vouches_for(source.manifest.key_cameras, cameras->second)) continue;
      const bool has_run =
          ran_until(source) >= show_began && !is_of_a_finished_show(catalog_, source, evidence_.asked_at);
      if (catalog_.is_open(id) || is_given_up(id) || has_run) stopped.erase(source.manifest.machine);
    }
    unheard_.merge(stopped);
  }

  // Any key may give its hold any name. A show's own recording names what its key lacks, which then counts as a loss.
  bool is_the_shows(const Hold& hold) const {
    const auto recorded = terms_.recorded.find(hold.name);
    if (recorded == terms_.recorded.end()) return true;
    const CameraChoice wanted(recorded->second);
    const std::set<std::string> named = forbidden_to(hold, catalog_, evidence_.eras);
    return std::ranges::all_of(terms_.cameras, [&](const std::string& camera) {
      return !wanted.includes(camera) || key_allows(hold.key_cameras, camera) || named.contains(camera) ||
             unheard_.contains(camera);
    });
  }

  void judge_heard(const KnownSource& source, bool is_saving, bool has_open_runs) {
    const Manifest& manifest = source.manifest;
    const auto last_frame = evidence_.since_a_frame.find(manifest.source);
    if (has_open_runs && last_frame != evidence_.since_a_frame.end() && last_frame->second < kPauseBetweenFrames) {
      await("{} is still capturing; stop its encoders", manifest.machine);
    } else if (is_saving) {
      await("{} is saving its backlog", manifest.machine);
    } else if (manifest.spool_unusable && !terms_.without.contains(manifest.machine)) {
      await("{} cannot read a spool that may hold frames; mend it, or give it up with --without", manifest.machine);
    } else if (!manifest.predecessors_listed && !manifest.spool_unusable) {
      await("{} is reading its spool", manifest.machine);
    } else if (source.watermark.through < evidence_.asked_at) {
      unconfirmed_.push_back(fmt::format("{} has yet to say that its encoders hold no more", manifest.machine));
    }
  }

  // Each folder and machine that a recording has had keeps its name, and the operator means those that it has left.
  void find_successors() {
    verdict_.successors = terms_.successors;
    std::map<std::string, std::vector<Hold>> by_name;
    for (const Hold& hold : holds_) {
      if (hold.is_honoured() && terms_.without.contains(hold.name)) by_name[hold.name].push_back(hold);
    }
    for (const std::vector<Hold>& holds : by_name | std::views::values) {
      const Hold* latest = latest_recording_among(holds);
      const auto is_another = [&](const Hold& hold) {
        return &hold != latest && hold.id != hold_of_added_cameras(latest->id) && !is_connected(hold) &&
               (hold.is_open() || what_is_lacked(hold, shortfall_of(hold), true));
      };
      if (latest != nullptr && std::ranges::any_of(holds, is_another)) verdict_.successors.insert(latest->id);
    }
  }

  // Of those that are open. A library's output says nothing of files, and is none.
  const Hold* latest_recording_among(const std::vector<Hold>& holds) const {
    const auto rank_of = [this](const Hold& hold) {
      return std::tuple(is_connected(hold), std::max(hold.from, hold.written_through),
                        hold.state == HoldState::expected);
    };
    std::set<HoldId> of_added_cameras;
    for (const Hold& hold : holds) of_added_cameras.insert(hold_of_added_cameras(hold.id));
    const Hold* latest = nullptr;
    for (const Hold& hold : holds) {
      const bool has_files = hold.state == HoldState::recording && hold.written_through != ClusterTime{};
      if (!has_files && (!has_yet_to_begin(hold) || of_added_cameras.contains(hold.id))) continue;
      if (latest == nullptr || rank_of(hold) > rank_of(*latest)) latest = &hold;
    }
    return latest;
  }

  // What `--without` takes for it.
  std::string handle_of(const Hold& hold) const {
    for (const HoldId successor : verdict_.successors) {
      if (hold.id == successor || hold.id == hold_of_added_cameras(successor)) return text_of(successor);
    }
    return hold.name;
  }

  bool is_named(const Hold& hold) const {
    return terms_.without.contains(handle_of(hold)) || terms_.without.contains(text_of(hold.id));
  }

  std::string option_for(const Hold& hold) const {
    const std::string handle = handle_of(hold);
    return handle == hold.name ? "--without"
                               : fmt::format("--without {}, since its name gives up only earlier ones", handle);
  }

  HoldShortfall shortfall_of(const Hold& hold) const {
    return framealign::shortfall_of(
        hold, {catalog_, evidence_.eras, std::bind_front(&Judge::is_given_up, this), nodes_keep_more_for(hold)});
  }

  void judge_holds() {
    std::set<std::string> checked;
    std::set<std::string> open;
    for (const CatalogRecord* record : catalog_.records_of(RecordKind::hold)) {
      const Result<Hold> hold = hold_in(catalog_, record->key.author);
      if (hold) names_of_holds_.insert(hold->name);
      if (!hold) {
        judge_damaged(*record, hold.error());
      } else if (hold->state != HoldState::released && hold->state != HoldState::given_up) {
        checked.insert(hold->name);
        if (goes_on(*hold) && is_the_shows(*hold)) open.insert(hold->name);
        judge(*hold);
      }
    }
    std::ranges::set_difference(terms_.recordings, open, std::inserter(unheard_, unheard_.end()));
    for (const std::string& name : terms_.unheard_outputs) {
      const auto is_its = [&](const Hold& hold) {
        return hold.name == name && may_be_the_shows_output(terms_, name, hold.key_cameras);
      };
      if (std::ranges::none_of(holds_, is_its)) unheard_.insert(name);
    }
    std::erase_if(unheard_, [this](const std::string& name) { return terms_.without.contains(name); });
    if (!unheard_.empty())
      await("the show file expects {}; start or mend each, or give it up with --without", fmt::join(unheard_, ", "));
    verdict_.recordings.assign(checked.begin(), checked.end());
  }

  void judge_damaged(const CatalogRecord& record, const std::string& error) {
    if (catalog_.version_of({RecordKind::hold_closure, record.key.author}) >= record.version) return;
    const std::string name = text_of(record.key.author);
    if (terms_.without.contains(name))
      return verdict_.closures.push_back(closure_of({.id = record.key.author, .version = record.version}));
    await("{}; run its recorder again, or give it up with --without {}", error, name);
  }

  bool is_given_up(SourceId source) const {
    if (!catalog_.is_open(source)) return catalog_.state_of(source) == SourceState::closed_by_operator;
    return !catalog_.is_heard(source, evidence_.now) &&
           terms_.without.contains(catalog_.sources().at(source).manifest.machine);
  }

  template <class Test>
  bool any_node_says(const Hold& hold, const Test& test) const {
    return std::ranges::any_of(answering(), [&](const NodeReport* report) {
      const auto standing = std::ranges::find(report->holds, hold.id, &HoldStanding::id);
      return standing != report->holds.end() && std::invoke(test, *standing);
    });
  }

  // Stores can hold frames that no manifest counts: a dead source's last ones, and those of earlier releases.
  bool nodes_keep_more_for(const Hold& hold) const {
    return hold.is_honoured() && any_node_says(hold, [](const HoldStanding& each) { return each.lacked_entries > 0; });
  }

  bool is_filling_a_disk(const Hold& hold) const {
    return any_node_says(hold, [](const HoldStanding& each) {
      return each.time_left < kDiskFullSoon || each.lacked_for > kDefaultHistory || each.lacks_room_for_copies;
    });
  }

  bool is_connected(const Hold& hold) const {
    return hold.state == HoldState::recording && any_node_says(hold, &HoldStanding::author_is_heard);
  }

  // An agent lists only its latest runs, so only the recorder can tell whether it has the earlier ones.
  bool may_lack_unlisted_runs(const Hold& hold) const {
    const ClusterTime has_until = std::max(hold.from, hold.written_through);
    const bool is_unfinished =
        hold.state == HoldState::recording || hold.state == HoldState::abandoned || hold.state == HoldState::expected;
    if (!is_unfinished || has_until >= hold.to) return false;
    return std::ranges::any_of(catalog_.sources() | std::views::values, [&](const KnownSource& source) {
      return source.manifest.unlisted_until > has_until && source.manifest.began <= hold.to;
    });
  }

  // The nodes may have been restored or replaced since the recorder heard of them.
  void judge_forgotten_sources(const Hold& hold) {
    for (const auto& [source, machine] : hold.awaited) {
      if (catalog_.sources().contains(source) || !catalog_.is_open(source)) continue;
      if (terms_.without.contains(machine)) {
        close(source, 0);
      } else {
        await_silent(machine);
      }
    }
  }

  static std::string words_for(Loss loss, const Hold& hold, const std::string& frames) {
    if (loss != Loss::unwritten)
      return fmt::format("Recording {} lacks {} for good: {}.", hold.name, frames, name_of(loss));
    return fmt::format("Recording {} has {} only in its folder `unwritten`, since no file can take their format.",
                       hold.name, frames);
  }

  void name_losses(const Hold& hold, const HoldShortfall& shortfall) {
    std::vector<std::string>& losses = verdict_.losses;
    for (const auto& [loss, tally] : shortfall.lost) losses.push_back(words_for(loss, hold, tally.text()));
    if (!shortfall.given_up.empty())
      losses.push_back(
          fmt::format("Recording {} lacks {}, whose machine was given up.", hold.name, shortfall.given_up.text()));
    if (!shortfall.uncounted.empty())
      losses.push_back(fmt::format("Recording {} may lack whole takes of {} for good, which no machine lists any more.",
                                   hold.name, fmt::join(shortfall.uncounted, ", ")));
    if (!shortfall.forbidden.empty())
      losses.push_back(fmt::format("Recording {} lacks all of {}, which its key does not cover.", hold.name,
                                   fmt::join(shortfall.forbidden, ", ")));
  }

  // The recorder would wait for ever for frames that only those nodes had.
  void write_off_with_nodes(const Hold& hold, HoldShortfall& shortfall) {
    if (shortfall.lacked.empty() || shortfall.awaits_a_source || !has_given_up_each_silent_node() ||
        !is_connected(hold) || nodes_keep_more_for(hold))
      return;
    verdict_.losses.push_back(
        fmt::format("Recording {} lacks {}, whose nodes were given up.", hold.name, shortfall.lacked.text()));
    has_unaccepted_losses_ |= !terms_.accepts_losses;
    shortfall.lacked = {};
  }

  void give_up(const Hold& hold, const std::optional<std::string>& lacked) {
    if (lacked) verdict_.losses.push_back(fmt::format("Recorder {} stopped early, and lacks {}.", hold.name, *lacked));
    verdict_.closures.push_back(closure_of(hold));
    if (!is_filling_a_disk(hold)) return;
    verdict_.urgent_closures.push_back(closure_of(hold));
    if (lacked) verdict_.urgent_losses.push_back(verdict_.losses.back());
  }

  void judge_unfiled(const Hold& hold, const std::string& frames) {
    if (terms_.may_close || std::ranges::none_of(verdict_.closures, is_of_a_source))
      return unfiled_.push_back(fmt::format("recorder {} has yet to put {} into its files", hold.name, frames));
    verdict_.losses.push_back(fmt::format(
        "Recording {} keeps {} out of its files until an admin's key gives up the silent machine.", hold.name, frames));
    has_unaccepted_losses_ |= !terms_.accepts_losses;
  }

  std::optional<std::string> what_is_lacked(const Hold& hold, const HoldShortfall& shortfall, bool has_stopped) const {
    if (!shortfall.lacked.empty()) return shortfall.lacked.text();
    if (nodes_keep_more_for(hold)) return "some frames";
    if (has_stopped && !shortfall.in_chunks.empty()) return shortfall.in_chunks.text() + " in its files";
    if (has_stopped && may_lack_unlisted_runs(hold)) return "any takes that their machine no longer lists";
    return std::nullopt;
  }

  void judge(const Hold& hold) {
    HoldShortfall shortfall = shortfall_of(hold);
    write_off_with_nodes(hold, shortfall);
    name_losses(hold, shortfall);
    const bool has_stopped = !is_connected(hold);
    const std::optional<std::string> lacked = what_is_lacked(hold, shortfall, has_stopped);
    if (has_stopped && is_named(hold)) return give_up(hold, lacked);
    judge_forgotten_sources(hold);
    has_unaccepted_losses_ |= shortfall.has_losses() && !terms_.accepts_losses && !is_named(hold);
    if (any_node_says(hold, &HoldStanding::lacks_room_for_copies))
      await("recording {} leaves no room for second copies; run it, add a node, or give it up with {}", hold.name,
            option_for(hold));
    if (has_yet_to_begin(hold)) {
      await_its_start(hold);
    } else if (lacked) {
      const size_t lines_before = verdict_.awaited.size();
      name_what_is_lacked(hold, *lacked, has_stopped);
      if (!has_stopped || !goes_on(hold)) lines_on_last_reads_ += verdict_.awaited.size() - lines_before;
    } else if (!shortfall.in_chunks.empty()) {
      judge_unfiled(hold, shortfall.in_chunks.text());
    } else if (shortfall.has_losses() && terms_.accepts_losses && !hold.is_open()) {
      verdict_.closures.push_back(closure_of(hold));
    }
  }

  void await_its_start(const Hold& hold) {
    const auto has_succeeded_it = [&](const Hold& other) {
      return other.name == hold.name && other.from > hold.from && is_connected(other);
    };
    if (handle_of(hold) != hold.name) {
      await("recorder {} has yet to begin; mend it, or give it up with {}", hold.name, option_for(hold));
    } else if (std::ranges::any_of(holds_, has_succeeded_it)) {
      await("an earlier recording called {} never began, so its time may be in no folder; give it up with --without",
            hold.name);
    } else {
      unheard_.insert(hold.name);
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
      await("recorder {} {}, and lacks {}; run it again, or give it up with {}", hold.name,
            goes_on(hold) ? "went silent before the end" : "has ended", what, option_for(hold));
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

  // What the catalog lacks, but something else remembers.
  void judge_unlisted() {
    for (const NodeReport* node : answering()) {
      for (const std::string& name : node->refused) {
        if (!dismisses(name))
          await("the nodes have lost or refused their note of {}; reconnect its machine, or give it up with --without",
                name);
      }
    }
    for (const std::string& machine : terms_.silent_machines) {
      if (!std::ranges::binary_search(verdict_.machines, machine) && !dismisses(machine)) await_silent(machine);
    }
    for (const std::string& name : terms_.silent_recorders) {
      if (!names_of_holds_.contains(name) && !dismisses(name))
        await("recorder {} went silent, and the nodes keep nothing for it; run it again, or give it up with --without",
              name);
    }
  }

  bool dismisses(const std::string& name) {
    if (terms_.without.contains(name)) verdict_.dismissals.insert(name);
    return terms_.without.contains(name);
  }

  // A restart has cost such a node all that it was told since its last write.
  void judge_catalogs() {
    std::set<std::string> unsaved;
    std::set<std::string> doubted;
    for (const auto& [name, report] : evidence_.members) {
      if (terms_.without.contains(name) || (report && report->catalog_problem.empty())) continue;
      doubted.insert(name);
      if (report) unsaved.insert(name);
    }
    if (!unsaved.empty() &&
        may_hide_records(evidence_.layout, [&](const Member& each) { return doubted.contains(each.name); }))
      await(
          "{} cannot save the catalog, so machines may be unknown; make room on each disk, or give it up with "
          "--without",
          fmt::join(unsaved, ", "));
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

  // A machine that has been silent since the nodes lost their disks is in no catalog. Only a show file knows of it.
  void judge_history() {
    const auto follows_a_wipe = [this](const NodeReport* node) {
      return node->view.history.follows_a_wipe && last_seal(catalog_) < node->view.history.began;
    };
    if (!terms_.machines.empty() || std::ranges::none_of(answering(), follows_a_wipe)) return;
    verdict_.losses.emplace_back(
        "The nodes have lost their disks, so a machine that has been silent since may be unknown. With --show, each is "
        "checked.");
    has_unaccepted_losses_ |= !terms_.accepts_losses;
  }

  // A seat that was rolled back can make a majority with one that has been replaced, while the show runs on the seats
  // out of sight. It would have learnt of that from any of them that it had heard since it started.
  void judge_unmet_seats() {
    const std::vector<const NodeReport*> reports = answering();
    for (const MemberEvidence& member : evidence_.members) {
      if (member.report || terms_.without.contains(member.name)) continue;
      uint32_t strangers = 0;
      uint32_t seats = 0;
      uint32_t acquaintances = 0;
      for (const NodeReport* node : reports) {
        const auto own = std::ranges::find(evidence_.layout, node->name, &Member::name);
        if (own == evidence_.layout.end() || !own->has_seat) continue;
        seats = std::max(seats, node->votes.seats);
        ++(std::ranges::count(node->votes.unmet, member.name) > 0 ? strangers : acquaintances);
      }
      if (strangers > 0 && 2 * acquaintances <= seats)
        await(
            "some nodes have not heard {} since they started, so the show may have gone on there; start it, or give it "
            "up with --without",
            member.name);
    }
  }

  void conclude() {
    // A recorder files what waits behind a silent machine's frames only once it hears that the machine is given up.
    if (verdict_.awaited.empty() && !unfiled_.empty()) verdict_.urgent_closures = verdict_.closures;
    // Only then does an ended recording let go of its folder, too, which another may need for its own last frames.
    if (lines_on_last_reads_ > 0 && lines_on_last_reads_ == verdict_.awaited.size())
      std::ranges::copy_if(verdict_.closures, std::back_inserter(verdict_.urgent_closures), is_of_a_source);
    std::ranges::move(unfiled_, std::back_inserter(verdict_.awaited));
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
  const std::vector<Hold> holds_ = holds_in(catalog_);
  FinishVerdict verdict_;
  std::set<std::string> unheard_ = terms_.absent;  // of the show file's machines and recordings
  std::set<std::string> names_of_holds_;
  std::vector<std::string> unconfirmed_;
  std::vector<std::string> unfiled_;
  size_t lines_on_last_reads_ = 0;  // of those that are awaited: a recorder is reading, or has ended with a lack
  bool awaits_a_count_ = false;
  bool has_unaccepted_losses_ = false;
};

}  // namespace

bool may_be_the_shows_output(const FinishTerms& terms, const std::string& name,
                             const std::vector<std::string>& key_cameras) {
  const auto named = terms.recorded.find(name);
  const bool names_some = named != terms.recorded.end() && !named->second.empty();
  const CameraChoice wanted(names_some ? named->second : std::vector<std::string>{"*"});
  return std::ranges::all_of(terms.cameras, [&](const std::string& camera) {
    return !wanted.includes(camera) || key_allows(key_cameras, camera);
  });
}

FinishVerdict judge_finish(const Catalog& catalog, const FinishEvidence& evidence, const FinishTerms& terms) {
  return Judge(catalog, evidence, terms).run();
}

}  // namespace framealign
