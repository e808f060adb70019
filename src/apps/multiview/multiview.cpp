#include "apps/multiview/multiview.h"

#include <csignal>
#include <thread>

#include "apps/multiview/directory.h"
#include "apps/multiview/pullers.h"
#include "apps/multiview/site.h"
#include "apps/web/certificate.h"
#include "apps/web/loopback.h"
#include "platform/io/process_tuning.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign::multiview {
namespace {

constexpr Duration kLookInterval = 250ms;
constexpr int kLooksPerSurvey = 4;
constexpr int kLooksPerListing = 20;  // a listing keeps the cameras that are overwritten while it lasts

Result<Site::Rules> rules_for(const Options& options) {
  Site::Rules rules{.open_to_own_user = is_loopback_name(options.listen.host), .cameras = options.cameras};
  if (options.host.key_file.empty()) {
    if (rules.open_to_own_user) return rules;
    return failure("a multiview on {} needs keys; make them with `framealign init`", options.listen.host);
  }
  return Key::load(options.host.key_file).and_then([&](const Key& key) -> Result<Site::Rules> {
    if (!key.is_node())
      return failure(
          "it needs a node's key, to list the cameras and learn which keys are revoked; give one with --key");
    rules.authority = key.authority;
    return rules;
  });
}

// Replays and the nodes' reports come in bursts, so no live frame waits for their threads. Nor do full-rate replays
// wait for keyframe tiles, which are most of the work.
void run_replays(RealHost& host, const Options& options, Shelf& shelf) {
  const ReplayPuller replays(host, options.output, shelf, true);
  host.run();
}

void run_backstage(RealHost& host, const Options& options, LedgerReader& ledger, Shelf& shelf) {
  const ReplayPuller replays(host, options.output, shelf, false);
  StatusSurvey survey(host, options.output.nodes);
  DirectoryKeeper keeper;
  std::set<std::string> stored;
  int looks = 0;
  survey.ask();
  const Ticker look(host, kLookInterval, [&] {
    if (const Listing& listing = ledger.listing(); listing.ready)
      stored = {listing.known_cameras.begin(), listing.known_cameras.end()};
    if (looks % kLooksPerListing == 0) ledger.list({});
    const int phase = looks++ % kLooksPerSurvey;
    if (phase == kLooksPerSurvey - 1) survey.ask();
    std::optional<Directory> directory =
        phase == 0 ? keeper.update(survey.answers(), stored, host.now()) : std::nullopt;
    RevokedKeys revoked = host.revoked_keys();
    const std::scoped_lock held(shelf.mutex);
    shelf.revoked.swap(revoked);
    if (directory) shelf.directory = std::make_shared<const Directory>(std::move(*directory));
  });
  host.run();
}

Result<> serve(const Options& options, Site::Rules rules, const Certificate& certificate) {
  io::raise_open_file_limit();  // each replay has links of its own
  Shelf shelf;
  const auto host = RealHost::create(options.host);
  if (!host) return tl::unexpected(host.error());
  const auto backstage_host = RealHost::create(options.host);
  if (!backstage_host) return tl::unexpected(backstage_host.error());
  const auto ledger = LedgerReader::open(**backstage_host, {options.output.name, options.output.nodes}, [] {});
  if (!ledger) return tl::unexpected(ledger.error());
  const auto replay_host = RealHost::create(options.host);
  if (!replay_host) return tl::unexpected(replay_host.error());
  const auto signals = (*host)->watch_signals({SIGINT, SIGTERM}, [&](int /*signal*/) { (*host)->stop(); });
  const auto live = LivePuller::start(**host, options.output, shelf);
  if (!live) return tl::unexpected(live.error());
  Site site(shelf, std::move(rules));
  const auto server = WebServer::start(options.listen, std::bind_front(&Site::answer, &site), certificate.context,
                                       WebServer::Urgency::ordinary);
  if (!server) return tl::unexpected(server.error());
  (*host)->log(Severity::info, "the multiview is at " + certificate.describe_page(options.listen));

  std::string problem;
  const Ticker report(**host, 1s, [&] {
    const std::string before = std::exchange(problem, (*live)->output().problem());
    if (problem != before && !problem.empty()) (*host)->log(Severity::warning, problem);
  });
  const std::jthread backstage([&] { run_backstage(**backstage_host, options, **ledger, shelf); });
  const std::jthread replays([&] { run_replays(**replay_host, options, shelf); });
  (*host)->run();
  (*replay_host)->stop();
  (*backstage_host)->stop();
  (*live)->output().say_goodbye();
  return {};
}

}  // namespace

Result<> run(const Options& options) {
  return rules_for(options).and_then([&](const Site::Rules& rules) {
    const Result<Certificate> certificate =
        options.certificate.empty() ? Certificate()
                                    : Certificate::load_or_make(options.certificate, options.certified_hosts);
    return certificate.and_then([&](const Certificate& loaded) { return serve(options, rules, loaded); });
  });
}

}  // namespace framealign::multiview
