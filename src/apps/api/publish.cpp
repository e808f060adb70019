#include "apps/api/failure.h"
#include "apps/settings/resolve.h"
#include "base/core/limits.h"
#include "client/courier.h"

using namespace framealign;
using namespace framealign::api;

struct fa_publisher {
  Courier inner;
  std::string problem;
};

namespace {

constexpr uint32_t kMostWrapBits = 64;
static_assert(Genlock{FA_GENLOCKED} == Genlock::genlocked && Genlock{FA_FREE_RUNNING} == Genlock::free_running);

Result<OpenCamera> camera_from(const fa_camera_options& options, uint32_t genlock, bool pts_is_a_clock) {
  if (genlock > FA_FREE_RUNNING) return failure("genlock must be FA_UNDECLARED, FA_GENLOCKED or FA_FREE_RUNNING");
  if (options.wrap_bits > kMostWrapBits) return failure("timestamps have at most {} bits", kMostWrapBits);
  OpenCamera camera{.name = text_of(options.name), .format = options.format, .offset = Duration(options.offset_ns)};
  if (options.rate_frames != 0) camera.rate = {options.rate_frames, std::max(options.rate_seconds, 1U)};
  if (options.ticks_per_second != 0) camera.ticks_per_second = options.ticks_per_second;
  if (options.wrap_bits != 0) camera.wrap_bits = static_cast<uint8_t>(options.wrap_bits);
  if (options.declared_delay_ns > 0) camera.declared_delay = Duration(options.declared_delay_ns);
  camera.genlock = static_cast<Genlock>(genlock);
  camera.pts_is_a_clock = pts_is_a_clock;
  return camera;
}

}  // namespace

int64_t fa_now() { return raw_now().count(); }

fa_publisher* fa_publish(const fa_publisher_options* options) {
  const fa_publisher_options given = options != nullptr ? *options : fa_publisher_options{};
  return guarded<fa_publisher*>(nullptr, [&] {
    return find_settings(text_of(given.settings))
        .and_then([&](Settings settings) {
          if (given.socket != nullptr) settings.agent.socket = given.socket;
          return Publisher::open({.agent = agent_socket(settings)});
        })
        .map([](std::unique_ptr<Publisher>&& inner) { return new fa_publisher{Courier(std::move(inner))}; });
  });
}

fa_result fa_open_camera(fa_publisher* publisher, const fa_camera_options* options, uint32_t* camera) {
  return fa_open_camera_as(publisher, options, FA_UNDECLARED, camera);
}

fa_result fa_open_camera_as(fa_publisher* publisher, const fa_camera_options* options, fa_genlock genlock,
                            uint32_t* camera) {
  return fa_open_camera_with(publisher, options, genlock, false, camera);
}

fa_result fa_open_camera_with(fa_publisher* publisher, const fa_camera_options* options, fa_genlock genlock,
                              bool pts_is_a_clock, uint32_t* camera) {
  return guarded(FA_ERROR, [&] {
    return camera_from(*options, genlock, pts_is_a_clock)
        .and_then([&](const OpenCamera& setup) { return publisher->inner->add_camera(setup); })
        .map([&](Publisher::Slot slot) {
          *camera = slot;
          return FA_YES;
        });
  });
}

fa_result fa_anchor(fa_publisher* publisher, uint32_t camera, uint64_t ticks, int64_t time_ns) {
  return guarded(FA_ERROR,
                 [&] { return publisher->inner->anchor(camera, ticks, MachineTime(Duration(time_ns))).map(yes); });
}

fa_result fa_send(fa_publisher* publisher, uint32_t camera, const void* data, size_t size, uint64_t pts, uint64_t dts,
                  bool key) {
  return guarded(FA_ERROR, [&] {
    // One byte too many is enough to be refused.
    const Bytes payload = Bytes::copy_of({static_cast<const std::byte*>(data), std::min(size, kMaxFrameBytes + 1)});
    return publisher->inner->send(camera, {pts, dts, key}, payload).map(yes_if);
  });
}

fa_result fa_restart_timeline(fa_publisher* publisher, uint32_t camera) {
  return guarded(FA_ERROR, [&] { return publisher->inner->restart_timeline(camera).map(yes); });
}

fa_result fa_close_camera(fa_publisher* publisher, uint32_t camera) {
  return guarded(FA_ERROR, [&] { return publisher->inner->close_camera(camera).map(yes); });
}

const char* fa_camera_problem(fa_publisher* publisher, uint32_t camera) {
  return guarded<const char*>(nullptr, [&] {
    publisher->inner->poll();
    return publisher->inner->state(camera).map([&](const CameraState& state) {
      const bool unexplained = state.condition != CameraCondition::aligned && state.reason.empty();
      publisher->problem = unexplained ? "waiting for the agent" : state.reason;
      return publisher->problem.c_str();
    });
  });
}

fa_result fa_finish(fa_publisher* publisher, int64_t timeout_ns) {
  return guarded(FA_ERROR, [&] { return yes_if(publisher->inner->finish(Duration(timeout_ns))); });
}

void fa_publisher_free(fa_publisher* publisher) { delete publisher; }
