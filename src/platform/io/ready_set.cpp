#include "platform/io/ready_set.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

namespace framealign::io {
namespace {

constexpr int kMostInATurn = 1024;

}  // namespace

bool ReadySet::open() {
  const int set = epoll_create1(EPOLL_CLOEXEC);
  if (set < 0) return false;
  if (asio::error_code error; set_.assign(set, error)) {
    close(set);
    return false;
  }
  wait();
  return true;
}

bool ReadySet::add(int socket, uint32_t id) {
  epoll_event wanted{EPOLLIN | EPOLLET, {.u32 = id}};
  return (set_.is_open() || open()) && epoll_ctl(set_.native_handle(), EPOLL_CTL_ADD, socket, &wanted) == 0;
}

void ReadySet::remove(int socket) { epoll_ctl(set_.native_handle(), EPOLL_CTL_DEL, socket, nullptr); }

void ReadySet::wait() {
  set_.async_wait(asio::posix::stream_descriptor::wait_read,
                  lifetime_.guard([this](asio::error_code /*take() finds out*/) { has_any_ = true; }));
}

void ReadySet::take(std::vector<uint32_t>& ids) {
  if (!std::exchange(has_any_, false)) return;
  std::array<epoll_event, kMostInATurn> events;  // NOLINT(*-member-init)
  const int count = epoll_wait(set_.native_handle(), events.data(), kMostInATurn, 0);
  for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(count, 0)))) {
    const uint32_t id = event.data.u32;  // which is not aligned
    ids.push_back(id);
  }
  wait();
}

}  // namespace framealign::io
