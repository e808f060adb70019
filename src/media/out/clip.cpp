#include "media/out/clip.h"

#include <fcntl.h>

#include <algorithm>

#include "base/files/descriptor.h"
#include "base/files/durable.h"

namespace framealign::media {
namespace {

constexpr Duration kAnswerWithin = 10s;
constexpr Duration kCutInterval = 250ms;
constexpr Duration kLongestBundle = 3s;
constexpr Duration kLongestLead = 20s;
// A file's tracks are fixed once it is begun, so samples wait in memory while they fit, in case sound starts late.
constexpr size_t kMaxHeldBytes = size_t{256} << 20;

std::vector<CameraFileWriter::State> fresh_states(const Selection& selection) {
  std::vector<CameraFileWriter::State> states;
  states.reserve(selection.cameras.size());
  for (const std::string& camera : selection.cameras) states.push_back({.camera = camera});
  return states;
}

class Clipper {
 public:
  Clipper(const Selection& selection, Feed& feed, const Destination& to, CameraFileWriter::Bounds bounds)
      : feed_(feed),
        to_(to),
        bounds_(bounds),
        reels_(feed, fresh_states(selection), bounds, bounds.start - 1ns),
        files_(selection.cameras.size()) {}

  // If `may_ask_for_lead`, it stops before it writes anything once lead_needed() says that it began too late.
  Result<> run(Duration patience, bool may_ask_for_lead) {
    may_ask_for_lead_ = may_ask_for_lead;
    ClusterTime next_cut = bounds_.start;
    MachineTime last_heard = feed_.host().now();
    while (!complete()) {
      if (feed_.stopping()) return finish_short("stopped");
      const Group* group = feed_.next();
      if (group == nullptr) {
        if (feed_.host().now() - last_heard < patience + kAnswerWithin) continue;
        return finish_short("the cluster stopped answering");
      }
      last_heard = feed_.host().now();
      reels_.take(*group);
      instant_ = group->instant;
      if (instant_ < next_cut) continue;
      next_cut = instant_ + kCutInterval;
      stop_waiting_for_sound(feed_, bounds_.start, instant_);
      if (auto written = write(false); !written || lead_needed_ > 0ns) return written;
    }
    return finish();
  }

  Duration lead_needed() const { return lead_needed_; }

 private:
  struct File {
    std::vector<CameraFileWriter::Passage> held;
    uint32_t part = 0;
    std::unique_ptr<Movie> movie;
  };

  // B-frames before the end need the frame after it.
  bool complete() {
    const auto unfinished = [&](const CameraFileWriter& reel) { return reel.within_bundle(bounds_.end); };
    return instant_ > bounds_.end + kLongestBundle ||
           (instant_ > bounds_.end && std::ranges::none_of(reels_.all(), unfinished));
  }

  Result<> write(bool last) {
    for (size_t camera = 0; camera < files_.size(); ++camera) {
      CameraFileWriter& reel = reels_.all()[camera];
      for (CameraFileWriter::Passage& passage : reel.cut(instant_, last)) hold(std::move(passage), files_[camera]);
      if (may_ask_for_lead_) lead_needed_ = std::max(lead_needed_, reel.lead_needed());
    }
    if (lead_needed_ > 0ns || (!last && bytes_ < kMaxHeldBytes)) return {};
    may_ask_for_lead_ = false;
    for (size_t camera = 0; camera < files_.size(); ++camera) {
      CameraFileWriter& reel = reels_.all()[camera];
      reel.fix_tracks();
      for (const CameraFileWriter::Passage& passage : std::exchange(files_[camera].held, {})) {
        if (auto written = write(reel.state().camera, passage, files_[camera]); !written) return written;
      }
    }
    return {};
  }

  void hold(CameraFileWriter::Passage passage, File& file) {
    for (const Sample& sample : passage.samples) bytes_ += sample.payload.size();
    if (file.held.empty() || file.held.back().part != passage.part) file.held.push_back({passage.part});
    file.held.back().layout = std::move(passage.layout);
    std::ranges::move(passage.samples, std::back_inserter(file.held.back().samples));
  }

  Result<> write(const std::string& camera, const CameraFileWriter::Passage& passage, File& file) {
    if (passage.part != file.part) {
      if (auto finished = file.movie ? file.movie->finish() : Result<>(); !finished) return finished;
      auto movie = Movie::create(to_.file_of(camera, passage.part), to_.container, passage.layout);
      if (!movie) return tl::unexpected(movie.error());
      file.part = passage.part;
      file.movie = std::move(*movie);
    }
    return file.movie->write(passage.samples);
  }

  Result<> finish_short(std::string_view why) {
    may_ask_for_lead_ = false;
    return finish().and_then([&]() -> Result<> { return failure("{}; the files are short", why); });
  }

  Result<> finish() {
    if (auto written = write(true); !written || lead_needed_ > 0ns) return written;
    std::string absent;
    for (size_t camera = 0; camera < files_.size(); ++camera) {
      if (!files_[camera].movie) {
        absent += (absent.empty() ? "" : ", ") + reels_.all()[camera].state().camera;
      } else if (auto finished = files_[camera].movie->finish(); !finished) {
        return finished;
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
  std::vector<File> files_;
  ClusterTime instant_{};
  size_t bytes_ = 0;
  bool may_ask_for_lead_ = false;
  Duration lead_needed_{};
};

}  // namespace

Result<> clip(const Selection& selection, const Destination& to, const ClipTimes& times) {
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
