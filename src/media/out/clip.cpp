#include "media/out/clip.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/sample_store.h"

namespace framealign::media {
namespace {

constexpr Duration kAnswerWithin = 10s;
constexpr Duration kWaitForBacklog = kLeastHistory;
constexpr Duration kCutInterval = 250ms;
constexpr Duration kLongestBundle = 3s;
constexpr Duration kLongestLead = 20s;
constexpr size_t kMaxHeldBytes = size_t{256} << 20;

class Clipper {
 public:
  Clipper(const Selection& selection, Feed& feed, const Destination& to, CameraFileWriter::Bounds bounds)
      : feed_(feed), to_(to), bounds_(bounds), reels_(feed, bounds), parts_(selection.cameras.size()) {
    reels_.skip_gaps_through(bounds.start - 1ns);
    for (const std::string& camera : selection.cameras) reels_.add_reel({.camera = camera});
  }

  // If `may_ask_for_lead`, it stops before it writes anything once lead_needed() says that it began too late.
  Result<> run(Duration patience, bool may_ask_for_lead) {
    may_ask_for_lead_ = may_ask_for_lead;
    ClusterTime next_cut = bounds_.start;
    MachineTime last_heard = feed_.host().now();
    MachineTime passed_end_at = MachineTime::max();
    while (!complete()) {
      if (instant_ > end()) passed_end_at = std::min(passed_end_at, feed_.host().now());
      if (feed_.host().now() - patience - kWaitForBacklog > passed_end_at) return finish_without_backlog();
      if (feed_.stopping()) return finish_short("stopped");
      const Group* group = feed_.next();
      if (group == nullptr) {
        // The output gives no group while it waits for a backlog that is getting on.
        if (feed_.output().problem().empty() && feed_.output().owes_frames_before(end()))
          last_heard = feed_.host().now();
        if (feed_.host().now() - last_heard < patience + kAnswerWithin) continue;
        return finish_short("the cluster stopped answering");
      }
      last_heard = feed_.host().now();
      reels_.take(*group);
      instant_ = group->instant;
      if (instant_ < next_cut) continue;
      next_cut = instant_ + kCutInterval;
      // Until then, to trail the present does not make it finish any later.
      if (instant_ + kWaitForAbsentSound > bounds_.end) stop_waiting_for_sound(feed_, bounds_.start, instant_);
      if (auto held = cut(false); !held || lead_needed_ > 0ns) return held;
    }
    return finish();
  }

  Duration lead_needed() const { return lead_needed_; }

 private:
  // A file's tracks are fixed once it is begun, and sound may start at any time. So files are written at the end.
  struct Part {
    MovieLayout layout;
    SampleStore samples;
  };
  using Parts = std::map<uint32_t, Part>;

  ClusterTime end() {
    ClusterTime latest = bounds_.end;
    if (instant_ <= latest) return latest;
    for (const CameraFileWriter& reel : reels_.all()) latest = std::max(latest, reel.end());
    return latest;
  }

  // B-frames before the end need the frame after it.
  bool complete() {
    if (instant_ <= end() || feed_.output().owes_frames_before(end())) return false;
    return instant_ > end() + kLongestBundle || std::ranges::none_of(reels_.all(), &CameraFileWriter::within_bundle);
  }

  Result<> cut(bool last) {
    for (size_t camera = 0; camera < parts_.size(); ++camera) {
      CameraFileWriter& reel = reels_.all()[camera];
      for (CameraFileWriter::Passage& passage : reel.cut(instant_, last)) hold(std::move(passage), parts_[camera]);
      if (may_ask_for_lead_) lead_needed_ = std::max(lead_needed_, reel.lead_needed());
    }
    if (bytes_ < kMaxHeldBytes) return {};
    bytes_ = 0;
    for (Part& part : parts_ | std::views::join | std::views::values) {
      if (auto spilt = part.samples.spill(to_.folder); !spilt) return spilt;
    }
    return {};
  }

  void hold(CameraFileWriter::Passage passage, Parts& parts) {
    Part& part = parts[passage.part];
    part.layout = std::move(passage.layout);
    for (Sample& sample : passage.samples) {
      bytes_ += sample.payload.size();
      part.samples.add(std::move(sample));
    }
  }

  Result<> write(const std::filesystem::path& file, const Part& part) const {
    return Movie::create(file, to_.container, part.layout).and_then([&](const std::unique_ptr<Movie>& movie) {
      return part.samples.for_each(std::bind_front(&Movie::write, movie.get())).and_then([&] {
        return movie->finish();
      });
    });
  }

  // The last group names it, and has the frames that waited behind it.
  Result<> finish_without_backlog() {
    may_ask_for_lead_ = false;
    if (const Group* last = feed_.output().close()) reels_.take(*last);
    return finish();
  }

  Result<> finish_short(std::string_view why) {
    may_ask_for_lead_ = false;
    const Result<> finished = finish();
    return failure("{}; {}", why, finished ? "the files are short" : finished.error());
  }

  Result<> finish() {
    if (auto held = cut(true); !held || lead_needed_ > 0ns) return held;
    std::string absent;
    for (size_t camera = 0; camera < parts_.size(); ++camera) {
      const CameraFileWriter& reel = reels_.all()[camera];
      if (parts_[camera].empty() || reel.missed_its_pictures())
        absent += (absent.empty() ? "" : ", ") + reel.state().camera;
      for (const auto& [number, part] : std::exchange(parts_[camera], {})) {
        if (auto written = write(to_.file_of(reel.state().camera, number), part); !written) return written;
      }
    }
    const std::string rows = std::string(GapIndex::kHeader) + reels_.gaps().take();
    const std::filesystem::path index_file = to_.folder / GapIndex::kFileName;
    return Descriptor::open(index_file, O_WRONLY | O_CREAT | O_EXCL)
        .and_then([&](const Descriptor& index) { return index.write(bytes_of(rows)); })
        .and_then([&] { return sync_file(index_file); })
        .and_then(
            [&] { return absent.empty() ? Result<>() : failure("history has no pictures then from {}", absent); });
  }

  Feed& feed_;
  const Destination& to_;
  CameraFileWriter::Bounds bounds_;
  RecordingFolder reels_;
  std::vector<Parts> parts_;  // of each camera
  ClusterTime instant_{};
  size_t bytes_ = 0;
  bool may_ask_for_lead_ = false;
  Duration lead_needed_{};
};

}  // namespace

Result<> clip(const Selection& named, const Destination& to, const ClipTimes& times) {
  Selection selection = named;
  std::erase_if(selection.cameras, [&](const std::string& name) { return named.has_with_its_picture(name); });
  const Result<CameraFileWriter::Bounds> bounds = find_span(selection, times.span).and_then([&](const PastSpan& span) {
    return to.create_empty().map([&] { return CameraFileWriter::Bounds{span.start, span.end.value_or(span.now)}; });
  });
  if (!bounds) return tl::unexpected(bounds.error());
  OutputOptions options = RecordingFolder::options_for(selection);
  options.start = bounds->start;
  options.patience = times.patience;
  for (bool first_try = true;; first_try = false) {
    const auto feed = Feed::open(selection, options);
    if (!feed) return tl::unexpected(feed.error());
    Clipper clipper(selection, **feed, to, *bounds);
    Result<> clipped = clipper.run(times.patience, first_try);
    (*feed)->output().close();  // or `framealign finish` would take it for a recorder that stopped early
    if (clipper.lead_needed() == 0ns) return clipped;
    options.start = std::max(bounds->start - std::min(clipper.lead_needed(), kLongestLead), ClusterTime(1ns));
  }
}

}  // namespace framealign::media
