#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "apps/status/render/render.h"
#include "apps/web/page_files.h"
#include "platform/access/keys.h"

namespace framealign {

// Who must show a password, and how it is checked.
struct SiteLock {
  Authority authority;
  std::function<bool(const KeyId&)> is_revoked;
  bool open_to_own_user = false;  // on loopback
};

// What a node serves over HTTP. Any thread may call it.
class Site {
 public:
  // With no lock, it answers only its own user's requests that were addressed to loopback.
  Site(std::string node_name, std::optional<SiteLock> lock, std::optional<Address> node_address = {})
      : node_name_(std::move(node_name)), node_address_(std::move(node_address)), lock_(std::move(lock)) {}

  void show(Overview overview);
  void note_alive(const EventCounts& events);  // from the node's loop, every second. It never waits.
  WebResponse answer(const WebRequest& request);
  std::vector<std::string> take_dismissals();  // the names that the page has dismissed since the last call

 private:
  std::shared_ptr<const Overview> overview() const;
  EventCounts events() const;
  WebResponse dismiss(const WebRequest& request);
  bool alive() const;
  bool ready() const;
  std::optional<WebResponse> refusal_of(const WebRequest& request) const;

  const std::string node_name_;
  const std::optional<Address> node_address_;  // since another node may have its name
  const std::optional<SiteLock> lock_;
  std::atomic<std::chrono::steady_clock::time_point> last_alive_{std::chrono::steady_clock::now()};
  mutable std::mutex mutex_;
  std::shared_ptr<const Overview> overview_;
  EventCounts events_;
  std::set<std::string> dismissals_;
};

const PageFiles& status_page();

}  // namespace framealign
