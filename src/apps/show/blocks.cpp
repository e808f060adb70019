#include "apps/show/blocks.h"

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
      Member member{
          runner_, {spelling, *machine, block.first_port}, table.line(), block.values, block.off.value_or(false)};
      if (block.first_port) *member.fillings.port += kPortStep * ports_taken[*machine]++;
      if (member.fillings.port > UINT16_MAX) return table.reject("first_port", "there are too few ports above it");

      const auto [place, is_new] = places_.try_emplace(spelling.name, members_.size());
      if (const Member* earlier = is_new ? nullptr : &members_[place->second]; earlier != nullptr && !earlier->off) {
        return table.reject("name", fmt::format("line {} has a {} already; to change that one, leave out `machine`",
                                                earlier->line, spelling.name));
      }
      place->second = members_.size();
      members_.push_back(std::move(member));
    }
  }

  void amend(const Block& block, TableReader& table) {
    if (block.first_port) return table.reject("first_port", "belongs in the block that has `machine`");
    for (const Spelling& spelling : block.spellings) {
      const bool is_many = is_pattern(spelling.name);
      auto [each, end] = is_many ? std::pair(places_.begin(), places_.end()) : places_.equal_range(spelling.name);
      bool found = false;
      for (; each != end; ++each) {
        if (!selects(spelling.name, each->first)) continue;
        found = true;
        Member& member = members_[each->second];
        member.off = block.off.value_or(member.off);
        for (const auto& [key, value] : block.values) member.values[key] = value;
      }
      if (found) continue;
      return table.reject("name", fmt::format("no {} above is {}; a new one needs a `machine`", block_name(runner_),
                                              toml_string(spelling.name)));
    }
  }

  Runner runner_;
  std::vector<Member> members_;
  std::map<std::string, size_t> places_;  // of the last with each name
};

using Racks = std::map<std::string, std::string>;

void read_node_block(TableReader& table, Racks& racks) {
  std::vector<Spelling> spellings;
  std::string written;
  table.require("name");
  table.require("rack");
  table.read_parsed("name", spellings, spell_out);
  table.read("rack", written);
  for (const Spelling& spelling : spellings) {
    if (auto valid = check_name(spelling.name); !valid) return table.reject("name", valid.error());
    if (is_pattern(spelling.name)) return table.reject("name", "to name many, use braces, such as {1..8}");
    const Result<std::string> rack = fill_in(written, {spelling});
    const Result<> valid = rack.and_then([](const std::string& name) { return check_name(name); });
    if (!valid) return table.reject("rack", valid.error());
    if (const auto [earlier, is_new] = racks.try_emplace(spelling.name, *rack); !is_new)
      return table.reject("name", fmt::format("{} is in rack {} already", spelling.name, earlier->second));
  }
}

bool is_blank(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\uFEFF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text.find_first_not_of(" \t\r\n") == std::string_view::npos;
}

Result<> read_blocks(const std::filesystem::path& file, std::vector<Member>& members, Racks& racks) {
  // A failed copy, a full disk or an unset variable leaves this, and it would retire every camera.
  if (read_file(file).map(is_blank).value_or(false))
    return failure("{}:1: the file is empty; for a show of nothing, leave a comment in it", file.string());
  return read_toml_file(file, [&](TableReader& top) {
    top.tables("node", [&](TableReader& table) { read_node_block(table, racks); });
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
  Racks racks;
  return read_blocks(file, members, racks).map([&] { return std::move(members); });
}

Result<Racks> read_racks(const std::filesystem::path& file) {
  std::vector<Member> members;
  Racks racks;
  return read_blocks(file, members, racks).map([&] { return std::move(racks); });
}

bool has_ended(const std::vector<Member>& members) {
  return std::ranges::all_of(members, [](const Member& each) { return each.off || each.runner != Runner::agent; });
}

}  // namespace framealign::show
