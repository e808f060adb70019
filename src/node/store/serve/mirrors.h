#pragma once

#include <string>

#include "cluster/links/member_links.h"
#include "node/store/serve/passing_link.h"
#include "node/store/store.h"

namespace framealign {

// Passes the live frames of a camera that has too many readers for its two holders on to further stores, which keep
// them only in memory. Both holders do so, so the mirrors outlast either.
class Mirrors {
 public:
  // `view` is kept current by the caller.
  Mirrors(Host& host, Store& store, const View& view, std::string name);
  Mirrors(const Mirrors&) = delete;
  Mirrors& operator=(const Mirrors&) = delete;
  ~Mirrors();

 private:
  class MirrorLink : public PassingLink {
   public:
    using PassingLink::PassingLink;
    void pass_on(StoredCamera& camera, const Entry& entry);
  };

  void review();
  void route(StoredCamera& camera);

  Host& host_;
  Store& store_;
  const View& view_;
  Hello hello_;
  MemberLinks<MirrorLink> links_;
  Ticker reviews_;
};

}  // namespace framealign
