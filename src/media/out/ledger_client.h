#pragma once

#include <memory>

#include "media/out/command_loop.h"
#include "media/out/gap_index.h"
#include "media/out/selection.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign::media {

// That of the loss with which it begins. A hole that has none is the camera's own.
GapReason reason_for(const Freeze& hole, std::span<const Lack> lacks, const Calendar& calendar);

// A ledger reader for a command that blocks, until SIGINT or SIGTERM.
class LedgerClient {
 public:
  static Result<std::unique_ptr<LedgerClient>> open(const Selection& selection, bool is_replay);
  static Result<std::unique_ptr<LedgerClient>> open(std::unique_ptr<CommandLoop> loop, const Selection& selection,
                                                    bool is_replay);

  Host& host() { return loop_->host(); }
  LedgerReader& reader() { return *reader_; }
  const Listing& listing() const { return reader_->listing(); }
  Calendar calendar() const { return {reader_->view(), &listing().eras}; }
  std::optional<ClusterTime> now() const;  // empty until it has the cluster's time and its view

  // A signal ends it too. It logs what keeps frames from coming, and returns whether `done()` held.
  bool wait(const std::function<bool()>& done, Duration longest);
  Result<> list(LedgerQuery query);  // and wait for the answer
  bool may_watch(const std::string& camera) const { return !key_ || key_->may(Action::watch_the_past, camera); }
  bool stopping() const { return loop_->signals_caught() > 0; }
  bool stopping_at_once() const { return loop_->signals_caught() > 1; }

  struct Progress {
    ClusterTime written_through;
    uint64_t frames = 0;
    const GapIndex* gaps = nullptr;
    std::vector<Lack> lacks;
    bool says_goodbye = false;  // one that ends without this is missed by status
  };
  void note_holes_grew_at(WallTime time);  // in an earlier run
  void warn_of_uncovered_sound(const std::vector<std::string>& cameras);
  void report(const std::vector<std::string>& cameras, const Progress& progress);

 private:
  std::unique_ptr<CommandLoop> loop_;
  std::unique_ptr<LedgerReader> reader_;
  std::string logged_problem_;
  OutputReport identity_;
  std::optional<Identity> key_;
  std::optional<Identity> sound_key_;  // if it takes sound
  MachineTime began_;
  uint64_t newly_missing_ = 0;
  std::optional<MachineTime> last_hole_at_;
};

}  // namespace framealign::media
