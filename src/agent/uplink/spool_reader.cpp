#include "agent/uplink/spool_reader.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kRest = 200ms;

}  // namespace

SpoolReader::SpoolReader(Host& host, Disk& disk)
    : host_(host), disk_(disk), retry_(host.make_timer([this] {
        for (const std::shared_ptr<Job>& job : std::exchange(resting_, {})) attempt(job);
      })) {}

void SpoolReader::read(std::vector<Disk::Extent> extents, Done done, Duration patience) {
  ++jobs_;
  std::vector<Bytes> results(extents.size());
  attempt(std::make_shared<Job>(Job{std::move(extents), std::move(done), patience, std::move(results)}));
}

std::vector<size_t> SpoolReader::missing(const Job& job) const {
  std::vector<size_t> places;
  for (size_t place = 0; place < job.extents.size(); ++place) {
    const auto [offset, size] = job.extents[place];
    if (job.results[place].empty() && size > 0 && offset + size <= disk_.size()) places.push_back(place);
  }
  return places;
}

void SpoolReader::attempt(const std::shared_ptr<Job>& job) {
  const std::vector<size_t> places = missing(*job);
  std::vector<Disk::Extent> extents;
  extents.reserve(places.size());
  for (const size_t place : places) extents.push_back(job->extents[place]);
  // The file's two ends tell a bad block from a disk that is away.
  if (job->has_failed) extents.insert(extents.end(), {{0, 1}, {disk_.size() - 1, 1}});
  disk_.read(std::move(extents), lifetime_.guard([this, job, places](std::vector<Bytes> pieces) {
    const bool disk_works = !std::ranges::all_of(std::span(pieces).subspan(places.size()), &Bytes::empty);
    for (size_t i = 0; i < places.size(); ++i) job->results[places[i]] = std::move(pieces[i]);
    judge(job, disk_works);
  }));
}

void SpoolReader::judge(const std::shared_ptr<Job>& job, bool disk_works) {
  if (disk_works || cut_short_) job->patience -= kRest;
  if (missing(*job).empty() || job->patience < 0ns) {
    if (job->has_failed && --failing_jobs_ == 0) failing_since_.reset();
    --jobs_;
    return job->done(std::move(job->results));
  }
  if (!std::exchange(job->has_failed, true) && failing_jobs_++ == 0) {
    host_.count("spool_read_failed");
    failing_since_ = host_.now();
  }
  if (resting_.empty()) {
    retry_->set(host_.now() + kRest);
    disk_.verify(lifetime_.guard([this](const Result<>& whole) { cut_short_ = !whole; }));
  }
  resting_.push_back(job);
}

}  // namespace framealign
