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
  if (auto file = request.is_post ? std::nullopt : page_file_at(multiview_page(), request.path))
    return std::move(*file);
  if (request.path != (request.is_post ? "/plan" : "/stream")) return {404, "there is no such page\n"};

  const std::optional<Grant> grant = grant_of(request);
  if (!grant && !rules_.authority)
    return {403, "Open this page as localhost, and as the user that runs the multiview.\n"};
  if (!grant) return {403, request.password.empty() ? "" : "That is not the password of an output key.\n"};
  const Result<Plan> plan = Plan::parse(request.page_says);
  if (!plan) return {400, plan.error() + "\n"};

  const std::scoped_lock held(shelf_.mutex);
  if (shelf_.revoked.contains(grant->id())) return {403, "This key is revoked.\n"};
  std::erase_if(viewers_, [](const auto& entry) { return entry.second.expired(); });
  if (!request.is_post) return open(*grant, *plan);
  const auto found = viewers_.find({grant->id(), plan->session});
  const std::shared_ptr<Viewer> viewer = found != viewers_.end() ? found->second.lock() : nullptr;
  if (!viewer) return {404, "that session is over\n"};
  viewer->follow(*plan);
  return {200, "ok\n"};
}

std::optional<Grant> Site::grant_of(const WebRequest& request) const {
  if (request.password.empty() && rules_.open_to_own_user && is_from_own_desk(request)) return Grant{};
  const std::optional<Grant> grant =
      rules_.authority ? grant_behind(request.password, *rules_.authority) : std::nullopt;
  return grant && grant->identity.may(Action::watch) ? grant : std::nullopt;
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
