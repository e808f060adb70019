// framealignsrc
#include <gst/base/gstpushsrc.h>

#include <atomic>

#include "apps/settings/resolve.h"
#include "switcher/gstreamer/branch.h"
#include "switcher/gstreamer/streams.h"

namespace framealign::switcher::gstreamer {
namespace {

// A buffer leaves at its own running time. This is for it to get through the pipeline, on a machine that is busy.
constexpr Duration kLatency = 50ms;

enum class Property : uint8_t { camera = 1, delay_ms, rough, settings, key, output_name, keep_last_picture, problem };

struct Choices {
  std::string camera;
  Connection connection;
  bool keeps_last_picture = false;
};

class Source;
Source*& source_of(void* instance);

class Source {
 public:
  explicit Source(GstBaseSrc* base) : base_(base), element_(GST_ELEMENT_CAST(base)) {}

  void set(Property property, const GValue* value) {
    const std::scoped_lock lock(mutex_);
    if (property == Property::camera) choices_.camera = text_in(value);
    if (property == Property::delay_ms) choices_.connection.delay = g_value_get_int(value) * 1ms;
    if (property == Property::rough) choices_.connection.takes_rough = g_value_get_boolean(value);
    if (property == Property::settings) choices_.connection.settings = text_in(value);
    if (property == Property::key) choices_.connection.key_file = text_in(value);
    if (property == Property::output_name) choices_.connection.name = text_in(value);
    if (property == Property::keep_last_picture) choices_.keeps_last_picture = g_value_get_boolean(value);
  }

  void get(Property property, GValue* value) const {
    const Choices now = choices();
    if (property == Property::camera) g_value_set_string(value, now.camera.c_str());
    if (property == Property::delay_ms) g_value_set_int(value, static_cast<int>(now.connection.delay / 1ms));
    if (property == Property::rough) g_value_set_boolean(value, now.connection.takes_rough);
    if (property == Property::settings) g_value_set_string(value, now.connection.settings.c_str());
    if (property == Property::key) g_value_set_string(value, now.connection.key_file.c_str());
    if (property == Property::output_name) g_value_set_string(value, now.connection.name.c_str());
    if (property == Property::keep_last_picture) g_value_set_boolean(value, now.keeps_last_picture);
    if (property == Property::problem) g_value_set_string(value, problem_.get().c_str());
  }

  GstFlowReturn create(GstBuffer** buffer) {
    while (true) {
      if (const GstFlowReturn flow = gst_base_src_wait_playing(base_); flow != GST_FLOW_OK) return flow;
      if (const Result<> opened = follow_clock(); !opened) return post_error(element_, opened.error());
      const SwitcherTime base_time = base_time_of(element_);
      const SwitcherTime now = time_on(clock_.get());
      // As after a flushing seek anywhere in the pipeline.
      if (now - base_time < std::exchange(running_, now - base_time) - kLatency) stream_->restart();
      std::optional<Described> next = stream_->next(base_time, now);
      problem_.set(element_, camera_, stream_->problem());
      if (next) {
        if (!gst_base_src_set_caps(base_, next->caps.get())) return GST_FLOW_NOT_NEGOTIATED;
        stamped_until_ = std::max(stamped_until_.load(), running_);
        *buffer = next->buffer.release();
        return GST_FLOW_OK;
      }
      if (!sleep_until(stream_->next_look(base_time, now))) return GST_FLOW_FLUSHING;
    }
  }

  // No element is told of a new base time, and the source's own thread may be held up downstream, so this looks.
  void watch_base_time() {
    const Held<GstClock> clock(gst_system_clock_obtain());
    watch_ = gst_clock_new_periodic_id(clock.get(), gst_clock_get_time(clock.get()), to_gst(kLatency));
    const auto look = [](GstClock* /*clock*/, GstClockTime /*time*/, GstClockID /*id*/, void* element) -> gboolean {
      const auto clear = [](GstElement* self, void* /*unused*/) { source_of(self)->clear_the_way(); };
      Source& source = *source_of(element);
      if (source.is_ahead() && !source.is_clearing_.exchange(true))
        gst_element_call_async(GST_ELEMENT_CAST(element), clear, nullptr, nullptr);
      return TRUE;
    };
    gst_clock_id_wait_async(watch_, look, gst_object_ref(element_), gst_object_unref);
  }

