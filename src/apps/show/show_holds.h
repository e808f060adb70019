#pragma once

#include <map>
#include <set>

#include "apps/show/last_words.h"
#include "apps/show/wishes.h"
#include "base/wire/debts.h"
#include "cluster/links/hold_keeper.h"
#include "cluster/links/hold_reader.h"

namespace framealign::show {

// What a gateway knows of a recording's process.
enum class RecorderState : uint8_t {
  absent,     // it has none, and will start none to finish it
  stopped,    // it has none just now
  ailing,     // it has yet to begin, or has failed lately
  recording,  // soundly
  finishing,  // it has been told that the show has moved on
};

// Keeps a gateway's holds in step with its show file, while their recorders cannot speak for them. A debt is some
// cameras, one folder and one span, and an edit only begins and ends debts:
//
//  1. A recording is owed its cameras from the moment at which the file asked for them. If its recorder has yet to
//     start, it is also owed what any former recording's files lack of them.
//  2. A former recording is owed nothing after it left the show, and nothing that another's hold is seen to owe.
//
// So each frame is in some folder, or some hold owes it. The holds and the wishes that await them are the only
// record, and each look at them takes one step, so a gateway may die at any moment.
class ShowHolds {
 public:
  ShowHolds(Host& host, std::string machine) : host_(host), machine_(std::move(machine)) {}

  // Before the first `follow`: every machine's tasks in the last gateway's file, and each recording that it left.
  void recall(const std::vector<Task>& show);
  void succeed(const Task& recording, bool was_failing);
  void restore(RecordingsWishes saved);  // after those

  void follow(const std::vector<Task>& own, const std::vector<Task>& show);
  void note(HoldId recording, RecorderState state);
  void maintain(const View& view);  // call it a few times a second

  std::vector<RecordingsWishes> wishes() const;  // for the next gateway
  void note_wishes_last(bool they_do) { do_wishes_last_ = they_do; }
  bool has_told_the_nodes() const;  // of all that the file asks for

  std::vector<LastWord> take_last_words() { return std::exchange(last_words_, {}); }  // of those that are over

  bool may_start(HoldId recording) const;  // not before its hold says what it is owed
  // Another machine's recording is to take on some of its cameras, and that one's hold has yet to say so.
  bool must_go_on(HoldId former) const { return recordings_.contains(former) && recordings_.at(former).must_go_on; }
  // What a former recording lacks. It is untold from each run of its recorder until the nodes have been asked again.
  Arrears arrears_of(HoldId former) const;

 private:
  enum class Kind : uint8_t {
    own,
    elsewhere,  // another gateway's, which has left the show
    homeless,   // a hold with no folder, which was kept for `task`
  };
  struct Recording {
    Task task;
    Kind kind = Kind::own;
    std::vector<Wish> wishes;
    Duration rewind{};
    MachineTime since{};  // it came into the show, or left it
    bool is_wanted = false;
    bool is_left_over = false;   // by the last gateway
    bool may_be_sealed = false;  // it was sound when that stopped, and the file was changed after that
    bool is_passed_on = false;   // its hold has been looked at since it came or left, and others have their shares
    bool is_refused = false;
    bool must_go_on = false;
    RecorderState recorder = RecorderState::absent;
    MachineTime recorder_changed_at{};
    Arrears arrears = Arrears::untold;
  };
  struct Amendment {
    std::unique_ptr<HoldKeeper> keeper;
    std::optional<Hold> word;  // until it is spoken
    uint64_t of_version = 0;
  };

  void want(const Task& task);
  void leave(Recording& recording) const;
  void look_after(HoldId id, const Task& task, Kind kind);
  void begin_look();
  void take_a_step(const View& view);
  void speak(const View& view);
  void note_amended(HoldId id, const HoldKeeper& keeper);
  void amend(HoldId id, const std::string& name, Hold word);

  void begin_debts(HoldId id, Recording& recording);
  bool awaits_its_gateway(const Task& task) const;
  bool has_yet_to_take_on(const Task& task, const Task& former) const;
  void send_elsewhere();
  void note_last_word(HoldId id, ClusterTime now);
  bool end_debts(HoldId id, Recording& former, const View& view);
  Debts wishes_of(const Recording& recording, const Hold& word) const;
  Debts lacked_by(HoldId id, const Recording& former) const;
  Debts offered_to(const Task& task, bool is_news) const;
  Hold with_what_others_wrote(Hold word) const;
  Debts owed_to_others(const Recording& former, bool with_sound) const;
  Hold trimmed(HoldId id, const Recording& former) const;
  Hold word_of(HoldId id) const;

  Host& host_;
  std::string machine_;
  std::vector<Task> show_;  // every machine's recordings
  std::set<std::string> shows_cameras_;
  std::map<HoldId, Recording> recordings_;
  MachineTime edited_at_{};
  bool do_wishes_last_ = false;
  std::map<MachineTime, ClusterTime> times_;  // of edits, each dated once so that debts meet exactly
  std::optional<HoldReader> reader_;
  std::optional<MachineTime> looking_since_;
  MachineTime next_look_{};
  std::map<HoldId, Amendment> amendments_;
  MachineTime amending_since_{};
  std::vector<LastWord> last_words_;
};

}  // namespace framealign::show
