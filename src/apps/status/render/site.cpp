#include "apps/status/render/site.h"

#include <algorithm>
#include <span>
#include <utility>

#include "apps/web/loopback.h"
#include "apps/web/password.h"

namespace framealign {
namespace {

constexpr Duration kStuckAfter = 5s;

WebResponse verdict(bool good, const char* otherwise) {
  return good ? WebResponse{200, "ok\n"} : WebResponse{503, otherwise};
}

}  // namespace

void Site::show(Overview overview) {
  auto fresh = std::make_shared<const Overview>(std::move(overview));
  const std::scoped_lock held(mutex_);
  overview_.swap(fresh);
}

void Site::note_alive(const EventCounts& events) {
  last_alive_ = std::chrono::steady_clock::now();
  if (const std::unique_lock held(mutex_, std::try_to_lock); held) events_ = events;
}

WebResponse Site::answer(const WebRequest& request) {
  const std::string& path = request.path;
  if (!request.only_reads()) return dismiss(request);
  if (path == "/healthz") return verdict(alive(), "the node's loop is stuck\n");
  if (path == "/readyz")
    return verdict(alive() && ready(), "the node is starting, catching up or draining, or has lost its ring\n");
  if (auto refusal = refusal_of(request)) return std::move(*refusal);

  if (auto file = page_file_at(status_page(), path)) return std::move(*file);
  if (path != "/status.json" && path != "/metrics") return {404, "there is no such page\n"};
  const std::shared_ptr<const Overview> shown = overview();
  if (!shown) return {503, "the node has only just started\n"};
  if (path == "/metrics") return {200, render_metrics(*shown, events()), "text/plain; version=0.0.4; charset=utf-8"};
  return {200, render_json(*shown), "application/json"};
}

WebResponse Site::dismiss(const WebRequest& request) {
  if (!request.path.starts_with("/dismiss/")) return {405, "only a dismissal can be posted\n"};
  if (!request.from_own_page) return {403, "a dismissal needs the header Framealign-Page\n"};
  if (auto refusal = refusal_of(request)) return std::move(*refusal);
  const std::scoped_lock held(mutex_);
  for (const Problem& problem : overview_ ? overview_->problems : std::span<const Problem>()) {
    if (problem.dismiss.empty() || request.path != "/" + dismissal_path(problem)) continue;
    dismissals_.insert(problem.dismiss.begin(), problem.dismiss.end());
    return {200, "dismissed\n"};
  }
  return {404, "That problem has changed, or is over.\n"};
}

std::vector<std::string> Site::take_dismissals() {
  const std::scoped_lock held(mutex_);
  const std::set<std::string> names = std::exchange(dismissals_, {});
  return {names.begin(), names.end()};
}

std::optional<WebResponse> Site::refusal_of(const WebRequest& request) const {
  if (request.could_be_overheard) return redirection_to_https(request);  // before any password is asked for
  if ((!lock_ || lock_->open_to_own_user) && is_from_own_desk(request)) return std::nullopt;
  if (!lock_)
    return WebResponse{403, "Open this page as localhost or 127.0.0.1, and as the user that runs the node.\n"};
  const Action action = request.only_reads() ? Action::view_status : Action::administer;
  const std::optional<Grant> grant = grant_behind(request.password, lock_->authority);
  if (grant && grant->identity.may(action) && !lock_->is_revoked(grant->id())) return std::nullopt;
  // At a 401 the browser would forget the password that it has, and hold the page's request for a prompt.
  if (!request.only_reads()) {
    return WebResponse{grant && !lock_->is_revoked(grant->id()) ? 403 : 401,
                       "That takes an admin's password, or `framealign dismiss`.\n"};
  }
  return WebResponse{request.from_own_page ? 403 : 401,
                     "Give any user name, and the password that `framealign status --password` prints.\n"};
}

std::shared_ptr<const Overview> Site::overview() const {
  const std::scoped_lock held(mutex_);
  return overview_;
}

EventCounts Site::events() const {
  const std::scoped_lock held(mutex_);
  return events_;
}

bool Site::alive() const { return std::chrono::steady_clock::now() - last_alive_.load() < kStuckAfter; }

bool Site::ready() const {
  const std::shared_ptr<const Overview> shown = overview();
  return shown && std::ranges::any_of(shown->nodes, [this](const NodeStatus& node) {
           return node.name == node_name_ && node.address == node_address_.value_or(node.address) &&
                  node.state == NodeState::up;
         });
}

}  // namespace framealign
