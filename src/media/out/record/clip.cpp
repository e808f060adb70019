#include "media/out/record/clip.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/record/air_splice.h"
#include "media/out/record/camera_reels.h"
#include "media/out/record/chunk_folder.h"
#include "media/out/record/half_frames.h"
#include "media/out/record/held_picture.h"
#include "media/out/record/sample_store.h"
#include "media/out/record/sound_names.h"
#include "media/out/timecode.h"
#include "playout/copier/copier.h"

namespace framealign::media {
namespace {

constexpr Duration kTimeToConfirmALoss = 1s;
constexpr Duration kAnswerWithin = 10s;
constexpr Duration kCutInterval = 250ms;
constexpr Duration kLongestLead = 20s;
constexpr size_t kMaxHeldBytes = size_t{256} << 20;

using PictureRates = std::map<std::string, FrameRate>;  // by track of sound that is clipped without its picture
// By camera. Only the frame that ends a still tells it from an encoder that has stopped, so that is read too.
using EndsOfStills = std::map<std::string, ClusterTime>;

// A file's tracks are fixed once it is begun, and sound may start at any time. So files are written at the end.
class ClipFiles : public Sink {
 public:
  ClipFiles(const Destination& to, ClipBounds bounds, const LedgerClient& client, const PictureRates& rates)
      : to_(to), bounds_(bounds), client_(client), calendar_(client.calendar()), rates_(rates) {}

  Result<CameraRecord> open(const std::string& camera) override {
    Gathered& gathered = cameras_.emplace(camera, Gathered{{camera, bounds_, calendar_, gaps_}}).first->second;
    if (rates_.contains(camera)) gathered.reels.count_sound_at(rates_.at(camera));
    if (has_two_sources(camera)) gathered.aired.emplace(camera, bounds_, calendar_);
    return {};
  }

  void take(const std::string& camera, size_t reel, const Handed& handed) override {
    Gathered& gathered = cameras_.at(camera);
    note_if_past_the_end(handed);
    gathered.reels.take(reel, handed);
    if (gathered.aired) gathered.aired->splice.take(reel, handed);
  }

  Result<> write(std::span<Cut> cuts, bool last) override {
    for (Cut& cut : cuts) {
      Gathered& camera = cameras_.at(cut.camera);
      for (size_t reel = 0; reel < camera.reels.size(); ++reel) {
        for (CameraFileWriter::Passage& passage : camera.reels.cut(reel, cut.through, last))
          hold(camera.parts[{reel, passage.part}], passage);
        lead_needed_ = std::max(lead_needed_, camera.reels.writer(reel).lead_needed());
        half_frame_rows_ += camera.reels.writer(reel).take_half_frame_rows();
      }
      if (camera.aired) cut_aired(camera, cut, last);
      camera.lacks = cut.lacks;
      std::erase_if(camera.lacks, [this](const Lack& lack) { return is_past_the_end(lack); });
      cut.written = camera.reels.written();
    }
    if (bytes_ < kMaxHeldBytes) return {};
    bytes_ = 0;
    for (Gathered& camera : cameras_ | std::views::values) {
      for (Part& part : camera.parts | std::views::values) {
        if (auto spilt = part.samples.spill(to_.folder); !spilt) return spilt;
      }
    }
    return {};
  }

  Duration lead_needed() const { return lead_needed_; }

  bool has_pictures_of(const std::string& name) {
    const auto found = cameras_.find(name);
    return found != cameras_.end() && std::ranges::any_of(found->second.parts, [&](const auto& part) {
             const size_t reel = part.first.first;
             return reel != kSpliced && !found->second.reels.writer(reel).missed_its_pictures();
           });
  }

  std::vector<std::string> logs_that_may_get_more() const {
    std::vector<std::string> logs;
    for (const Gathered& camera : cameras_ | std::views::values) {
      for (const Lack& lack : camera.lacks) {
        if (!is_gone(lack.standing) && (logs.empty() || logs.back() != lack.log)) logs.push_back(lack.log);
      }
    }
    return logs;
  }

  bool lacks_what_is_unavailable() const {
    return std::ranges::any_of(cameras_ | std::views::values, [](const Gathered& camera) {
      return std::ranges::count(camera.lacks, Standing::unavailable, &Lack::standing) > 0;
    });
  }

