#include "cluster/links/mark_edit.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr uint64_t kTurns = 64;         // which all records share, so that none need be tidied away
constexpr Duration kTurnTakes = 500ms;  // usually. It decides only how soon an overtaken edit tries again.

// No playlist has an even id, and a record with no body is in no list.
RecordKey turn_of(RecordKey key) { return {Playlist::kKind, key.author / 2 % kTurns * 2}; }

}  // namespace

bool MarkEdit::is_overtaken() const {
  return turn_ && std::max(book_.catalog_.version_of(turn_->key), book_.catalog_.version_of(key_)) > turn_->version;
}

bool MarkEdit::has_taken_effect() const {
  const std::vector<uint64_t> versions = book_.versions_behind(key_);
  return std::ranges::find_first_of(versions, written_) != versions.end() || (removes_ && !book_.has(key_));
}

// What an earlier turn wrote may be on too few nodes, so it is written again.
void MarkEdit::write() {
  book_.version_to_give_ = turn_->version;
  if (has_taken_effect()) {
    book_.put_again(key_);
  } else if (change_(book_)) {
    removes_ = !book_.has(key_);
  } else {
    book_.version_to_give_.reset();
    return leave_turn(Stage::refused);
  }
  invariant(book_.catalog_.version_of(key_) == turn_->version);
  written_.push_back(turn_->version);
  stage_ = Stage::storing;
}

void MarkEdit::leave_turn(Stage next) {
  if (turn_) book_.turns_in_use_.erase(std::exchange(turn_, std::nullopt)->key);
  stage_ = next;
}

MarkEdit::Stage MarkEdit::advance() {
  Host& host = book_.host_;
  if (is_overtaken()) {
    waits_until_ = host.now() + kTurnTakes + Duration(host.random() % (2 * kTurnTakes.count()));
    leave_turn(Stage::waiting);
  }
  const auto read_once_stored = [this](RecordKey key, Stage next) {
    if (!book_.is_stored_by_a_majority({key, turn_->version})) return;
    question_ = book_.ask_members();
    stage_ = next;
  };
  switch (stage_) {
    case Stage::waiting:
      if (host.now() < waits_until_ || !book_.turns_in_use_.insert(turn_of(key_)).second) break;
      turn_ = book_.publish({turn_of(key_)}, book_.catalog_.version_of(key_));
      stage_ = Stage::taking_turn;
      break;
    case Stage::taking_turn:
      read_once_stored(turn_->key, Stage::reading_record);
      break;
    case Stage::reading_record:
      if (book_.has_a_majority_answered(question_)) write();
      break;
    case Stage::storing:
      read_once_stored(key_, Stage::reading_turn);
      break;
    case Stage::reading_turn:
      if (book_.has_a_majority_answered(question_)) leave_turn(Stage::done);
      break;
    case Stage::done:
    case Stage::refused:
      break;
  }
  return stage_;
}

}  // namespace framealign
