#include "agent/uplink/spool_source.h"

namespace framealign {
namespace {

class OpenDisk final : public SpoolSource {
 public:
  OpenDisk(Disk& disk, Disk* note) : disk_(disk), note_(note) {}
  std::string name() const override { return "the spool"; }
  Result<Disk*> open() override { return &disk_; }
  Disk* open_note() override { return note_; }

 private:
  Disk& disk_;
  Disk* note_;
};

}  // namespace

std::shared_ptr<SpoolSource> SpoolSource::of(Disk& disk, Disk* note) { return std::make_shared<OpenDisk>(disk, note); }

}  // namespace framealign
