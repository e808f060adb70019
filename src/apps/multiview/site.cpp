#include "apps/multiview/site.h"

#include <algorithm>
#include <thread>

#include "apps/multiview/timing.h"
#include "apps/web/loopback.h"
#include "apps/web/password.h"
#include "apps/web/web_stream.h"
#include "platform/io/real_host.h"

namespace framealign::multiview {

// Refusals are 403, since at a 401 the browser would put a prompt of its own over the page's.
WebResponse Site::answer(const WebRequest& request) {
  if (request.could_be_overheard) return redirection_to_https(request);
  if (auto file = request.only_reads() ? page_file_at(multiview_page(), request.path) : std::nullopt)
    return std::move(*file);
  if (api_ && request.path.starts_with(control::kApiRoot)) return answer_api(request);
  if (request.path != (request.only_reads() ? "/stream" : "/plan")) return {404, "there is no such page\n"};

  const std::optional<Grant> grant = grant_of(request);
  if (!grant && !rules_.authority)
    return {403, "Open this page as localhost, and as the user that runs the multiview.\n"};
  if (!grant || !grant->identity.may(Action::watch))
    return {403, request.password.empty() ? "" : "That is not the password of an output key.\n"};
  const Result<Plan> plan = Plan::parse(request.page_says);
  if (!plan) return {400, plan.error() + "\n"};

  const std::scoped_lock held(shelf_.mutex);
  if (shelf_.revoked.contains(grant->id())) return {403, "This key is revoked.\n"};
  std::erase_if(viewers_, [](const auto& entry) { return entry.second.expired(); });
  if (request.only_reads()) return open(*grant, *plan);
  const auto found = viewers_.find({grant->id(), plan->session});
  const std::shared_ptr<Viewer> viewer = found != viewers_.end() ? found->second.lock() : nullptr;
  if (!viewer) return {404, "that session is over\n"};
  viewer->follow(*plan);
  return {200, "ok\n"};
}

std::optional<Grant> Site::grant_of(const WebRequest& request) const {
  if (request.password.empty() && rules_.open_to_own_user && is_from_own_desk(request)) return Grant{};
  return rules_.authority ? grant_behind(request.password, *rules_.authority) : std::nullopt;
}

WebResponse Site::answer_api(const WebRequest& request) {
  using control::api_error;
  // A browser would lend it the desk's own trust, or a password that it remembers.
  if (request.from_another_site && !request.from_own_page)
    return api_error(403, "another site's page may not use this API");
  const std::optional<Grant> grant = grant_of(request);
  if (!grant) {
    return api_error(request.from_own_page ? 403 : 401,
                     "give what `framealign multiview --password` prints for your key, as a Bearer token");
  }
  std::unique_lock held(shelf_.mutex);
  if (shelf_.revoked.contains(grant->id())) return api_error(403, "this key is revoked");
  const control::Show show{shelf_.directory, shelf_.view, shelf_.live_edge, rules_.cameras};
  held.unlock();
  if (!show.directory || !show.view || show.live == ClusterTime{})
    return api_error(503, "the cluster has not answered yet");
  return api_(request, grant->identity, show);
}

WebResponse Site::open(const Grant& grant, const Plan& plan) {
  const KeyId key = grant.id();
  const auto with_this_key = std::ranges::count(viewers_, key, [](const auto& entry) { return entry.first.first; });
  if (viewers_.size() >= kMaxViewers || std::cmp_greater_equal(with_this_key, kMaxViewersPerKey))
    return {503, fmt::format("This multiview is full: it takes {} pages, and {} for a key.\n", kMaxViewers,
                             kMaxViewersPerKey)};
  auto viewer = std::make_shared<Viewer>(grant.identity, rules_.cameras);
  if (!viewers_.try_emplace({key, plan.session}, viewer).second) return {409, "that session is open already\n"};
  viewer->follow(plan);
  return {.type = "application/octet-stream",
          .endless_body = [this, viewer, key](WebStream& to) { stream(*viewer, key, to); }};
}

void Site::stream(Viewer& viewer, const KeyId& key, WebStream& to) {
  std::string bytes;
  while (true) {
    std::unique_lock held(shelf_.mutex);
    if (shelf_.revoked.contains(key)) return;
    Batch batch = viewer.next_batch(shelf_, raw_now());
    held.unlock();
    bytes.clear();
    for (const auto& [feed, record] : std::exchange(batch.records, {})) record.append_to(bytes, feed);
    if (!to.write(bytes)) return;
    if (!batch.more_waiting) std::this_thread::sleep_for(kSendInterval);
  }
}

}  // namespace framealign::multiview
