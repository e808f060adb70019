// The C++ interface: owning handles and exceptions over framealign.h, which describes each call.
#pragma once

#include <framealign/framealign.h>

#include <chrono>
#include <cstddef>
#include <exception>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace framealign::inline v0 {

struct Error : std::runtime_error {
  Error() : std::runtime_error(fa_error()) {}
};

namespace detail {

inline bool checked(fa_result result) { return result == FA_ERROR ? throw Error() : result == FA_YES; }

template <class T>
T* checked(T* pointer) {
  return pointer == nullptr ? throw Error() : pointer;
}

}  // namespace detail

// For a range-based for over a group's `frames`, `gaps`, `late` and so on.
template <class List>
auto each(const List& list) {
  return std::span(list.items, list.count);
}

inline std::span<const std::byte> payload(const fa_frame& frame) {
  return {static_cast<const std::byte*>(frame.data), frame.size};
}

class Subscriber {
 public:
  explicit Subscriber(const std::vector<std::string>& cameras, fa_subscriber_options options = {}) {
    std::vector<const char*> names;
    names.reserve(cameras.size());
    for (const std::string& camera : cameras) names.push_back(camera.c_str());
    options.cameras = names.data();
    options.camera_count = names.size();
    handle_.reset(detail::checked(fa_subscribe(&options)));
  }

  // Null after the timeout. The group lasts until the next one.
  const fa_group* next(std::chrono::nanoseconds timeout = std::chrono::nanoseconds::max()) {
    const fa_group* group = nullptr;
    return detail::checked(fa_next(handle_.get(), timeout.count(), &group)) ? group : nullptr;
  }
  const fa_group* last() {
    const fa_group* group = nullptr;
    return detail::checked(fa_last(handle_.get(), &group)) ? group : nullptr;
  }
  void interrupt() { fa_interrupt(handle_.get()); }
  void add_camera(const std::string& name) { detail::checked(fa_add_camera(handle_.get(), name.c_str())); }
  void drop_camera(const std::string& name) { detail::checked(fa_drop_camera(handle_.get(), name.c_str())); }
  void take_late_references() { detail::checked(fa_take_late_references(handle_.get())); }
  void set_priority(int priority) { detail::checked(fa_set_priority(handle_.get(), priority)); }
  void set_patience(std::chrono::nanoseconds time) { detail::checked(fa_set_patience(handle_.get(), time.count())); }
  void set_importance(const std::string& name, int importance) {
    detail::checked(fa_set_importance(handle_.get(), name.c_str(), importance));
  }
  std::vector<std::byte> cursor() {
    size_t size = 0;
    const auto* bytes = static_cast<const std::byte*>(detail::checked(fa_cursor(handle_.get(), &size)));
    return {bytes, bytes + size};
  }
  std::string problem() { return detail::checked(fa_subscriber_problem(handle_.get())); }

 private:
  // One that an exception ends says no goodbye.
  static void end(fa_subscriber* subscriber) {
    (std::uncaught_exceptions() > 0 ? fa_subscriber_abandon : fa_subscriber_free)(subscriber);
  }

  std::unique_ptr<fa_subscriber, void (*)(fa_subscriber*)> handle_{nullptr, end};
};

// It must not outlive its publisher.
class Camera {
 public:
  Camera(fa_publisher* publisher, uint32_t number) : publisher_(publisher), number_(number) {}

  void anchor(uint64_t ticks, int64_t time_ns = fa_now()) const {
    detail::checked(fa_anchor(publisher_, number_, ticks, time_ns));
  }
  bool send(std::span<const std::byte> frame, uint64_t pts, uint64_t dts, bool key) const {
    return detail::checked(fa_send(publisher_, number_, frame.data(), frame.size(), pts, dts, key));
  }
  void restart_timeline() const { detail::checked(fa_restart_timeline(publisher_, number_)); }
  void close() const { detail::checked(fa_close_camera(publisher_, number_)); }
  std::string problem() const { return detail::checked(fa_camera_problem(publisher_, number_)); }

 private:
  fa_publisher* publisher_;
  uint32_t number_;
};

class Publisher {
 public:
  explicit Publisher(const fa_publisher_options& options = {})
      : handle_(detail::checked(fa_publish(&options)), fa_publisher_free) {}

  Camera open_camera(const fa_camera_options& options, fa_genlock genlock = FA_UNDECLARED,
                     bool pts_is_a_clock = false) {
    uint32_t number = 0;
    detail::checked(fa_open_camera_with(handle_.get(), &options, genlock, pts_is_a_clock, &number));
    return {handle_.get(), number};
  }
  bool finish(std::chrono::nanoseconds timeout) { return detail::checked(fa_finish(handle_.get(), timeout.count())); }

 private:
  std::unique_ptr<fa_publisher, void (*)(fa_publisher*)> handle_;
};

}  // namespace framealign::inline v0
