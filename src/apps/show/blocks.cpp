#include "apps/show/blocks.h"

#include "apps/settings/settings.h"
#include "base/core/identity.h"
#include "base/core/limits.h"
#include "base/core/name_pattern.h"
#include "base/files/descriptor.h"

namespace framealign::show {
namespace {

constexpr int64_t kPortStep = 2;  // RTP takes the next one too

class BlockReader {
 public:
  explicit BlockReader(Runner runner) : runner_(runner) {}

  void read(TableReader& table) {
    Block block;
    table.require("name");
    table.read_parsed("name", block.spellings, spell_out);
    table.read("machine", block.machine);
    table.read("first_port", block.first_port, 1, UINT16_MAX);
    table.read("off", block.off);
    if (runner_ == Runner::agent) table.read("standby", block.is_standby);
    block.values = table.read_others();
    if (block.machine) {
      add(block, table);
    } else {
      amend(block, table);
    }
  }

  const std::vector<Member>& members() const { return members_; }

 private:
  struct Block {
    std::vector<Spelling> spellings;
    std::optional<std::string> machine;
    std::optional<int64_t> first_port;
    std::optional<bool> off;
    bool is_standby = false;
    std::map<std::string, LooseValue> values;
  };

  void add(const Block& block, TableReader& table) {
    std::map<std::string, int64_t> ports_taken;  // by machine
    for (const Spelling& spelling : block.spellings) {
      if (auto valid = check_name(spelling.name); !valid) return table.reject("name", valid.error());
      if (is_pattern(spelling.name)) return table.reject("name", "to make many, use braces, such as {1..8}");
      if (members_.size() == kMaxCamerasPerNode) return table.reject("name", "the show has too many");
      const Result<std::string> machine = fill_in(*block.machine, {spelling});
      const Result<> valid = machine.and_then([](const std::string& name) { return check_name(name); });
      if (!valid) return table.reject("machine", valid.error());
      Member member{runner_,
                    {spelling, *machine, block.first_port},
                    table.line(),
                    block.values,
                    block.off.value_or(false),
                    block.is_standby};
      if (block.first_port) *member.fillings.port += kPortStep * ports_taken[*machine]++;
      if (member.fillings.port > UINT16_MAX) return table.reject("first_port", "there are too few ports above it");
      if (auto fits = check_partner(member); !fits) return table.reject("machine", fits.error());

      const auto [place, is_new] = places_like(block).try_emplace(spelling.name, members_.size());
      if (const Member* earlier = is_new ? nullptr : &members_[place->second]; earlier != nullptr && !earlier->off) {
        return table.reject("name", fmt::format("line {} has a {} already; to change that one, leave out `machine`",
                                                earlier->line, spelling.name));
      }
      place->second = members_.size();
      members_.push_back(std::move(member));
    }
  }

  std::map<std::string, size_t>& places_like(const Block& block) { return block.is_standby ? standbys_ : places_; }

  Result<> check_partner(const Member& member) const {
    const auto& others = member.is_standby ? places_ : standbys_;
    const auto other = others.find(member.name());
    if (other == others.end())
      return member.is_standby ? failure("{} is a standby, but no block above has its first source", member.name())
                               : Result<>();
    const Member& partner = members_[other->second];
    if (partner.off || partner.fillings.machine != member.fillings.machine) return {};
    return failure("line {} has {} on this machine too, and a standby needs another", partner.line, member.name());
  }

  void amend(const Block& block, TableReader& table) {
    std::map<std::string, size_t>& places = places_like(block);
    if (block.first_port) return table.reject("first_port", "belongs in the block that has `machine`");
    for (const Spelling& spelling : block.spellings) {
      const bool is_many = is_pattern(spelling.name);
      auto [each, end] = is_many ? std::pair(places.begin(), places.end()) : places.equal_range(spelling.name);
      bool found = false;
      for (; each != end; ++each) {
        if (!selects(spelling.name, each->first)) continue;
        found = true;
        Member& member = members_[each->second];
        member.off = block.off.value_or(member.off);
        for (const auto& [key, value] : block.values) member.values[key] = value;
      }
      if (found) continue;
      return table.reject("name",
                          fmt::format("no {} above is {}; a new one needs a `machine`",
                                      block.is_standby ? "standby" : block_name(runner_), toml_string(spelling.name)));
    }
  }