  void end_watch() {
    is_ending_ = false;
    if (watch_ == nullptr) return;
    gst_clock_id_unschedule(watch_);
    gst_clock_id_unref(std::exchange(watch_, nullptr));
  }

  void note_end() { is_ending_ = true; }

  bool follow_mixer(GstEvent* seek) {
    const std::scoped_lock lock(flush_mutex_);
    return flush_for_seeking_mixer(element_, GST_BASE_SRC_PAD(base_), seek);
  }

  // A mixer with no caps settles on a sample rate of its own, and may do so before this source's thread has begun.
  // No other element is told a guess, since some would keep its channels.
  void tell_any_mixer() {
    GstPad* pad = GST_BASE_SRC_PAD(base_);
    if (!gives_sound() || !leads_to_mixer(pad)) return;
    const std::unique_ptr<char, void (*)(void*)> id(gst_pad_create_stream_id(pad, element_, nullptr), g_free);
    GstEvent* start = gst_event_new_stream_start(id.get());
    gst_event_set_group_id(start, gst_util_group_id_next());
    gst_pad_push_event(pad, start);
    gst_base_src_set_caps(base_, sound_caps(channels_nearest(Sound().channels)).get());
  }

  Duration latency() const { return kLatency + (gives_sound() ? kWaitForSound + kSoundLookInterval : 0ns); }

  void set_flushing(bool flushing) {
    const std::scoped_lock lock(mutex_);
    flushing_ = flushing;
    if (flushing && alarm_ != nullptr) gst_clock_id_unschedule(alarm_);
  }

  void stop() {
    stream_.reset();
    clock_.reset();
    stamped_until_ = Duration::min();
  }

 private:
  Choices choices() const {
    const std::scoped_lock lock(mutex_);
    return choices_;
  }

  // Running time has gone back, so a buffer that is on its way would keep its branch waiting for as long.
  bool is_ahead() const {
    const Duration stamped_until = stamped_until_;
    const Held<GstClock> clock(gst_element_get_clock(element_));
    return clock && time_on(clock.get()) - base_time_of(element_) + kLatency < stamped_until;
  }

  void clear_the_way() {
    const std::scoped_lock lock(flush_mutex_);
    flush_what_waits(element_, GST_BASE_SRC_PAD(base_));
    stamped_until_ = Duration::min();
    if (is_ending_) gst_element_send_event(element_, gst_event_new_eos());  // a flush takes that away too
    is_clearing_ = false;
  }

  // The pipeline has a clock only once it plays, and may choose another after a pause.
  Result<> follow_clock() {
    Held<GstClock> clock(gst_element_get_clock(element_));
    if (stream_ && clock == clock_) return {};
    stop();
    clock_ = std::move(clock);
    return open(choices());
  }

  Held<GstCaps> wanted_of(const char* offered) const {
    const Held<GstCaps> filter(gst_caps_from_string(offered));
    Held<GstCaps> wanted(gst_caps_make_writable(gst_pad_peer_query_caps(GST_BASE_SRC_PAD(base_), filter.get())));
    return gst_caps_is_empty(wanted.get()) ? nullptr : std::move(wanted);
  }

  bool gives_sound() const {
    const std::string camera = choices().camera;
    return !wanted_of(kPictureCaps) || (wanted_of(kSoundCaps) && media::camera_of(camera) != camera);
  }

  int channels_nearest(int channels) const {
    const Held<GstCaps> wanted = wanted_of(kSoundCaps);
    if (!wanted || gst_caps_can_intersect(wanted.get(), sound_caps(channels).get())) return channels;
    GstStructure* first = gst_caps_get_structure(wanted.get(), 0);
    gst_structure_fixate_field_nearest_int(first, "channels", channels);
    gst_structure_get_int(first, "channels", &channels);
    return channels;
  }

