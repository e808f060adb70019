#pragma once

#include "apps/cli/cluster_options.h"
#include "apps/show/show_runner.h"

namespace framealign::show {

// The one beside the settings file. Empty if there is no such file.
std::filesystem::path usual_show_file(const std::filesystem::path& settings);

// The --show of `agent` and `gateway`.
class ShowOption {
 public:
  void add_to(CLI::App& app);
  Result<std::unique_ptr<ShowRunner>> start(Runner runner, const std::string& machine,
                                            const cli::ClusterOptions& cluster,
                                            const cli::ClusterOptions::Resolved& setup, KeptShow kept = {}) const;

 private:
  std::string file_;
};

}  // namespace framealign::show