  Runner runner_;
  std::vector<Member> members_;
  std::map<std::string, size_t> places_;  // of the last with each name
  std::map<std::string, size_t> standbys_;
};

using Nodes = std::map<std::string, NodeBlock>;

Result<> set_second_address(Nodes& nodes, const Spelling& node, std::string_view written) {
  const Result<Address> address = fill_in(written, {node}).and_then(parse_network_address);
  if (!address) return tl::unexpected(address.error());
  for (const auto& [name, block] : nodes) {
    if (name == node.name ? !block.second_address.empty() : block.second_address == address->text())
      return failure("{} has {} already", name, block.second_address);
  }
  nodes[node.name].second_address = address->text();
  return {};
}

void read_node_block(TableReader& table, Nodes& nodes) {
  std::vector<Spelling> spellings;
  NodeBlock written;
  table.require("name");
  if (!table.has("second_address")) table.require("rack");
  table.read_parsed("name", spellings, spell_out);
  table.read("rack", written.rack);
  table.read("second_address", written.second_address);
  for (const Spelling& spelling : spellings) {
    if (auto valid = check_name(spelling.name); !valid) return table.reject("name", valid.error());
    if (is_pattern(spelling.name)) return table.reject("name", "to name many, use braces, such as {1..8}");
    NodeBlock& node = nodes[spelling.name];
    if (table.has("rack")) {
      const Result<std::string> rack = fill_in(written.rack, {spelling});
      const Result<> valid = rack.and_then([](const std::string& name) { return check_name(name); });
      if (!valid) return table.reject("rack", valid.error());
      if (!node.rack.empty())
        return table.reject("name", fmt::format("{} is in rack {} already", spelling.name, node.rack));
      node.rack = *rack;
    }
    if (!table.has("second_address")) continue;
    if (const Result<> set = set_second_address(nodes, spelling, written.second_address); !set)
      return table.reject("second_address", set.error());
  }
}

bool is_blank(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\uFEFF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text.find_first_not_of(" \t\r\n") == std::string_view::npos;
}

Result<> read_blocks(const std::filesystem::path& file, std::vector<Member>& members, Nodes& nodes) {
  // A failed copy, a full disk or an unset variable leaves this, and it would retire every camera.
  if (read_file(file).map(is_blank).value_or(false))
    return failure("{}:1: the file is empty; for a show of nothing, leave a comment in it", file.string());
  return read_toml_file(file, [&](TableReader& top) {
    top.tables("node", [&](TableReader& table) { read_node_block(table, nodes); });
    for (const Runner runner : {Runner::agent, Runner::gateway}) {
      BlockReader reader(runner);
      top.tables(block_name(runner), [&](TableReader& table) { reader.read(table); });
      members.insert(members.end(), reader.members().begin(), reader.members().end());
    }
  });
}

}  // namespace

Result<std::vector<Member>> read_members(const std::filesystem::path& file) {
  std::vector<Member> members;
  Nodes nodes;
  return read_blocks(file, members, nodes).map([&] { return std::move(members); });
}

Result<Nodes> read_nodes(const std::filesystem::path& file) {
  std::vector<Member> members;
  Nodes nodes;
  return read_blocks(file, members, nodes).map([&] { return std::move(nodes); });
}

bool has_ended(const std::vector<Member>& members) {
  return std::ranges::all_of(members, [](const Member& each) { return each.off || each.runner != Runner::agent; });
}

}  // namespace framealign::show