  // One camera that cannot be written costs no other its file.
  Result<> finish() {
    Result<> all =
        periods_.size() > 1 ? append_rows(to_.folder / half_frames::kFileName, half_frame_rows_) : Result<>();
    std::string rows = std::string(GapIndex::kHeader) + gaps_.rows();
    for (auto& [name, camera] : cameras_) {
      rows += camera.reels.rows_of(camera.lacks);
      for (uint32_t number = 0; const Part* part : files_of(camera)) {
        if (auto written = write_file(to_.file_of(name, ++number), *part); !written && all) all = written;
      }
      camera.parts.clear();
    }
    const std::filesystem::path index_file = to_.folder / GapIndex::kFileName;
    return Descriptor::open(index_file, O_WRONLY | O_CREAT | O_EXCL)
        .and_then([&](const Descriptor& index) { return index.write(bytes_of(rows)); })
        .and_then([&] { return sync_file(index_file); })
        .and_then([&] { return all; });
  }

 private:
  struct Part {
    MovieLayout layout;
    SampleStore samples;
    HeldPicture held;
    bool sets_vary = false;
    on_air::Changes air;
  };
  // What a camera with two sources had on air.
  struct Aired {
    Aired(const std::string& camera, ClipBounds bounds, Calendar calendar) : reels(camera, bounds, calendar, *gaps) {
      reels.leave_out_stray_sound();
    }
    bool has_all_of(size_t reel) const { return gaps->frames_left_out == 0 && splice.has_all_of(reel); }

    std::unique_ptr<GapIndex> gaps = std::make_unique<GapIndex>();  // no loss, since the sources have files too
    CameraReels reels;                                              // there is one
    AirSplice splice;
  };
  struct Gathered {
    CameraReels reels;
    std::map<std::pair<size_t, uint32_t>, Part> parts;  // by reel, and that reel's number for it
    std::vector<Lack> lacks;
    std::optional<Aired> aired;
  };
  static constexpr size_t kSpliced = SIZE_MAX;  // in place of a reel

  void note_if_past_the_end(const Handed& handed) {
    const EntryHeader& frame = handed.entry.header;
    if (!bounds_.in_era(calendar_, frame.era).is_past_end(frame)) return;
    uint64_t& first = first_past_the_end_.try_emplace({handed.log, frame.run}, frame.index).first->second;
    first = std::min(first, frame.index);
  }

  // The copier reads as far as the clip reaches in any era, which for a run of an earlier one may be much too far.
  bool is_past_the_end(const Lack& lack) const {
    const auto past = first_past_the_end_.find({lack.log, lack.entries.run});
    return past != first_past_the_end_.end() && past->second < lack.entries.first;
  }

  bool has_two_sources(const std::string& camera) const {
    std::set<uint64_t> sources;
    for (const auto& [key, run] : client_.listing().runs) {
      if (key.camera == camera && run.source != 0) sources.insert(run.source);
    }
    return sources.size() > 1;
  }

  void cut_aired(Gathered& camera, const Cut& cut, bool last) {
    if (cut.through.empty()) return;
    auto& [gaps, reels, splice] = *camera.aired;
    const ClusterTime through = std::ranges::min(cut.through);
    for (const Handed& handed : splice.release_before(last ? ClusterTime::max() : through)) reels.take(0, handed);
    if (reels.size() == 0) return;
    const std::array handed_through{last ? std::ranges::max(cut.through) : splice.released_before()};
    for (CameraFileWriter::Passage& passage : reels.cut(0, handed_through, last))
      hold(camera.parts[{kSpliced, passage.part}], passage);
  }

  // What was on air comes first, and then each source that has more.
  static std::vector<const Part*> files_of(Gathered& camera) {
    const bool is_spliced = camera.parts.contains({kSpliced, 1}) && camera.reels.size() > 1 &&
                            !camera.aired->reels.writer(0).missed_its_pictures();
    std::vector<size_t> reels = camera.reels.order_of_writing();
    if (is_spliced) {
      std::erase_if(reels, [&](size_t reel) {
        const std::optional<size_t> source = camera.reels.copiers_number_of(reel);
        return source && camera.aired->has_all_of(*source);
      });
      reels.insert(reels.begin(), kSpliced);
    }
    std::vector<const Part*> files;
    for (const size_t reel : reels) {
      for (const auto& [key, part] : camera.parts) {
        if (key.first == reel) files.push_back(&part);
      }
    }
    return files;
  }

  void hold(Part& part, CameraFileWriter::Passage& passage) {
    part.layout = std::move(passage.layout);
    if (part.layout.format_of(0) != nullptr) periods_.insert(part.layout.rate().period());
    part.air.merge(passage.air);
    part.sets_vary = part.sets_vary || passage.sets_vary;
    for (Sample& sample : passage.samples) {
      bytes_ += sample.payload.size();
      part.held.note(sample);
      part.samples.add(std::move(sample));
    }
  }

