#pragma once

#include <list>

#include "base/wire/catalog.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"
#include "media/replay/stance.h"

namespace framealign::media {

// A destination of a pair is cut to that camera at its first keyframe since `from`.
struct SharedRoute {
  static constexpr auto kLayout = wire::Layout::growable;
  std::string camera;
  std::string first_camera;  // that its author's options named
  ClusterTime from{};
  FRAMEALIGN_FIELDS(camera, first_camera, from)
};

// What the routers of a pair share: a route and a stance for each destination, as records of the catalog. Either may
// write them, and the highest version wins, so no order waits for the other router or for a vote.
class PairBook {
 public:
  static constexpr auto kKind = static_cast<RecordKind>(18);
  using Done = std::function<void(Result<>)>;

  // `on_news` may use the book.
  PairBook(Host& host, std::string pair, std::string router, std::function<void()> on_news);

  void maintain(const View& view);                     // call it a few times a second
  bool has_read_all() const { return has_read_all_; }  // once, from enough nodes to include one of any two
  Result<> check_ready() const;

  // Each is given once, unless the destination is read again.
  std::optional<SharedRoute> take_route(const std::string& destination);
  void take_stance(const std::string& destination, const std::function<bool(const Stance&)>& take);
  void read_again(const std::string& destination);
  std::optional<SharedRoute> route_of(const std::string& destination) const;
  uint32_t revision_of(const std::string& destination) const;  // it changes with each order but a route

  void tell(const std::string& destination, const SharedRoute& route);
  void tell(const std::string& destination, const Stance& stance);
  // Once some node has passed on all that this router has told of the destination.
  void when_told(const std::string& destination, Done done);

 private:
  class Witness : public NodeLink {
   public:
    Witness(PairBook& owner, const Address& address) : NodeLink(owner.host_, address, owner.hello_), owner_(owner) {}
    bool has_answered = false;

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
    PairBook& owner_;
  };
  enum class Part : uint8_t { route, stance };
  struct Wait {
    std::vector<RecordVersion> records;
    MachineTime deadline;
    Done done;
  };

  RecordKey key_of(const std::string& destination, Part part) const;
  void publish(const CatalogRecord& record);
  void hear(const CatalogNews& news);
  void end_waits();

  Host& host_;
  std::string pair_;
  Hello hello_;
  std::function<void()> on_news_;
  Catalog known_;
  std::map<RecordKey, uint64_t> passed_on_;  // by some node
  std::map<RecordKey, uint64_t> taken_;      // by this router, or written by it
  std::list<Wait> waits_;
  bool has_read_all_ = false;
  MemberLinks<Witness> witnesses_;
};

}  // namespace framealign::media
