#pragma once

#include <functional>

#include "cluster/links/mark_book.h"

namespace framealign {

// One change to a mark or playlist that exists, made so that no other gateway's change replaces it unseen.
//
// This is Paxos, with the catalog's records as its registers. The edit stores a turn, and then reads the record. It
// stores its change under that turn's version, and then reads the turn. So of two edits, either the later has read the
// earlier, or the earlier sees that it was overtaken, and takes another turn.
class MarkEdit {
 public:
  enum class Stage : uint8_t { waiting, taking_turn, reading_record, storing, reading_turn, done, refused };
  // It puts or removes the record, or else gives false. It is called again if another's change has replaced its own.
  using Change = std::function<bool(MarkBook&)>;

  MarkEdit(MarkBook& book, RecordKey key, Change change) : book_(book), key_(key), change_(std::move(change)) {}

  Stage advance();  // call it often, until it is done or refused, or you give up
  void give_up() { leave_turn(Stage::refused); }
  bool may_have_taken_effect() const { return !written_.empty(); }

 private:
  bool is_overtaken() const;
  bool has_taken_effect() const;
  void write();
  void leave_turn(Stage next);

  MarkBook& book_;
  RecordKey key_;
  Change change_;
  Stage stage_ = Stage::waiting;
  MachineTime waits_until_{};
  std::optional<RecordVersion> turn_;
  uint64_t question_ = 0;
  std::vector<uint64_t> written_;  // versions
  bool removes_ = false;
};

}  // namespace framealign
