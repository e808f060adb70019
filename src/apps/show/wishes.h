#pragma once

#include "apps/show/plan.h"
#include "apps/show/shell.h"

namespace framealign::show {

// Some cameras that the show file has asked a recording for, until a hold says so.
struct Wish {
  std::string cameras;
  MachineTime since;
  Duration rewind{};
  MachineTime until = MachineTime::max();
  FRAMEALIGN_FIELDS(cameras, since, rewind, until)
};

struct RecordingsWishes {
  Task recording;
  std::vector<Wish> wishes;
  FRAMEALIGN_FIELDS(recording, wishes)
};

// Keeps a gateway's wishes through its restart. Nothing else knows when an edit was made that no node has heard of.
class WishFile {
 public:
  WishFile(Shell& shell, std::filesystem::path file) : shell_(shell), file_(std::move(file)) {}

  std::vector<RecordingsWishes> load();
  bool save(const std::vector<RecordingsWishes>& all);  // whether they are on disk; it writes only a change

 private:
  Shell& shell_;
  std::filesystem::path file_;
  std::optional<std::vector<std::byte>> saved_;  // empty if the file may hold anything
  std::string problem_;
};

}  // namespace framealign::show
