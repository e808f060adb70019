#pragma once

#include <optional>

#include "agent/uplink/agent_note.h"
#include "base/core/lifetime.h"

namespace framealign {

// Keeps the latest note in one of two slots, which are written in turn and in place. So a crash leaves one whole, a
// full disk does not stop it, and a backup of the folder meets no file that comes and goes.
class NoteFile {
 public:
  static constexpr uint32_t kSlotBytes = 256 << 10;
  static constexpr uint64_t kBytes = uint64_t{2} * kSlotBytes;

  NoteFile(Host& host, Disk& disk);

  bool has_been_read() const { return state_ != State::reading; }
  const std::optional<AgentNote>& found() const { return found_; }
  ProofOfEnd proof_of_its_writers_end() const;

  bool can_write() const { return state_ == State::idle; }
  // Once it has been read. Nothing is written if the disk has the same. The oldest runs are left out if it is too long.
  void write(AgentNote note);

 private:
  enum class State : uint8_t { reading, idle, writing };

  void read();

  Host& host_;
  Disk& disk_;
  uint64_t identity_ = disk_.file_identity();
  State state_ = State::reading;
  int failed_reads_ = 0;
  std::optional<AgentNote> found_;
  uint64_t number_ = 0;  // of the latest that is on the disk
  uint64_t hash_ = 0;    // of its contents
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace framealign