  Result<> write_file(const std::filesystem::path& file, const Part& part) const {
    return Movie::create(file, to_.container, part.layout, part.sets_vary)
        .and_then([&](const std::unique_ptr<Movie>& movie) {
          const auto write = [&](const Sample& sample) { return movie->write(part.held.place(sample)); };
          return part.samples.for_each(write).and_then([&] { return movie->finish(); });
        })
        .and_then([&] {
          bool was_on_air = true;
          return append_rows(to_.folder / on_air::kFileName, on_air::rows_of(file.filename(), part.air, was_on_air));
        });
  }

  const Destination& to_;
  ClipBounds bounds_;
  const LedgerClient& client_;
  Calendar calendar_;
  const PictureRates& rates_;
  GapIndex gaps_;
  std::map<std::string, Gathered> cameras_;
  std::map<RunKey, uint64_t> first_past_the_end_;  // indexes
  std::string half_frame_rows_;
  std::set<Duration> periods_;  // of all pictures
  size_t bytes_ = 0;
  Duration lead_needed_{};
};

// The times under which frames within the bounds may lie.
ClipBounds in_any_era(const ClipBounds& bounds, const LedgerClient& client) {
  const Calendar calendar = client.calendar();
  ClipBounds all{bounds.start, bounds.latest_end(calendar)};
  for (const RunEra& era : client.listing().eras_of_runs | std::views::values | std::views::join) {
    const ClipBounds own = bounds.in_era(calendar, era.era);
    if (own.start > era.latest || own.end < era.first.instant) continue;
    all = {std::clamp(own.start, ClusterTime(1ns), all.start), std::max(all.end, std::min(own.end, era.latest))};
  }
  return all;
}

class Clipper {
 public:
  // With intra refresh, its frames must be `read` from some time before its start.
  Clipper(LedgerClient& client, const Selection& selection, const Destination& to, ClipBounds bounds, ClipBounds read,
          Duration patience, const PictureRates& rates, const EndsOfStills& stills)
      : client_(client),
        selection_(selection),
        end_(read.end),
        patience_(patience),
        files_(to, bounds, client, rates),
        chunks_(to.folder),
        copier_(client.host(), client.reader(), nullptr, chunks_, files_,
                {terms_from(read.start, stills), sound_names(selection.with_sound), patience, true}) {}
  Clipper(const Clipper&) = delete;
  Clipper& operator=(const Clipper&) = delete;
  ~Clipper() { chunks_.remove_all(); }

  // If `may_ask_for_lead`, it stops before it writes anything once lead_needed() says that it began too late.
  Result<> run(bool may_ask_for_lead) {
    const auto asks_for_lead = [&] { return may_ask_for_lead && lead_needed() > 0ns; };
    MachineTime moved_at = client_.host().now();
    for (uint64_t fetched = 0; copier_.outlook() == Copier::Outlook::copying && !asks_for_lead();) {
      if (client_.stopping()) return finish_short("stopped");
      client_.wait([this] { return copier_.is_full() || copier_.outlook() != Copier::Outlook::copying; }, kCutInterval);
      if (auto cut = copier_.checkpoint(false); !cut) return cut;
      client_.report(selection_.cameras, {copier_.written_through(), copier_.entries_fetched()});
      if (std::exchange(fetched, copier_.entries_fetched()) != copier_.entries_fetched() || client_.now() < end_)
        moved_at = client_.host().now();
      if (client_.host().now() - moved_at > patience_ + kAnswerWithin)
        return finish_short("the cluster stopped answering");
    }
    const bool was_refused = has_met_damage();
    if (was_refused) client_.wait([] { return false; }, kTimeToConfirmALoss);
    if (auto cut = copier_.checkpoint(true); !cut || asks_for_lead()) return cut;
    if (was_refused && still_lacks_what_an_archive_has()) return finish_short("an archive could not be read");
    return finish();
  }

  Duration lead_needed() const { return files_.lead_needed(); }
  uint64_t entries_fetched() const { return copier_.entries_fetched(); }

 private:
  std::vector<Term> terms_from(ClusterTime from, const EndsOfStills& stills) const {
    std::vector<Term> terms;
    terms.reserve(selection_.cameras.size());
    for (const std::string& camera : selection_.cameras)
      terms.push_back({camera, from, stills.contains(camera) ? stills.at(camera) + 1ns : end_});
    return terms;
  }

