#include "testbed/drill/cores.h"

#include <sched.h>

#include <system_error>

namespace framealign::drill {

Result<std::vector<Cores>> set_cores_aside(size_t nodes, uint32_t each) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  Cores rest;
  for (uint32_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) rest.push_back(core);
  }
  if (rest.size() <= nodes * each) {
    return failure("node_cores = {} needs {} cores for {} nodes and their clients, but the drill may use only {}", each,
                   (nodes * each) + 1, nodes, rest.size());
  }
  std::vector<Cores> aside(nodes);
  for (Cores& own : aside) {
    own.assign(rest.end() - each, rest.end());
    rest.resize(rest.size() - each);
  }
  return confine_to(rest).map([&] { return aside; });
}

Result<> confine_to(const Cores& cores) {
  cpu_set_t set{};
  for (const uint32_t core : cores) CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof set, &set) == 0) return {};
  return failure("cannot choose its cores: {}", std::generic_category().message(errno));
}

}  // namespace framealign::drill