  static FrameRate rate_in(GstCaps* wanted) {
    GstStructure* first = gst_caps_get_structure(wanted, 0);
    int frames = static_cast<int>(FrameRate{}.frames);
    int seconds = 1;
    gst_structure_fixate_field_nearest_fraction(first, "framerate", frames, seconds);
    gst_structure_get_fraction(first, "framerate", &frames, &seconds);
    return {static_cast<uint32_t>(frames), static_cast<uint32_t>(seconds)};
  }

  Result<> open(Choices chosen) {
    if (const Result<> named = check_name(chosen.camera); !named) return failure("camera=NAME: {}", named.error());
    camera_ = chosen.camera;
    if (chosen.connection.name.empty()) chosen.connection.name = "gstreamer-" + machine_name();
    const Held<GstCaps> pictures = wanted_of(kPictureCaps);
    const bool is_sound = !pictures || gives_sound();
    // A compositor ends the pipeline if only some of its pictures are interlaced.
    const bool may_tell_of_fields =
        !leads_to_mixer(GST_BASE_SRC_PAD(base_)) && wanted_of("video/x-raw, interlace-mode=mixed");
    return Feed::open(element_, chosen.connection, camera_, is_sound ? Feed::Kind::sound : Feed::Kind::pictures)
        .map([&](std::unique_ptr<Feed>&& feed) {
          stream_ = is_sound
                        ? sound_stream(std::move(feed), [this](int channels) { return channels_nearest(channels); })
                        : picture_stream(std::move(feed),
                                         {rate_in(pictures.get()), chosen.keeps_last_picture, may_tell_of_fields});
        });
  }

  bool sleep_until(SwitcherTime time) {
    std::unique_lock lock(mutex_);
    if (flushing_) return false;
    alarm_ = gst_clock_new_single_shot_id(clock_.get(), to_gst(time.time_since_epoch()));
    lock.unlock();
    gst_clock_id_wait(alarm_, nullptr);
    lock.lock();
    gst_clock_id_unref(std::exchange(alarm_, nullptr));
    return !flushing_;
  }

  GstBaseSrc* base_;
  GstElement* element_;
  Problem problem_;

  mutable std::mutex mutex_;  // of these three
  Choices choices_;
  bool flushing_ = false;
  GstClockID alarm_ = nullptr;

  std::mutex flush_mutex_;
  GstClockID watch_ = nullptr;
  std::atomic<bool> is_clearing_ = false;
  std::atomic<bool> is_ending_ = false;

