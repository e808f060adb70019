#include <fmt/chrono.h>

#include <csignal>

#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "media/out/record/recording_copy.h"
#include "playout/archive/archive.h"
#include "time/clock/time_of_day.h"

namespace framealign::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string recording;
  bool checks = false;
  bool serves = false;
  std::optional<Address> listen;
  std::string copy_to;
};

std::string date_text(const View& view, ClusterTime time) {
  const auto since_1970 = time_of_day(view, time).value_or(WallTime{}).time_since_epoch();
  return fmt::format("{:%F %T}", fmt::localtime(std::chrono::floor<std::chrono::seconds>(since_1970).count()));
}

void list_cameras(const Archive::Snapshot& archive) {
  struct Total {
    ClusterTime from = ClusterTime::max();
    ClusterTime to{};
    uint64_t bytes = 0;
  };
  std::map<std::string, Total> totals;
  for (const auto& [run, extents] : archive.root.index.runs) {
    Total& total = totals[run.camera];
    for (const archive::Extent& each : extents)
      total = {std::min(total.from, each.earliest), std::max(total.to, each.latest), total.bytes + each.payload_bytes};
  }
  constexpr auto kRow = "{:<24} {:<20} {:<20} {:>10}\n";
  fmt::print(kRow, "CAMERA", "FROM", "TO", "MB");
  for (const auto& [camera, total] : totals) {
    fmt::print(kRow, camera, date_text(archive.context.view, total.from), date_text(archive.context.view, total.to),
               fmt::format("{:.1f}", static_cast<double>(total.bytes) / 1e6));
  }
}

Result<int> describe(const Arguments& arguments) {
  size_t faults = 0;
  const auto name_damage = [&](const std::string& sentence) {
    ++faults;
    fmt::print("{}\n", sentence);
  };
  const auto archive = media::archive_store_of(arguments.recording).and_then([&](std::shared_ptr<ObjectStore>&& store) {
    return Archive::open(std::move(store), name_damage);
  });
  if (!archive) return tl::unexpected(archive.error());
  list_cameras(*(*archive)->snapshot());
  if (!arguments.checks) return kSuccess;
  return (*archive)->check().and_then([&](uint64_t lost) -> Result<int> {
    if (faults > 0) return failure("the archive is damaged, which costs {} frames", lost);
    fmt::print("Every checksum is right.\n");
    return kSuccess;
  });
}

Result<int> copy(const Arguments& arguments) {
  const auto tell = [](Severity /*severity*/, std::string_view text) { fmt::print(stderr, "{}\n", text); };
  return media::RecordingCopy(arguments.recording, arguments.copy_to, tell).finish().map([] { return kSuccess; });
}

Result<int> serve(const Arguments& arguments, ClusterOptions::Resolved cluster) {
  arguments.cluster.prefer_node_key(cluster);
  const auto host = RealHost::create();
  if (!host) return tl::unexpected(host.error());
  const auto signals = (*host)->watch_signals({SIGINT, SIGTERM}, [&](int /*signal*/) { (*host)->stop(); });
  const auto served =
      media::ServedArchive::to_cluster(arguments.recording, {"archive", cluster.host, cluster.nodes, arguments.listen});
  if (!served) return tl::unexpected(served.error());
  (*host)->run();
  return kSuccess;
}

const Subcommand kArchive(kArchiveCommand.name, kArchiveCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("recording", arguments->recording, "The folder of `record --keep-ledger`, or s3://BUCKET/PREFIX")
      ->type_name("FOLDER")
      ->required()
      ->check(check_place);
  auto* check = app.add_flag("--check", arguments->checks, "Also read all of it, and name any damage");
  auto* serving = app.add_flag("--serve", arguments->serves, "Serve it to its cluster's readers, as its recorder did");
  serving->excludes(check);
  add_copy_option(app, arguments->copy_to, "Bring its copy there up to date")->excludes(check, serving);
  add_archive_address_option(app, "--listen", arguments->listen)->needs(serving);
  arguments->cluster.add_to(app, Role::output);
  return [arguments] {
    if (!arguments->copy_to.empty()) return copy(*arguments);
    if (!arguments->serves) return describe(*arguments);
    return arguments->cluster.resolve().and_then(std::bind_front(serve, std::cref(*arguments)));
  };
});

}  // namespace
}  // namespace framealign::cli
