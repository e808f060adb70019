#include "apps/multiview/live_puller.h"

#include <algorithm>

#include "apps/multiview/timing.h"
#include "playout/complete/start_output.h"
#include "time/clock/time_of_day.h"

namespace framealign::multiview {
namespace {

std::map<ClusterTime, Duration> skips_in(const View& view) {
  std::map<ClusterTime, Duration> skips;
  for (const Skip& skip : view.skips) {
    const Duration length = skip.to - 1ns - rewound(view, skip.to, 1ns);
    if (length > 0ns) skips[skip.to] = length;
  }
  return skips;
}

}  // namespace

LivePuller::LivePuller(RealHost& host, Shelf& shelf)
    : shelf_(shelf), ticker_(host, kPullInterval, [this] { follow_shelf(); }) {}

Result<std::unique_ptr<LivePuller>> LivePuller::start(RealHost& host, OutputOptions options, Shelf& shelf) {
  std::unique_ptr<LivePuller> self(new LivePuller(host, shelf));
  options.instant_picture = true;
  options.late_reach = kLateReach;
  return start_output(host, options, [puller = self.get()] { puller->pull(); })
      .map([&](std::unique_ptr<Output>&& output) {
        self->output_ = std::move(output);
        return std::move(self);
      });
}

void LivePuller::follow_shelf() {
  const Duration now = raw_now();
  const std::scoped_lock held(shelf_.mutex);
  shelf_.skips = skips_in(output_->view());
  shelf_.abandon_unwanted(now - kLinger);
  std::erase_if(subscriptions_, [this](const auto& entry) {
    if (entry.second.reel->abandoned) output_->drop_camera(entry.first);
    return entry.second.reel->abandoned;
  });
  for (const auto& [camera, reel] : shelf_.live) {
    if (!subscriptions_.contains(camera) && output_->add_camera(camera)) subscriptions_[camera] = {reel};
    // On a link that is too small, the tiles that show only keyframes go first.
    std::ignore = output_->set_importance(camera, reel->last_wanted_in_full > now - kLinger ? 1 : 0);
  }
}

void LivePuller::pull() {
  while (const Group* group = output_->next()) {
    const auto begin = [this](const Camera* camera) {
      if (const auto found = subscriptions_.find(camera->name); found != subscriptions_.end())
        found->second.has_begun = true;
    };
    std::ranges::for_each(group->added, begin);
    std::ranges::for_each(group->frames, begin, &Frame::camera);
    const std::scoped_lock held(shelf_.mutex);
    shelf_.live_edge = group->instant;
    for (const auto& [camera, subscription] : subscriptions_) {
      if (subscription.has_begun) subscription.reel->take(*group, output_->view());
    }
  }
}

}  // namespace framealign::multiview
