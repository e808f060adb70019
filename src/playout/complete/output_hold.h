#pragma once

#include "cluster/links/hold_keeper.h"
#include "playout/output/output.h"

namespace framealign {

// A complete output's hold, and how it ends. See journal/a-complete-outputs-hold.md.
class OutputHold {
 public:
  // `is_inherited`: it comes from a cursor, so the nodes may have it already.
  OutputHold(Host& host, HoldId id, const OutputOptions& options, bool is_inherited);

  HoldId id() const { return keeper_.id(); }
  void maintain(const View& view);
  void follow(Hold lacked, bool is_replay);  // its cameras and its progress
  void set_resumes(Resumes resumes);
  void note_group_given();

  // The process ends on purpose, so the hold stays only if a cursor may take it up.
  void put_down(bool cursor_is_current);
  void release();
  bool has_unstored_word() const;
  const std::string& problem() const { return problem_; }

  // Whether a node may overwrite what the output lacks within that time.
  bool may_break_within(Duration span) const;

 private:
  bool may_resume() const;
  void publish();
  Hold word(bool keeps_trail) const;
  void answer_rival();

  Host& host_;
  HoldKeeper keeper_;
  Resumes resumes_;
  std::optional<Hold> lacked_;
  bool is_replay_ = false;
  bool is_known_to_nodes_;
  bool has_ended_ = false;
  bool is_released_ = false;
  size_t groups_while_deposed_ = 0;
  std::string problem_;
};

}  // namespace framealign
