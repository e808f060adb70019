#include <algorithm>
#include <csignal>
#include <utility>

#include "media/common/codec.h"
#include "media/out/selection.h"

namespace framealign::media {
namespace {
constexpr Duration kShortWait = 250ms;
}  // namespace

Selection::Place Selection::Place::for_format(uint32_t format) const {
  return {camera, track == 0 && is_sound(format) ? 1 : track};
}

Result<std::unique_ptr<Feed>> Feed::open(const Selection& selection, OutputOptions options,
                                         const std::set<std::string>& absent) {
  auto places = selection.places();
  if (!places) return tl::unexpected(places.error());
  auto feed = std::make_unique<Feed>();
  feed->absent_.insert(absent.begin(), absent.end());
  for (const auto& [name, place] : *places) {
    if (feed->asks_at_once(name, place)) options.cameras.push_back(name);
  }
  // Where a link is too small, the last named go first, and a camera's sound outlasts its picture.
  std::ranges::stable_sort(options.cameras, {}, [&](const std::string& name) {
    return std::pair(places->at(name).camera, places->at(name).track == 0);
  });
  for (const auto& [name, place] : *places) {
    const auto picture = selection.output.importance.find(selection.cameras[place.camera]);
    if (picture != selection.output.importance.end() && !feed->absent_.contains(name))
      options.importance.emplace(name, picture->second);
  }
  return Subscriber::open(options, selection.host).map([&](std::unique_ptr<Subscriber>&& subscriber) {
    feed->places_ = std::move(*places);
    for (const auto& [name, place] : feed->places_) {
      if (place.track != 0) feed->unheard_.insert(name);
    }
    feed->subscriber_ = std::move(subscriber);
    feed->signals_ = feed->subscriber_->host().watch_signals({SIGINT, SIGTERM}, [self = feed.get()](int /*signal*/) {
      ++self->signals_caught_;
      self->subscriber_->interrupt();
    });
    return std::move(feed);
  });
}

const Group* Feed::next() {
  const Group* group = subscriber_->next(kShortWait);
  subscriber_->log_problem();
  if (group != nullptr && !unheard_.empty()) {
    for (const Frame& frame : group->frames) unheard_.erase(frame.camera->name);
    for (const Gap& gap : group->gaps) unheard_.erase(gap.camera->name);
  }
  if (group != nullptr) std::ranges::for_each(group->to_decode, std::bind_front(&Feed::note_roughness, this));
  return group;
}

void Feed::note_roughness(const Frame& frame) {
  const std::string& name = frame.camera->name;
  const uint32_t ms = RoughMark::ms_of(frame.header);
  if ((ms == 0 && !rough_.contains(name)) || camera_of(name) != name) return;
  RoughMark& mark = rough_[name];
  if (ms >= 2 * mark.ms()) host().log(Severity::warning, fmt::format("{} is rough: it may be {} ms off", name, ms));
  mark.note(frame.header);
  if (mark.ms() > 0) return;
  host().log(Severity::info, name + " is no longer rough");
  rough_.erase(name);
}

uint32_t Feed::rough_ms(const std::string& camera) const {
  const auto found = rough_.find(camera);
  return found == rough_.end() ? 0 : found->second.ms();
}

bool Feed::asks_at_once(const std::string& name, Selection::Place place) {
  if (place.camera < kCamerasAskedForAllSound || place.track <= 1) return !absent_.contains(name);
  absent_.insert(name);
  return false;
}

void Feed::wait_until(MachineTime time) {
  host().run_until(time);
  log_problem();
}

void Feed::drop_absent_sound() {
  for (const std::string& name : unheard_) output().drop_camera(name);
  absent_.merge(unheard_);
}

Result<> Feed::expect(const std::string& name, ClusterTime since) {
  unheard_.erase(name);
  return absent_.erase(name) > 0 ? output().add_camera_since(name, since) : Result<>();
}

}  // namespace framealign::media
