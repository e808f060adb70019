#include "apps/show/show_option.h"

#include <csignal>

namespace framealign::show {

namespace fs = std::filesystem;

fs::path usual_show_file(const fs::path& settings) {
  return settings.empty() ? fs::path() : fs::path(settings).replace_filename(kShowFileName);
}

void ShowOption::add_to(CLI::App& app) {
  app.add_option("--show", file_, "The show file, which SIGHUP reloads. Default: show.toml beside the settings")
      ->type_name("FILE");
  // A reload that comes before the runner has started needs nothing, since the file is yet to be read.
  app.preparse_callback([](size_t /*words*/) { std::signal(SIGHUP, SIG_IGN); });
}

Result<std::unique_ptr<ShowRunner>> ShowOption::start(Runner runner, const std::string& machine,
                                                      const cli::ClusterOptions& cluster,
                                                      const cli::ClusterOptions::Resolved& setup, KeptShow kept) const {
  const fs::path settings = cluster.settings_file();
  ShowRunner::Options options{.runner = runner,
                              .machine = machine,
                              .file = file_.empty() ? usual_show_file(settings) : fs::absolute(file_),
                              .may_be_absent = file_.empty(),
                              .agent_socket = agent_socket(setup.settings),
                              .nodes = setup.nodes,
                              .host = setup.host,
                              .kept = std::move(kept)};
  const fs::path& data = setup.settings.agent.data;
  const std::string owner = fmt::format("{}\n{}\n{}", block_name(runner), machine, options.file.string());
  options.last_good = (runner == Runner::agent && !data.empty() ? data : state_folder()) /
                      fmt::format("{:016x}.show", hash_of(bytes_of(owner)));
  if (runner == Runner::agent) {
    options.words = {"--socket=" + fs::absolute(options.agent_socket.host).string()};
  } else {
    options.words = cluster.key_and_nodes();
  }
  if (!settings.empty()) options.words.push_back("--settings=" + settings.string());
  return ShowRunner::start(std::move(options));
}

}  // namespace framealign::show
