#pragma once

#include "base/wire/catalog.h"
#include "base/wire/marks.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign {

// A gateway's copy of the show's marks and playlists. It follows every member, and gives each what that one lacks, so
// they also outlast the loss of every node's disk. It needs a node's key.
class MarkBook {
 public:
  MarkBook(Host& host, std::string name);

  void maintain(const View& view);  // call it a few times a second

  bool has_read_all() const { return has_read_all_; }  // that was stored before it began
  bool can_store() const;                              // enough members answer
  const std::map<MarkId, Mark>& marks() const { return marks_; }
  const std::map<MarkId, Playlist>& playlists() const { return playlists_; }

  MarkId new_id() { return host_.random() | 1; }
  template <class T>
  RecordVersion put(MarkId id, const T& body) {
    return publish(make_record({T::kKind, id}, 0, body));
  }
  RecordVersion remove(RecordKey key) { return publish({key}); }
  bool is_stored(RecordVersion record) const;  // on the disks of two members, or of the only one

 private:
  class Keeper final : public NodeLink {
   public:
    Keeper(MarkBook& book, const Address& address) : NodeLink(book.host_, address, book.hello_), book_(book) {}
    void send_what_it_lacks();

    bool has_answered = false;            // on this connection
    std::map<RecordKey, uint64_t> known;  // versions that it has told of, or has been sent
    std::map<RecordKey, uint64_t> kept;

   private:
    void on_up() override { send(FollowCatalog{.kinds = {Mark::kKind, Playlist::kKind}}); }
    void on_down() override;
    Result<> handle(Message& message) override;
    MarkBook& book_;
  };

  RecordVersion publish(CatalogRecord record);
  void follow_catalog();
  size_t copies_needed() const;

  Host& host_;
  Hello hello_;
  Catalog catalog_;
  uint64_t followed_revision_ = 0;
  std::map<MarkId, Mark> marks_;
  std::map<MarkId, Playlist> playlists_;
  bool has_read_all_ = false;
  MemberLinks<Keeper> keepers_;
};

}  // namespace framealign
