// framealignsink
#include <gst/base/gstbasesink.h>

#include <array>
#include <map>

#include "switcher/gstreamer/elements.h"
#include "switcher/receiver/read_together.h"
#include "switcher/sender/publication.h"

namespace framealign::switcher::gstreamer {
namespace {

constexpr const char* kCaps =
    "video/x-h264, stream-format=byte-stream, alignment=au; video/x-h265, stream-format=byte-stream, alignment=au; "
    "audio/mpeg, mpegversion={2, 4}, stream-format=adts";
constexpr double kMostOffsetMs = 10'000;
constexpr size_t kPausesRemembered = 64;

enum class Property : uint8_t { camera = 1, genlock, offset_ms, settings, socket, problem };

class Sink {
 public:
  explicit Sink(GstBaseSink* base) : base_(base), element_(GST_ELEMENT_CAST(base)) {}

  void set(Property property, const GValue* value) {
    const std::scoped_lock lock(mutex_);
    if (property == Property::camera) choices_.camera = text_in(value);
    if (property == Property::genlock) choices_.genlock = static_cast<Genlock>(g_value_get_enum(value));
    if (property == Property::offset_ms) choices_.offset = from_ms(g_value_get_double(value));
    if (property == Property::settings) choices_.settings = text_in(value);
    if (property == Property::socket) choices_.socket = text_in(value);
  }

  void get(Property property, GValue* value) const {
    const Publication::Choices now = choices();
    if (property == Property::camera) g_value_set_string(value, now.camera.c_str());
    if (property == Property::genlock) g_value_set_enum(value, static_cast<int>(now.genlock));
    if (property == Property::offset_ms) g_value_set_double(value, to_ms(now.offset));
    if (property == Property::settings) g_value_set_string(value, now.settings.c_str());
    if (property == Property::socket) g_value_set_string(value, now.socket.c_str());
    if (property == Property::problem) g_value_set_string(value, problem_.get().c_str());
  }

  void set_caps(const GstCaps* caps) {
    const GstStructure* format = gst_caps_get_structure(caps, 0);
    codec_ = media::Codec::aac;
    if (gst_structure_has_name(format, "video/x-h264")) codec_ = media::Codec::h264;
    if (gst_structure_has_name(format, "video/x-h265")) codec_ = media::Codec::hevc;
    int frames = 0;
    int seconds = 1;
    gst_structure_get_fraction(format, "framerate", &frames, &seconds);
    const FrameRate rate{static_cast<uint32_t>(frames), static_cast<uint32_t>(seconds)};
    rate_ = plausible_rate(rate) ? std::optional(rate) : std::nullopt;
  }

  GstFlowReturn render(GstBuffer* buffer) {
    const Result<> sent = open().and_then([&] { return read(buffer); }).and_then([&](const Publication::Buffer& said) {
      return publication_->send(said);
    });
    if (!sent) return post_error(element_, sent.error());
    problem_.set(element_, publication_->camera(), publication_->problem());
    return GST_FLOW_OK;
  }

  bool finish() {
    const std::unique_ptr<Publication> ending = std::move(publication_);
    if (!ending || ending->finish()) return true;
    post_error(element_, ending->camera() + ": some frames are not known to be saved");
    return false;
  }

  void stop() {
    publication_.reset();
    const std::scoped_lock lock(mutex_);
    earlier_base_times_.clear();
  }

  // A pause moves the base time, but not the capture of the frames that are inside the encoder then.
  void note_pause() {
    const Held<GstClock> clock(gst_element_get_clock(element_));
    if (!clock) return;
    const SwitcherTime base_time = base_time_of(element_);
    const std::scoped_lock lock(mutex_);
    earlier_base_times_.emplace(time_on(clock.get()) - base_time, base_time);
    if (earlier_base_times_.size() > kPausesRemembered) earlier_base_times_.erase(earlier_base_times_.begin());
  }

 private:
  Publication::Choices choices() const {
    const std::scoped_lock lock(mutex_);
    return choices_;
  }

  Result<> open() {
    if (publication_) return {};
    const Held<GstQuery> query(gst_query_new_latency());
    gboolean is_live = FALSE;
    if (gst_pad_peer_query(GST_BASE_SINK_PAD(base_), query.get()))
      gst_query_parse_latency(query.get(), &is_live, nullptr, nullptr);
    if (!is_live) return failure("the source is not live, so its timestamps are not capture times");
    return Publication::open(choices()).map(
        [&](std::unique_ptr<Publication>&& made) { publication_ = std::move(made); });
  }

  std::optional<SwitcherTime> clock_time_of(GstClockTime stamp) const {
    guint64 distance = 0;
    const int sign = gst_segment_to_running_time_full(&base_->segment, GST_FORMAT_TIME, stamp, &distance);
    if (sign == 0) return std::nullopt;
    const Duration running = sign * span_of(distance);
    const SwitcherTime base_time = base_time_of(element_);
    const std::scoped_lock lock(mutex_);
    const auto pause = earlier_base_times_.upper_bound(running);
    return (pause == earlier_base_times_.end() ? base_time : pause->second) + running;
  }

