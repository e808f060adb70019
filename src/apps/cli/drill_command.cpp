#include <map>
#include <memory>

#include "apps/cli/subcommand.h"
#include "testbed/drill/drill.h"
#include "testbed/drill/merge.h"
#include "testbed/drill/part.h"
#include "testbed/drill/reference_clock.h"
#include "testbed/drill/share.h"

namespace framealign::cli {
namespace {

constexpr int kInterrupted = 130;
constexpr const char* kFolderHelp = "Keep the rings under this folder (default: $TMPDIR or /var/tmp)";
constexpr const char* kRecordHelp = "Write what the clients sent and got to this folder";
constexpr const char* kKeyHelp = "A node's key, the same on every machine; needed beyond loopback";

struct PlanArguments {
  std::filesystem::path scenario;
  std::optional<uint64_t> seed;

  void declare(CLI::App& app) {
    app.add_option("scenario", scenario, "The scenario file")->required();
    app.add_option("--seed", seed, "Use this seed in place of the scenario's")
        ->check(CLI::Range(int64_t{0}, INT64_MAX));
  }
  Result<Plan> load() const {
    return load_scenario(scenario).and_then([&](Scenario loaded) -> Result<Plan> {
      if (!loaded.recordings.empty())
        return failure(R"({}: only `sim` runs [[recordings]]; in a drill, use an output with mode = "complete")",
                       scenario.string());
      loaded.seed = seed.value_or(loaded.seed);
      return make_plan(loaded);
    });
  }
};

// Declares an option whose text goes through T::parse().
template <class T, class Take>
CLI::Option* add_parsed(CLI::App& app, const std::string& name, const std::string& help, const Take& take) {
  return app.add_option(name, help)->type_name("TEXT")->each([take](const std::string& text) {
    auto parsed = T::parse(text);
    if (!parsed) throw CLI::ValidationError(parsed.error());
    take(std::move(*parsed));
  });
}

Result<drill::DrillKeys> load_keys(const std::filesystem::path& file, bool encrypt) {
  return file.empty() ? drill::DrillKeys() : drill::DrillKeys::from_node_key(file, encrypt);
}

Run configure_drill(CLI::App& app) {
  struct Arguments : PlanArguments, drill::DrillOptions {
    bool json = false;
    std::string layer = "auto";
  };
  static const std::map<std::string, drill::FaultLayer> layers{{"auto", drill::FaultLayer::automatic},
                                                               {"packets", drill::FaultLayer::packets},
                                                               {"sockets", drill::FaultLayer::sockets}};
  auto given = std::make_shared<Arguments>();
  given->declare(app);
  app.add_option("--record", given->record, kRecordHelp);
  app.add_flag("--json", given->json, "Print the verdict as JSON");
  app.add_option("--dir", given->folder, kFolderHelp);
  app.add_option("--network", given->layer, "Make network faults on real packets, or imitate them above the sockets")
      ->check(CLI::IsMember(layers));
  app.add_option("--strangers", given->strangers, "Hold this many idle or garbage connections to the nodes")
      ->check(CLI::Range(0, 20000));
  app.add_flag("--status", given->status, "Have each node serve its status page, and print where");
  app.add_flag("--verbose", given->verbose, "Show every process's log");
  return [given] {
    given->network = layers.at(given->layer);
    return given->load()
        .and_then([&](const Plan& plan) { return drill::run_drill(plan, *given); })
        .map([&](const std::optional<Verdict>& verdict) {
          if (!verdict) return kInterrupted;
          fmt::print("{}\n", given->json ? verdict->json() : verdict->text());
          return verdict->exit_code();
        });
  };
}

struct ShareArguments : PlanArguments, drill::ShareOptions {
  std::filesystem::path key;
  bool unencrypted = false;
  int64_t start_at = 0;
  double drain_s = to_seconds(drain);
};

Result<int> run_share(ShareArguments& given) {
  const auto plan = given.load();
  if (!plan) return tl::unexpected(plan.error());
  const auto keys = load_keys(given.key, !given.unencrypted);
  if (!keys) return tl::unexpected(keys.error());
  given.keys = *keys;
  given.capture_start = TrueTime(std::chrono::seconds(given.start_at));
  given.drain = from_seconds(given.drain_s);
  return drill::run_share(*plan, given).map([&](const std::optional<std::vector<std::string>>& failures) {
    if (!failures) return kInterrupted;
    for (const std::string& failure : *failures) fmt::print("failed: {}\n", failure);
    fmt::print("wrote {}; check it with the other shares' in drill-merge\n", given.record.string());
    return failures->empty() ? kSuccess : kFailure;
  });
}

Run configure_share(CLI::App& app) {
  auto given = std::make_shared<ShareArguments>();
  given->declare(app);
  add_parsed<Address>(app, "--nodes", "Every node's HOST:PORT, in order, with commas between",
                      [given](Address node) { given->nodes.push_back(std::move(node)); })
      ->expected(1, CLI::detail::expected_max_vector_size)
      ->delimiter(',')
      ->required();
  app.add_option("--start-at", given->start_at, "When capture starts, in seconds since 1970; allow 20 s to lock")
      ->check(CLI::Range(int64_t{0}, int64_t{UINT32_MAX}))
      ->required();
  app.add_option("--out", given->record, "Write this share's record to this new file")->required();
  app.add_option("--node", given->own_nodes, "Run the nodes with these numbers here")->delimiter(',');
  add_parsed<drill::Slice>(app, "--clients", "I/N: run every Nth machine and output here, from number I",
                           [given](drill::Slice slice) { given->own_clients = slice; });
  add_parsed<Address>(app, "--reference", "The HOST:PORT of drill-reference; needed with --clients",
                      [given](Address reference) { given->reference = std::move(reference); });
  app.add_option("--key", given->key, kKeyHelp);
  app.add_flag("--unencrypted", given->unencrypted,
               "With --key, on every share: check keys, but carry media in the clear");
  app.add_option("--drain", given->drain_s, "Seconds to run on after capture")
      ->check(CLI::Range(2, 3600))
      ->capture_default_str();
  app.add_option("--dir", given->folder, kFolderHelp);
  app.add_flag("--verbose", given->verbose, "Show every process's log");
  return [given] { return run_share(*given); };
}

Run configure_reference(CLI::App& app) {
  auto at = std::make_shared<Address>();
  auto key = std::make_shared<std::filesystem::path>();
  add_parsed<Address>(app, "--listen", "HOST:PORT, for UDP", [at](Address address) {
    *at = std::move(address);
  })->required();
  app.add_option("--key", *key, kKeyHelp);
  return [at, key] {
    return load_keys(*key, true)
        .and_then([&](const drill::DrillKeys& keys) { return drill::serve_reference(*at, keys); })
        .map([] { return kSuccess; });
  };
}

Run configure_merge(CLI::App& app) {
  auto options = std::make_shared<drill::MergeOptions>();
  auto json = std::make_shared<bool>(false);
  app.add_option("shares", options->shares, "The file that each drill-share wrote")->required();
  app.add_option("--faults", options->faults, "A file of [[events]] that were caused from outside");
  app.add_option("--record", options->record, kRecordHelp);
  app.add_flag("--json", *json, "Print the verdict as JSON");
  return [options, json] {
    return drill::merge_shares(*options).map([&](const drill::MergedVerdict& merged) {
      fmt::print("{}\n", *json ? merged.json() : merged.text());
      return merged.verdict.exit_code();
    });
  };
}

Run configure_part(CLI::App& app) {
  app.group("");
  auto briefing = std::make_shared<std::filesystem::path>();
  app.add_option("name", "What it is, for whoever lists the processes")->required();
  app.add_option("briefing", *briefing)->required();
  return [briefing] { return drill::run_part(*briefing).map([] { return kSuccess; }); };
}

const Subcommand kDrill("drill", "Run a scenario with real processes, sockets and disks", configure_drill);
const Subcommand kShare("drill-share", "Run this machine's share of a drill across machines", configure_share);
const Subcommand kReference("drill-reference", "Serve true time to a drill across machines", configure_reference);
const Subcommand kMerge("drill-merge", "Merge and check the shares of a drill across machines", configure_merge);
const Subcommand kPart("drill-part", "One process of a drill, which starts it", configure_part);

}  // namespace
}  // namespace framealign::cli
