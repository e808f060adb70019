#include "apps/show/rack_source.h"

#include "apps/show/blocks.h"
#include "platform/access/files.h"

namespace framealign::show {

std::string RackSource::read(Host& host) const {
  if (std::error_code error; file.empty() || (!std::filesystem::exists(file, error) && !error)) return {};
  std::string remembered = read_file(memory).value_or("");
  if (!check_name(remembered)) remembered.clear();
  auto racks = read_racks(file);
  if (!racks) {
    host.log(Severity::warning, fmt::format("{}; this node's rack stays as it was", racks.error()));
    return remembered;
  }
  const std::string& rack = (*racks)[node];
  if (rack == remembered) return rack;
  if (const Result<> kept = write_private_file(memory, rack, IfExists::replace); !kept)
    host.log(Severity::warning, kept.error());
  return rack;
}

}  // namespace framealign::show