  // Everyone answers, so a frame is unavailable only until the store that failed to read it has stopped listing it.
  bool has_met_damage() const {
    const Listing& listing = client_.listing();
    const auto has_unavailable_frames = [](const auto& run) {
      return std::ranges::count(run.second.stretches, Standing::unavailable, &Stretch::standing) > 0;
    };
    return listing.silent_members.empty() &&
           (std::ranges::any_of(listing.runs, has_unavailable_frames) || lacks_what_is_being_confirmed());
  }

  // A refusal is only `pending` until the stores have been asked again, and patience can run out just then.
  bool lacks_what_is_being_confirmed() const {
    return copier_.outlook() != Copier::Outlook::whole &&
           std::ranges::any_of(client_.listing().runs, [](const auto& run) {
             return std::ranges::count(run.second.stretches, Hindrance::unconfirmed, &Stretch::hindrance) > 0;
           });
  }

  // A refusal is soon forgotten, so those frames may be being asked for again.
  bool still_lacks_what_an_archive_has() const {
    return (selection_.archive || client_.listing().archived_from != ClusterTime::max()) &&
           (files_.lacks_what_is_unavailable() || lacks_what_is_being_confirmed() ||
            copier_.outlook() == Copier::Outlook::copying);
  }

  Result<> finish_short(std::string_view why) {
    const Result<> finished = copier_.checkpoint(true).and_then([this] { return finish(); });
    return failure("{}; {}", why, finished ? "the files are short" : finished.error());
  }

  Result<> finish() {
    std::vector<std::string> absent = selection_.cameras;
    std::erase_if(absent, [this](const std::string& camera) { return files_.has_pictures_of(camera); });
    if (const std::vector<std::string> logs = files_.logs_that_may_get_more(); !logs.empty()) {
      client_.host().log(Severity::warning, fmt::format("a silent machine or node may have more of {}; see gaps.csv",
                                                        fmt::join(logs, ", ")));
    }
    if (auto written = files_.finish(); !written) return written;
    if (absent.empty()) return {};
    return failure("history has no pictures then from {}. {}", fmt::join(absent, ", "), what_exists(client_));
  }

  LedgerClient& client_;
  const Selection& selection_;
  ClusterTime end_;
  Duration patience_;
  ClipFiles files_;
  ChunkFolder chunks_;
  Copier copier_;
};

Result<> clip_within(LedgerClient& client, const Selection& selection, const Destination& to, ClipBounds bounds,
                     Duration patience) {
  PictureRates rates;
  for (const std::string& name : selection.cameras) {
    const Result<std::optional<FrameRate>> rate =
        rate_of_its_picture(client, name, std::min(bounds.start, client.now().value_or(bounds.start)));
    if (!rate) return tl::unexpected(rate.error());
    if (*rate) rates[name] = rate_for_files(**rate);
  }
  if (auto listed = client.list({selection.cameras, bounds.start}); !listed) return listed;
  client.warn_of_uncovered_sound(selection.cameras);
  const Duration least_delay = client.listing().least_delay;
  ClipBounds read = in_any_era(bounds, client);
  const EndsOfStills stills = ends_of_stills(client, read.end);
  for (bool first_try = true;; first_try = false) {
    Clipper clipper(client, selection, to, bounds, read, patience + least_delay, rates, stills);
    Result<> clipped = clipper.run(first_try);
    if (!first_try || !clipped || clipper.lead_needed() == 0ns) {
      client.report(selection.cameras,
                    {.written_through = bounds.end, .frames = clipper.entries_fetched(), .says_goodbye = true});
      return clipped;
    }
    read.start = std::max(read.start - std::min(clipper.lead_needed(), kLongestLead), ClusterTime(1ns));
  }
}

}  // namespace

Result<> clip(const Selection& named, const Destination& to, const ClipTimes& times) {
  if (auto valid = named.places(); !valid) return tl::unexpected(valid.error());
  Selection selection = named;
  std::erase_if(selection.cameras, [&](const std::string& name) { return named.has_with_its_picture(name); });
  return LedgerClient::open(selection, true).and_then([&](const std::unique_ptr<LedgerClient>& client) {
    if (const std::optional<ClipBounds>& bounds = times.bounds)
      return to.create_empty().and_then([&] { return clip_within(*client, selection, to, *bounds, times.patience); });
    return find_span(*client, selection.cameras.front(), times.span).and_then([&](const PastSpan& span) {
      return to.create_empty().and_then([&] {
        return clip_within(*client, selection, to,
                           {span.start, span.end.value_or(span.now), span.start_day, span.end_day}, times.patience);
      });
    });
  });
}

}  // namespace framealign::media
