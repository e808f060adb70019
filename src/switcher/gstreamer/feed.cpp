#include "switcher/gstreamer/feed.h"

#include <algorithm>
#include <map>
#include <vector>

namespace framealign::switcher::gstreamer {
namespace {

constexpr Duration kLongestSoundBacklog = 5s;  // a muxer may keep sound waiting for a slow encoder's pictures

const void* pipeline_of(GstElement* element) {
  const void* top = element;
  for (GstObject* above = gst_element_get_parent(element); above != nullptr;) {
    top = above;
    gst_object_unref(std::exchange(above, gst_object_get_parent(above)));
  }
  return top;
}

void log(Severity severity, std::string_view text) {
  if (severity >= Severity::warning) GST_WARNING("%s", std::string(text).c_str());
}

}  // namespace

struct Feed::Shared {
  Shared(const Connection& connection, Held<GstClock> its_clock)
      : clock(std::move(its_clock)),
        receiver(connection, [this] { return time_on(clock.get()); }, log, media::Pixels::as_coded) {}

  Held<GstClock> clock;
  Receiver receiver;
  std::mutex mutex;
  std::vector<Feed*> feeds;
  SwitcherTime last_tick = SwitcherTime::min();
  SwitcherTime first_picture = SwitcherTime::max();
};

Result<std::unique_ptr<Feed>> Feed::open(GstElement* source, const Connection& connection, const std::string& track,
                                         Kind kind) {
  static std::mutex mutex;
  static std::map<std::pair<const void*, const GstClock*>, std::weak_ptr<Shared>> pipelines;

  Held<GstClock> clock(gst_element_get_clock(source));
  if (!clock) return failure("the pipeline has no clock");
  const std::pair key(pipeline_of(source), clock.get());
  const std::scoped_lock lock(mutex);
  std::erase_if(pipelines, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Shared> shared = pipelines[key].lock();
  if (!shared) pipelines[key] = shared = std::make_shared<Shared>(connection, std::move(clock));
  if (shared->receiver.connection() != connection) {
    return failure(
        "give every framealignsrc of a pipeline the same delay-ms, rough, settings, key and output-name, since "
        "they share one output");
  }
  return std::unique_ptr<Feed>(new Feed(std::move(shared), track, kind));
}

Feed::Feed(std::shared_ptr<Shared> shared, const std::string& track, Kind kind)
    : shared_(std::move(shared)),
      kind_(kind),
      tap_(shared_->receiver, track,
           kind == Kind::pictures ? Listener{.wants_slate = true}
                                  : Listener{.on_sound = [this](const Sound& sound) { keep(sound); }}) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->feeds.push_back(this);
}

Feed::~Feed() {
  const std::scoped_lock lock(shared_->mutex);
  std::erase(shared_->feeds, this);
}

Sight Feed::sight_at(SwitcherTime tick, Duration period) {
  const std::scoped_lock lock(shared_->mutex);
  const bool sets_pace =
      kind_ == Kind::pictures || std::ranges::count(shared_->feeds, Kind::pictures, &Feed::kind_) == 0;
  if (sets_pace && tick > shared_->last_tick) {
    shared_->last_tick = tick;
    shared_->receiver.tick(tick, period);
    for (Feed* feed : shared_->feeds) {
      feed->sights_.emplace_back(tick, feed->tap_.sight());
      if (feed->sights_.back().second.picture) shared_->first_picture = std::min(shared_->first_picture, tick);
      while (feed->sights_.front().first < tick - kLongestBacklog - period) feed->sights_.pop_front();
    }
  }
  while (sights_.size() > 1 && sights_[1].first <= tick) sights_.pop_front();
  return sights_.empty() || sights_.front().first > tick ? Sight{} : sights_.front().second;
}

bool Feed::had_pictures_by(SwitcherTime time) const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->first_picture <= time;
}

void Feed::keep(const Sound& sound) {
  const std::scoped_lock lock(sounds_mutex_);
  sounds_.push_back(sound);
  while (sounds_.front().time < sound.time - kLongestSoundBacklog) sounds_.pop_front();
}

std::optional<Sound> Feed::take_sound() {
  const std::scoped_lock lock(sounds_mutex_);
  if (sounds_.empty()) return std::nullopt;
  Sound sound = std::move(sounds_.front());
  sounds_.pop_front();
  return sound;
}

}  // namespace framealign::switcher::gstreamer
