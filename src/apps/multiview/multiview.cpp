#include "apps/multiview/multiview.h"

#include <csignal>
#include <thread>

#include "apps/control/cluster_backend.h"
#include "apps/multiview/archived_day.h"
#include "apps/multiview/directory.h"
#include "apps/multiview/live_puller.h"
#include "apps/multiview/replay_puller.h"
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

void run_backstage(RealHost& host, const Options& options, const std::map<std::string, FrameRate>& archived_rates,
                   LedgerReader& ledger, Shelf& shelf) {
  StatusSurvey survey(host, options.output.nodes);
  DirectoryKeeper keeper;
  std::set<std::string> stored;
  ClusterTime archived_from = ClusterTime::max();
  bool has_listed = false;
  int looks = 0;
  survey.ask();
  const Ticker look(host, kLookInterval, [&] {
    if (const Listing& listing = ledger.listing(); listing.ready) {
      stored = {listing.known_cameras.begin(), listing.known_cameras.end()};
      has_listed = true;
      archived_from = options.reads_an_archive() ? listing.start_of_history() : listing.archived_from;
    }
    if (looks % kLooksPerListing == 0) ledger.list({});
    const int phase = looks++ % kLooksPerSurvey;
    if (phase == kLooksPerSurvey - 1) survey.ask();
    std::optional<Directory> directory =
        phase == 0 ? keeper.update(survey.answers(), stored, host.now(), archived_from) : std::nullopt;
    if (directory) directory->has_stored_cameras = has_listed;
    if (directory && options.reads_an_archive()) {
      for (auto& [name, is_online] : directory->cameras) is_online = true;  // so the page gives each a tile
      directory->rates = archived_rates;
    }
    RevokedKeys revoked = host.revoked_keys();
    auto view = std::make_shared<const View>(ledger.view());
    const std::scoped_lock held(shelf.mutex);
    if (view->era != 0) shelf.view.swap(view);
    shelf.revoked.swap(revoked);
    if (directory) shelf.directory = std::make_shared<const Directory>(std::move(*directory));
  });
  host.run();
}

Result<> serve(const Options& options, Site::Rules rules, const Certificate& certificate) {
  io::raise_open_file_limit();
  const auto archived_rates =
      options.reads_an_archive() ? rates_in_archive(options.archive) : std::map<std::string, FrameRate>();
  if (!archived_rates) return tl::unexpected(archived_rates.error());
  Shelf shelf;
  const auto host = RealHost::create(options.host);
  if (!host) return tl::unexpected(host.error());
  const auto backstage_host = RealHost::create(options.host);
  if (!backstage_host) return tl::unexpected(backstage_host.error());
  const auto ledger = LedgerReader::open(**backstage_host, {options.output.name, options.output.nodes}, [] {});
  if (!ledger) return tl::unexpected(ledger.error());
  const auto replay_host = RealHost::create(options.host);
  if (!replay_host) return tl::unexpected(replay_host.error());
  // Replays and the nodes' reports come in bursts, so no live frame waits for their threads. Nor do full-rate replays
  // wait for keyframe tiles, which are most of the work.
  const LedgerOptions replaying{options.output.name, options.output.nodes, true};
  const auto full_replays = ReplayPuller::start(**replay_host, replaying, shelf, true);
  if (!full_replays) return tl::unexpected(full_replays.error());
  const auto other_replays = ReplayPuller::start(**backstage_host, replaying, shelf, false);
  if (!other_replays) return tl::unexpected(other_replays.error());
  const auto signals = (*host)->watch_signals({SIGINT, SIGTERM}, [&](int /*signal*/) { (*host)->stop(); });
  const auto live = LivePuller::start(**host, options.output, shelf);
  if (!live) return tl::unexpected(live.error());
  control::ClusterBackend::Options control{
      options.routers, options.clips, {.output = options.output, .host = options.host}};
  if (options.reads_an_archive()) {
    auto marks = marks_of_recording(options.archive);
    if (!marks) (*host)->log(Severity::error, marks.error() + "; it goes on without marks");
    control.archives_marks = std::move(marks).value_or(std::map<MarkId, Mark>());
  }
  control::ClusterBackend backend(**backstage_host, (*ledger)->view(), std::move(control));
  Site site(shelf, std::move(rules), [&](const auto&... call) { return control::answer_api(call..., backend); });
  const auto server = WebServer::start(options.listen, std::bind_front(&Site::answer, &site), certificate.context,
                                       WebServer::Urgency::ordinary);
  if (!server) return tl::unexpected(server.error());
  (*host)->log(Severity::info, "the multiview is at " + certificate.describe_page(options.listen));

  std::string problem;
  const Ticker report(**host, 1s, [&] {
    const std::string before = std::exchange(problem, (*live)->output().problem());
    if (problem != before && !problem.empty() && !options.reads_an_archive()) (*host)->log(Severity::warning, problem);
  });
  const std::jthread backstage([&] {
    run_backstage(**backstage_host, options, *archived_rates, **ledger, shelf);
    backend.close();
  });
  const std::jthread replays([&] { (*replay_host)->run(); });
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
