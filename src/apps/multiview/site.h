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
// the show. The rest needs an output key's password.
class Site {
 public:
  struct Rules {
    std::optional<Authority> authority;
    bool open_to_own_user = false;
    std::vector<std::string> cameras{"*"};
  };

  Site(Shelf& shelf, Rules rules) : shelf_(shelf), rules_(std::move(rules)) {}
  WebResponse answer(const WebRequest& request);

 private:
  using Seat = std::pair<KeyId, std::string>;  // a key, and a session that its page named

  std::optional<Grant> grant_of(const WebRequest& request) const;
  WebResponse open(const Grant& grant, const Plan& plan);
  void stream(Viewer& viewer, const KeyId& key, WebStream& to);

  Shelf& shelf_;
  const Rules rules_;
  std::map<Seat, std::weak_ptr<Viewer>> viewers_;  // under the shelf's mutex
};

}  // namespace framealign::multiview
