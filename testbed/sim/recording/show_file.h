#pragma once

#include <map>
#include <set>

#include "apps/show/plan.h"
#include "testbed/check/spans.h"
#include "testbed/scenario/plan.h"

namespace framealign::sim {

// A scenario's show file, as its edits change it, and what it has asked to be recorded. A camera is owed from when a
// gateway has surely taken it on until an edit takes it out. No other edit makes a break in that.
class ShowFile {
 public:
  struct Output {
    std::string name;
    uint32_t machine = 0;
    std::string to;
    std::set<std::string> cameras;  // without their sound
    bool by_pattern = false;
    bool no_audio = false;
    bool off = false;
    Duration rewind{};
    std::map<uint32_t, TrueTime> owed_since;  // by the plan's camera
  };

  explicit ShowFile(const Plan& plan);

  const std::vector<Output>& outputs() const { return outputs_; }
  const Output& output_of(const EditBlock& edit) const { return outputs_[edit.output % outputs_.size()]; }
  void edit(const EditBlock& edit, TrueTime now);
  show::Plan plan() const;
  std::string text() const;

  void note_taken_on(uint32_t machine, TrueTime since);  // all that the file gives it
  void end_all(TrueTime end);
  bool has_dropped_any() const { return has_dropped_any_; }  // so some frames may belong in an old folder alone
  std::vector<checking::Spans> owed() const;                 // by the plan's camera

 private:
  bool wants(const Output& output, uint32_t camera) const;
  void change(size_t place, const EditBlock& edit);
  std::string fresh_name(std::string_view stem) { return fmt::format("{}-{}", stem, ++names_); }

  const Plan& plan_;
  std::set<std::string> pictures_;
  std::vector<Output> outputs_;
  std::vector<checking::Spans> ended_;
  bool has_dropped_any_ = false;
  unsigned names_ = 0;
  unsigned edits_ = 0;
};

}  // namespace framealign::sim