  std::string camera_;
  Held<GstClock> clock_;
  std::unique_ptr<Stream> stream_;
  Duration running_{};  // at the last look
  std::atomic<Duration> stamped_until_ = Duration::min();
};

struct Instance {
  GstPushSrc base;
  Source* source;
};

Source*& source_of(void* instance) { return static_cast<Instance*>(instance)->source; }

gboolean answer(GstBaseSrc* base, GstQuery* query) {
  if (GST_QUERY_TYPE(query) != GST_QUERY_LATENCY)
    return static_cast<GstBaseSrcClass*>(g_type_class_peek(GST_TYPE_PUSH_SRC))->query(base, query);
  gst_query_set_latency(query, TRUE, to_gst(source_of(base)->latency()), to_gst(kLongestBacklog));
  return TRUE;
}

gboolean take_event(GstBaseSrc* base, GstEvent* event) {
  if (GST_EVENT_TYPE(event) == GST_EVENT_SEEK && source_of(base)->follow_mixer(event)) return TRUE;
  return static_cast<GstBaseSrcClass*>(g_type_class_peek(GST_TYPE_PUSH_SRC))->event(base, event);
}

void describe_properties(GObjectClass* kind) {
  kind->set_property = [](GObject* self, guint id, const GValue* value, GParamSpec* /*about*/) {
    source_of(self)->set(static_cast<Property>(id), value);
  };
  kind->get_property = [](GObject* self, guint id, GValue* value, GParamSpec* /*about*/) {
    source_of(self)->get(static_cast<Property>(id), value);
  };
  kind->finalize = [](GObject* self) {
    delete source_of(self);
    static_cast<GObjectClass*>(g_type_class_peek(GST_TYPE_PUSH_SRC))->finalize(self);
  };
  const auto add = [kind](Property id, GParamSpec* about) {
    g_object_class_install_property(kind, static_cast<guint>(id), about);
  };
  add(Property::camera, camera_property());
  add(Property::delay_ms, g_param_spec_int("delay-ms", "Delay", "From capture to decoding", kMinDelay / 1ms,
                                           kMaxDelay / 1ms, kDefaultDelay / 1ms, kSetting));
  add(Property::rough,
      g_param_spec_boolean("rough", "Rough", "Also play cameras whose time is known only roughly", FALSE, kSetting));
  add(Property::settings, settings_property());
  add(Property::key, g_param_spec_string("key", "Key file", "In place of the settings' output key", "", kSetting));
  add(Property::output_name, g_param_spec_string("output-name", "Output's name",
                                                 "What status calls it. Default: gstreamer-HOST", "", kSetting));
  add(Property::keep_last_picture,
      g_param_spec_boolean("keep-last-picture", "Keep the last picture",
                           "Show that while the camera is absent, and not the reason", FALSE, kSetting));
  add(Property::problem,
      g_param_spec_string("problem", "Problem", "Why the camera is absent, or empty", "", kReadOnly));
}

void describe(void* kind, void* /*data*/) {
  describe_properties(static_cast<GObjectClass*>(kind));

  auto* element = static_cast<GstElementClass*>(kind);
  gst_element_class_set_static_metadata(element, "framealign source", "Source/Video/Audio/Network",
                                        "Gives a decoded camera, aligned with the pipeline's other cameras",
                                        "The framealign project");
  add_pad(element, GST_PAD_SRC, fmt::format("{}; {}", kPictureCaps, kSoundCaps).c_str());
  // A sound card's clock would stand still until it got sound, which is timed by the clock.
  element->provide_clock = [](GstElement* /*self*/) { return gst_system_clock_obtain(); };
  element->send_event = [](GstElement* self, GstEvent* event) {
    if (GST_EVENT_TYPE(event) == GST_EVENT_EOS && GST_BASE_SRC_IS_STARTED(self)) source_of(self)->note_end();
    return static_cast<GstElementClass*>(g_type_class_peek(GST_TYPE_PUSH_SRC))->send_event(self, event);
  };

  auto* base = static_cast<GstBaseSrcClass*>(kind);
  base->query = answer;
  base->event = take_event;
  base->negotiate = [](GstBaseSrc* /*self*/) -> gboolean { return TRUE; };  // the caps come with each buffer
  base->start = [](GstBaseSrc* self) -> gboolean {
    source_of(self)->tell_any_mixer();
    source_of(self)->watch_base_time();
    return TRUE;
  };
  base->unlock = [](GstBaseSrc* self) -> gboolean {
    source_of(self)->set_flushing(true);
    return TRUE;
  };
  base->unlock_stop = [](GstBaseSrc* self) -> gboolean {
    source_of(self)->set_flushing(false);
    return TRUE;
  };
  base->stop = [](GstBaseSrc* self) -> gboolean {
    source_of(self)->end_watch();
    source_of(self)->stop();
    return TRUE;
  };
  static_cast<GstPushSrcClass*>(kind)->create = [](GstPushSrc* self, GstBuffer** buffer) {
    return source_of(self)->create(buffer);
  };
}

void construct(GTypeInstance* instance, void* /*kind*/) {
  auto* base = GST_BASE_SRC_CAST(instance);
  source_of(instance) = new Source(base);
  gst_base_src_set_live(base, TRUE);
  gst_base_src_set_format(base, GST_FORMAT_TIME);
  GST_OBJECT_FLAG_SET(base, GST_ELEMENT_FLAG_PROVIDE_CLOCK | GST_ELEMENT_FLAG_REQUIRE_CLOCK);
}

}  // namespace

GType source_type() {
  static const GType kType = g_type_register_static_simple(GST_TYPE_PUSH_SRC, "FramealignSrc", sizeof(GstPushSrcClass),
                                                           describe, sizeof(Instance), construct, GTypeFlags{});
  return kType;
}

}  // namespace framealign::switcher::gstreamer
