#include "apps/show/node_source.h"

#include "platform/access/files.h"

namespace framealign::show {

NodeBlock NodeSource::read(Host& host) const {
  if (std::error_code error; file.empty() || (!std::filesystem::exists(file, error) && !error)) return {};
  const std::filesystem::path rack_file = folder / "rack";
  const std::filesystem::path address_file = folder / "second_address";
  NodeBlock remembered{read_file(rack_file).value_or(""), read_file(address_file).value_or("")};
  if (!check_name(remembered.rack)) remembered.rack.clear();
  if (!Address::parse(remembered.second_address)) remembered.second_address.clear();
  auto nodes = read_nodes(file);
  if (!nodes) {
    host.log(Severity::warning, fmt::format("{}; this node's rack stays as it was", nodes.error()));
    return remembered;
  }
  const auto remember = [&](const std::filesystem::path& memory, const std::string& value, const std::string& before) {
    const Result<> kept = value == before ? Result<>() : write_private_file(memory, value, IfExists::replace);
    if (!kept) host.log(Severity::warning, kept.error());
  };
  const NodeBlock& block = (*nodes)[node];
  remember(rack_file, block.rack, remembered.rack);
  remember(address_file, block.second_address, remembered.second_address);
  return block;
}

}  // namespace framealign::show
