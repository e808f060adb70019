#pragma once

#include <map>
#include <memory>
#include <optional>

#include "apps/multiview/viewer.h"
#include "apps/web/page_files.h"

namespace framealign {
const PageFiles& multiview_page();
}

namespace framealign::multiview {

// What the multiview serves over HTTP. Any thread may call it. The page's files are for anybody, and hold nothing of
// the show. The rest needs a key's password.
class Site {
 public:
  struct Rules {
    std::optional<Authority> authority;
    bool open_to_own_user = false;
    std::vector<std::string> cameras{"*"};
  };

  using Api = std::function<WebResponse(const WebRequest&, const Identity&, const control::Show&)>;

  Site(Shelf& shelf, Rules rules, Api api = {}) : shelf_(shelf), api_(std::move(api)), rules_(std::move(rules)) {}
  WebResponse answer(const WebRequest& request);

 private:
  using Seat = std::pair<KeyId, std::string>;  // a key, and a session that its page named

  std::optional<Grant> grant_of(const WebRequest& request) const;
  WebResponse answer_api(const WebRequest& request);
  WebResponse open(const Grant& grant, const Plan& plan);
  void stream(Viewer& viewer, const KeyId& key, WebStream& to);

  Shelf& shelf_;
  const Api api_;
  const Rules rules_;
  std::map<Seat, std::weak_ptr<Viewer>> viewers_;  // under the shelf's mutex
};

}  // namespace framealign::multiview
