#pragma once

#include <filesystem>
#include <map>

#include "apps/show/braces.h"
#include "apps/show/plan.h"
#include "base/toml_reader/table_reader.h"

namespace framealign::show {

// One camera or output, as its block and any later ones describe it.
struct Member {
  Runner runner = Runner::agent;
  Fillings fillings;  // with its name and machine
  size_t line = 0;
  std::map<std::string, LooseValue> values;  // not yet filled in or checked
  bool off = false;
  bool is_standby = false;

  const std::string& name() const { return fillings.spelling.name; }
};

// In the file's order.
Result<std::vector<Member>> read_members(const std::filesystem::path& file);

struct NodeBlock {
  std::string rack;  // either may be empty
  std::string second_address;
};
// Of each node that the file names.
Result<std::map<std::string, NodeBlock>> read_nodes(const std::filesystem::path& file);
// A show is ended by turning every camera off. That does not retire them, as turning off some does.
bool has_ended(const std::vector<Member>& members);

}  // namespace framealign::show
