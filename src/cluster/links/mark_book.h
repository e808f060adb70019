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

  void maintain(const View& view);                          // call it a few times a second
  void stand_in_for_members(std::map<MarkId, Mark> marks);  // as an archive does, in place of maintain()

  bool has_read_all() const { return has_read_all_; }  // that was stored before it began
  bool can_store() const;                              // enough members answer
  const std::map<MarkId, Mark>& marks() const { return marks_; }
  const std::map<MarkId, Playlist>& playlists() const { return playlists_; }

  MarkId new_id() { return host_.random() | 1; }
  // Change a record that exists only within a MarkEdit.
  template <class T>
  RecordVersion put(MarkId id, T body) {
    body.earlier_versions = versions_behind({T::kKind, id});
    return publish(make_record({T::kKind, id}, 0, body));
  }
  RecordVersion remove(RecordKey key) { return publish({key}); }
  bool is_stored(RecordVersion record) const;  // on the disks of two members, or of the only one

 private:
  friend class MarkEdit;

  class Keeper final : public NodeLink {
   public:
    Keeper(MarkBook& book, const Address& address) : NodeLink(book.host_, address, book.hello_), book_(book) {}
    void send_what_it_lacks();
    void ask(std::vector<RecordVersion> known_here);

    bool has_answered = false;            // on this connection
    uint64_t answered = 0;                // the last question
    std::map<RecordKey, uint64_t> known;  // versions that it has told of, or has been sent
    std::map<RecordKey, uint64_t> kept;

   private:
    void on_up() override { ask({}); }
    void on_down() override;
    Result<> handle(Message& message) override;
    MarkBook& book_;
  };

  RecordVersion publish(CatalogRecord record, uint64_t above = 0);
  bool has(RecordKey key) const;
  void put_again(RecordKey key);
  std::vector<uint64_t> versions_behind(RecordKey key) const;  // its own, after the last few that it was made from
  bool is_stored_by_a_majority(RecordVersion record) const;
  uint64_t ask_members();  // for all that they have
  bool has_a_majority_answered(uint64_t question) const;
  void follow_catalog();
  size_t copies_needed() const;

  Host& host_;
  Hello hello_;
  Catalog catalog_;
  uint64_t followed_revision_ = 0;
  std::map<MarkId, Mark> marks_;
  std::map<MarkId, Playlist> playlists_;
  bool has_read_all_ = false;
  std::map<RecordKey, uint64_t> published_;  // by this book
  uint64_t question_ = 1;
  std::set<RecordKey> turns_in_use_;
  std::optional<uint64_t> version_to_give_;  // the next record that is published
  MemberLinks<Keeper> keepers_;
};

}  // namespace framealign
