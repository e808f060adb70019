#pragma once

#include <string>

#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"
#include "node/catalog/node_catalog.h"

namespace framealign {

// Follows each other member's catalog. They pass on at once what authors tell them. For the rest, such as the word of
// an author that only a third node heard, it compares notes with one of them each second.
class CatalogPeers {
 public:
  CatalogPeers(Host& host, NodeCatalog& catalog, const View& view, Hello self);

  void maintain();  // a few times a second
  // The other members have told it what they know. Until then, a lost disk may have cost it a hold.
  bool has_caught_up() const { return has_caught_up_; }

 private:
  class Peer : public NodeLink {
   public:
    Peer(Host& host, const Address& address, const Hello& hello, NodeCatalog& catalog)
        : NodeLink(host, address, hello), catalog_(catalog) {}
    void ask();  // unless it has yet to answer
    bool has_answered() const { return has_answered_; }

   private:
    void on_up() override;
    Result<> handle(Message& message) override;

    NodeCatalog& catalog_;
    bool is_asked_ = false;
    bool has_answered_ = false;
  };

  Host& host_;
  const View& view_;
  Hello hello_;
  MemberLinks<Peer> peers_;
  size_t turn_ = 0;
  bool has_caught_up_ = false;
  MachineTime next_turn_;
};

}  // namespace framealign
