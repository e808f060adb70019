#pragma once

#include <memory>
#include <string>

#include "base/core/host.h"

namespace framealign {

// Where one of an agent's spool files is kept.
class SpoolSource {
 public:
  static std::shared_ptr<SpoolSource> of(Disk& disk, Disk* note = nullptr);  // one that is open already
  virtual ~SpoolSource() = default;

  virtual std::string name() const = 0;  // for messages
  // Locks it. It has at least a block. Null if it was another agent's, and that agent has come back for it.
  virtual Result<Disk*> open() = 0;
  virtual bool may_hold_frames() const { return true; }  // asked when it cannot be opened
  // The file for the note beside it, once it is open. Null if there can be none.
  virtual Disk* open_note() { return nullptr; }
  virtual void remove() {}
  virtual void close() {}
};

}  // namespace framealign
