#include "apps/multiview/viewer.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "apps/multiview/timing.h"
#include "base/core/name_pattern.h"
#include "media/common/codec.h"

namespace framealign::multiview {
namespace {

// Feeds take turns, so one that starts with a whole GOP does not hold up the others.
constexpr size_t kBytesInATurn = size_t{128} << 10;
constexpr Duration kKeyframeTileMarks = 200ms;

}  // namespace

void Feed::refuse(std::string_view trouble, Batch& batch) {
  if (std::exchange(refusal_, trouble) != trouble)
    batch.records.emplace_back(request_.id, trouble_record(through_, trouble));
}

// A replay that has lost its reel goes on from another, and a live tile that is far behind skips.
bool Feed::find_place(Shelf& shelf, Duration now) {
  const std::string& camera = shelf.directory->true_name(request_.camera);
  std::shared_ptr<Reel> reel = reel_.lock();
  if (!reel || reel->abandoned || reel->camera() != camera || (next_ && *next_ < reel->begin())) {
    reel = request_.from ? shelf.replay_reel(camera, through_, now, key_name_) : shelf.live_reel(camera);
    reel_ = reel;
    next_.reset();
  }
  if (!reel) return false;
  reel->wanted_by = key_name_;
  if (std::exchange(reel->last_wanted, now) == Duration{}) reel->opened_in_full = request_.full_rate;
  if (request_.full_rate) reel->last_wanted_in_full = now;
  if (request_.from) {
    if (!next_ && reel->through() >= through_) next_ = reel->start_for(through_);
  } else {
    next_ = std::max(next_.value_or(0), reel->start_for(reel->through() - kPageLag));
  }
  return true;
}

void Feed::read(Shelf& shelf, ClusterTime until, Duration now, Batch& batch) {
  if (!request_.from) until = ClusterTime::max();
  if (through_ >= until) return;
  if (!find_place(shelf, now)) return refuse("busy", batch);
  refusal_ = {};
  const std::shared_ptr<Reel> reel = reel_.lock();
  reel->wanted_until = std::max(reel->wanted_until, std::min(until, through_ + kReplayAhead));
  if (request_.from && reel->through() < reel->wanted_until) ++shelf.demands;
  if (!next_) return;

  uint64_t& next = *next_;
  const auto is_wanted = [&] { return next < reel->end() && reel->at(next).complete_through < until; };
  for (size_t bytes = 0; is_wanted() && bytes < kBytesInATurn; ++next) {
    const size_t sent = batch.records.size();
    send(reel->at(next), batch);
    if (batch.records.size() > sent) bytes += batch.records.back().second.size();
  }
  batch.more_waiting |= is_wanted();
  const ClusterTime through = next < reel->end() ? reel->at(next).complete_through : reel->through();
  if (through > through_ + (request_.full_rate || through >= until ? 0ns : kKeyframeTileMarks))
    batch.records.emplace_back(request_.id, Record(through_ = through));
}

void Feed::send(const Reel::Item& item, Batch& batch) {
  if (item.frame && (last_sent_ ? *item.frame <= *last_sent_ : !item.key)) return;
  if (item.frame && !item.key && !request_.full_rate) {
    if (std::exchange(in_trouble_, false))
      batch.records.emplace_back(request_.id, trouble_record(item.record.time(), ""));
    return;
  }
  in_trouble_ = !item.frame;
  if (item.frame) last_sent_ = item.frame;
  batch.records.emplace_back(request_.id, item.record);
}

void Viewer::follow(const Plan& plan) {
  until_ = plan.until;
  std::map<uint32_t, Feed> before = std::exchange(feeds_, {});
  for (const FeedRequest& request : plan.feeds) {
    feeds_.insert(before.extract(request.id));
    feeds_.try_emplace(request.id, request, identity_.key_name);
  }
  if (told_) find_forbidden();
}

void Viewer::find_forbidden() {
  forbidden_.clear();
  for (const auto& [id, feed] : feeds_) {
    if (!may_see(feed.camera())) forbidden_.insert(id);
  }
}

Batch Viewer::next_batch(Shelf& shelf, Duration now) {
  Batch batch;
  if (shelf.directory) {
    if (std::exchange(told_, shelf.directory) != shelf.directory) {
      batch.records.emplace_back(kNoFeed, news(shelf));
      find_forbidden();
    }
    for (auto& [id, feed] : feeds_) {
      if (forbidden_.contains(id)) {
        feed.refuse("forbidden", batch);
      } else if (!told_->cameras.contains(feed.camera()) && !told_->sounds.contains(feed.camera())) {
        // An output that asked for it would be a problem on the status page.
        if (told_->has_stored_cameras) feed.refuse("unknown", batch);
      } else {
        feed.read(shelf, until_, now, batch);
      }
    }
  }
  batch.records.emplace_back(kNoFeed, Record(shelf.live_edge));
  return batch;
}

bool Viewer::may_see(const std::string& shown) const {
  const std::string& camera = told_->true_name(shown);
  return identity_.may(Action::watch, camera) && std::ranges::any_of(offered_, [&](const std::string& pattern) {
           return selects(pattern, media::camera_of(camera));
         });
}

Record Viewer::news(const Shelf& shelf) const {
  nlohmann::json cameras = nlohmann::json::array();
  for (const auto& [name, online] : told_->cameras) {
    const std::string sound = media::track_name(name, 1);
    if (may_see(name))
      cameras.push_back(
          {{"name", name}, {"online", online}, {"sound", told_->sounds.contains(sound) && may_see(sound)}});
  }
  nlohmann::json skips = nlohmann::json::array();
  for (const auto& [to, length] : shelf.skips) skips.push_back({{"to", to_page_time(to)}, {"length", length / 1us}});
  return {
      shelf.live_edge,
      {{"cameras", cameras}, {"oldest", to_page_time(told_->oldest)}, {"skips", skips}, {"user", identity_.key_name}}};
}

}  // namespace framealign::multiview
