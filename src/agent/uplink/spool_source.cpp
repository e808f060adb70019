#include "agent/uplink/spool_source.h"

namespace framealign {
namespace {

class OpenDisk final : public SpoolSource {
 public:
  explicit OpenDisk(Disk& disk) : disk_(disk) {}
  std::string name() const override { return "the spool"; }
  Result<Disk*> open() override { return &disk_; }

 private:
  Disk& disk_;
};

}  // namespace

std::shared_ptr<SpoolSource> SpoolSource::of(Disk& disk) { return std::make_shared<OpenDisk>(disk); }

}  // namespace framealign