  Result<Publication::Buffer> read(GstBuffer* buffer) const {
    const Held<GstClock> clock(gst_element_get_clock(element_));
    if (!clock || base_->segment.format != GST_FORMAT_TIME)
      return failure("a frame has no timestamp; its source must stamp it before the encoder");
    std::vector<std::byte> bytes(gst_buffer_get_size(buffer));
    if (!bytes.empty()) gst_buffer_extract(buffer, 0, bytes.data(), bytes.size());
    return Publication::Buffer{
        .codec = codec_,
        .rate = rate_,
        .bytes = std::move(bytes),
        .captured = clock_time_of(GST_BUFFER_PTS(buffer)),
        .decoded = clock_time_of(GST_BUFFER_DTS(buffer)),
        .now = read_together([&] { return time_on(clock.get()); }, [] { return MachineTime(raw_now()); }),
        .after_loss = GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DISCONT),
        .is_damaged = GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_CORRUPTED),
        .needs_others = GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT)};
  }

  GstBaseSink* base_;
  GstElement* element_;
  Problem problem_;

  mutable std::mutex mutex_;  // of these two
  Publication::Choices choices_;
  std::map<Duration, SwitcherTime> earlier_base_times_;  // by the running time at which each ended

  media::Codec codec_ = media::Codec::h264;
  std::optional<FrameRate> rate_;
  std::unique_ptr<Publication> publication_;
};

struct Instance {
  GstBaseSink base;
  Sink* sink;
};

Sink*& sink_of(void* instance) { return static_cast<Instance*>(instance)->sink; }

template <class Class>
Class* inherited() {
  return static_cast<Class*>(g_type_class_peek(GST_TYPE_BASE_SINK));
}

GType genlock_type() {
  static constexpr std::array<GEnumValue, 4> kValues{
      {{static_cast<int>(Genlock::undeclared), "The cluster guesses", "undeclared"},
       {static_cast<int>(Genlock::genlocked), "On the house signal", "genlocked"},
       {static_cast<int>(Genlock::free_running), "On a clock of its own", "free-running"},
       {}}};
  static const GType kType = g_enum_register_static("FramealignGenlock", kValues.data());
  return kType;
}

void describe_properties(GObjectClass* kind) {
  kind->set_property = [](GObject* self, guint id, const GValue* value, GParamSpec* /*about*/) {
    sink_of(self)->set(static_cast<Property>(id), value);
  };
  kind->get_property = [](GObject* self, guint id, GValue* value, GParamSpec* /*about*/) {
    sink_of(self)->get(static_cast<Property>(id), value);
  };
  kind->finalize = [](GObject* self) {
    delete sink_of(self);
    inherited<GObjectClass>()->finalize(self);
  };
  const auto add = [kind](Property id, GParamSpec* about) {
    g_object_class_install_property(kind, static_cast<guint>(id), about);
  };
  add(Property::camera, camera_property());
  add(Property::genlock, g_param_spec_enum("genlock", "Genlock", "Whether it exposes in step with the house signal",
                                           genlock_type(), static_cast<int>(Genlock::undeclared), kSetting));
  add(Property::offset_ms, g_param_spec_double("offset-ms", "Offset", "From the sensor to the source's timestamp",
                                               -kMostOffsetMs, kMostOffsetMs, 0, kSetting));
  add(Property::settings, settings_property());
  add(Property::socket,
      g_param_spec_string("socket", "Socket", "The agent's, in place of the settings'", "", kSetting));
  add(Property::problem, g_param_spec_string("problem", "Problem", "Why it is not aligned, or empty", "", kReadOnly));
}

void describe(void* kind, void* /*data*/) {
  describe_properties(static_cast<GObjectClass*>(kind));

  auto* element = static_cast<GstElementClass*>(kind);
  gst_element_class_set_static_metadata(element, "framealign sink", "Sink/Video/Audio/Network",
                                        "Publishes an encoded camera, with the time at which its source captured it",
                                        "The framealign project");
  add_pad(element, GST_PAD_SINK, kCaps);
  element->change_state = [](GstElement* self, GstStateChange change) {
    if (change == GST_STATE_CHANGE_PLAYING_TO_PAUSED) sink_of(self)->note_pause();
    return inherited<GstElementClass>()->change_state(self, change);
  };

  auto* base = static_cast<GstBaseSinkClass*>(kind);
  base->render = [](GstBaseSink* self, GstBuffer* buffer) { return sink_of(self)->render(buffer); };
  base->set_caps = [](GstBaseSink* self, GstCaps* caps) -> gboolean {
    sink_of(self)->set_caps(caps);
    return TRUE;
  };
  base->stop = [](GstBaseSink* self) -> gboolean {
    sink_of(self)->stop();
    return TRUE;
  };
  base->event = [](GstBaseSink* self, GstEvent* event) -> gboolean {
    if (GST_EVENT_TYPE(event) != GST_EVENT_EOS || sink_of(self)->finish())
      return inherited<GstBaseSinkClass>()->event(self, event);
    gst_event_unref(event);
    return FALSE;
  };
}

void construct(GTypeInstance* instance, void* /*kind*/) {
  auto* base = GST_BASE_SINK_CAST(instance);
  sink_of(instance) = new Sink(base);
  // A frame must leave as soon as it is encoded, and not wait for the pipeline's latency.
  gst_base_sink_set_sync(base, FALSE);
  gst_base_sink_set_async_enabled(base, FALSE);
}

}  // namespace

GType sink_type() {
  static const GType kType =
      g_type_register_static_simple(GST_TYPE_BASE_SINK, "FramealignSink", sizeof(GstBaseSinkClass), describe,
                                    sizeof(Instance), construct, GTypeFlags{});
  return kType;
}

}  // namespace framealign::switcher::gstreamer
