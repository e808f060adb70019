#include "playout/archive/archive_session.h"

#include <algorithm>
#include <ranges>

#include "base/wire/archive_notice.h"
#include "base/wire/fair_play.h"
#include "base/wire/restrict_manifest.h"
#include "time/clock/day_map.h"

namespace framealign {
namespace {

constexpr size_t kMostReads = 4;
constexpr size_t kMostQueuedBytes = size_t{4} << 20;
constexpr size_t kRunsInAPart = 2048;
constexpr Duration kLookAgainAtAFullLink = 5ms;
constexpr Duration kLookAgainAfter = 1s;
constexpr Duration kLongestUsualBundle = 500ms;  // the index has only a bundle's first time

Result<std::vector<RunHolding>> holdings_for(Archive& archive, const ListRuns& request, const Identity& peer,
                                             ClusterTime young_from) {
  const CameraChoice choice(request.cameras);
  std::map<std::string, ClusterTime> starts;
  for (const auto& [camera, from] : request.starts) starts[camera] = from;
  std::vector<RunHolding> holdings;
  const std::shared_ptr<const Archive::Snapshot> snapshot = archive.snapshot();
  const std::vector<archive::IndexedRun>& runs = snapshot->root.index.runs;
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const std::string& camera = run->run.camera;
    if (!choice.includes(camera) || !peer.may(Action::watch_the_past, camera)) continue;
    const ClusterTime from = starts.try_emplace(camera, request.from).first->second;
    // An old take is not worth a read, once a later one has had a keyframe.
    const auto next = std::next(run);
    const bool is_over = run->extents.back().latest < from && next != runs.end() && next->run.camera == camera &&
                         next->extents.front().opens_with_keyframe && next->extents.front().earliest < from;
    Result<RunHolding> holding = archive.holding(*run, is_over ? ClusterTime{} : from, request.to, young_from);
    if (!holding) return tl::unexpected(holding.error());
    if (is_over) holding->places = {.bundle_before = run->extents.back().end - 1};
    holdings.push_back(std::move(*holding));
  }
  return holdings;
}

}  // namespace

ArchiveSession::ArchiveSession(const Context& context, Link& link)
    : context_(context), link_(link), serve_timer_(context.host.make_timer([this] { serve(); })) {}

Result<> ArchiveSession::on_message(Message& message) {
  return wire::dispatch<FetchEntries, PollRuns, CancelFetch, ListRuns, FollowCatalog, Heartbeat>(
      message, [this](auto& request) { return handle(request); });
}

Result<> ArchiveSession::handle(const Heartbeat& heartbeat) {
  wire::send(link_, heartbeat);
  return {};
}

Result<> ArchiveSession::handle(const FollowCatalog& request) {
  told_sources_.emplace();
  tell_of_context(request.number);
  return {};
}

void ArchiveSession::tell_of_context(uint64_t answers) {
  if (!told_sources_) return;
  const std::shared_ptr<const Archive::Snapshot> snapshot = context_.archive->snapshot();
  const View& view = snapshot->context.view;
  if (std::exchange(told_day_, day_map_of(view)) != day_map_of(view)) wire::send(link_, view);
  const std::set closed(snapshot->context.closed.begin(), snapshot->context.closed.end());
  for (const CatalogRecord& record : snapshot->context.manifests) {
    const SourceId source = record.key.author;
    const ToldSource word{record.version, context_.stands_alone || closed.contains(source)};
    if (std::exchange((*told_sources_)[source], word) == word) continue;
    CatalogNews news{{record}};
    restrict_manifest(news.records.front(), std::bind_front(&ArchiveSession::may_see, this), /*keeps_secret=*/false);
    if (word.is_closed) news.records.push_back(archives_closure_of(source));
    wire::send(link_, news);
  }
  if (answers != 0) wire::send(link_, CatalogNews{.answers = answers});
}

Result<> ArchiveSession::handle(ListRuns& request) {
  return request.check().map([&] {
    Query& query = query_.emplace(Query{std::move(request)});
    query.first_poll = query.request.number;
    survey();
  });
}

Result<> ArchiveSession::handle(const PollRuns& poll) {
  if (!query_) return failure("it polls before it has a query");
  answer(poll.number);
  survey();
  return {};
}

Result<> ArchiveSession::check() {
  if (query_ && query_->first_poll) answer(*query_->first_poll);
  return {};
}

ClusterTime ArchiveSession::released_through() const {
  const Duration delay = link_.peer().least_delay;
  return delay > 0ns ? context_.time_ago(delay) : ClusterTime::max();
}

void ArchiveSession::survey() {
  const uint64_t edition = context_.archive->edition();
  if (!query_ || query_->edition == edition || context_.host.now() < query_->survey_after) return;
  query_->survey_after = MachineTime::max();
  const ClusterTime young_from = std::max(released_through(), ClusterTime(kLongestUsualBundle)) - kLongestUsualBundle;
  auto take = query_->lifetime.guard(std::bind_front(&ArchiveSession::take_survey, this, edition));
  context_.offload([archive = context_.archive, request = query_->request, peer = link_.peer(), young_from, take] {
    return std::bind_front(take, holdings_for(*archive, request, peer, young_from));
  });
}

void ArchiveSession::take_survey(uint64_t edition, Result<std::vector<RunHolding>> holdings) {
  context_.on_read(holdings.map([](const auto& /*holdings*/) {}));
  if (!query_) return;
  query_->coverage = holdings ? Coverage::whole : Coverage::partial;
  // What it withholds grows old enough with no new edition.
  const auto withholds_some = [](const RunHolding& each) { return each.withheld_from != RunPlaces::kNone; };
  const bool is_final = holdings && std::ranges::none_of(*holdings, withholds_some);
  query_->survey_after = context_.host.now() + (is_final ? 0s : kLookAgainAfter);
  if (is_final) query_->edition = edition;
  for (RunHolding& holding : std::move(holdings).value_or(std::vector<RunHolding>())) {
    const RunKey run{holding.log, holding.run};
    const uint64_t hash = hash_of(wire::encode(holding));
    if (std::exchange(query_->hashes[run], hash) != hash) query_->untold[run] = std::move(holding);
  }
  std::ignore = check();
}

void ArchiveSession::answer(uint64_t number) {
  if (!query_) return;
  query_->first_poll.reset();
  tell_of_context(0);
  const std::shared_ptr<const Archive::Snapshot> snapshot = context_.archive->snapshot();
  Inventory summary{.number = number,
                    .coverage = query_->coverage,
                    .horizon = std::max(snapshot->oldest - 1ns, ClusterTime{}),
                    .oldest = snapshot->oldest};
  if (number == query_->request.number) {
    std::ranges::copy_if(CameraChoice(query_->request.cameras).names(), std::back_inserter(summary.forbidden),
                         [this](const std::string& name) { return !may_see(name); });
  }
  for (const archive::IndexedRun& run : snapshot->root.index.runs) {
    const std::string& camera = run.run.camera;
    if (query_->told_cameras.insert(camera).second && may_see(camera)) summary.new_cameras.push_back(camera);
  }
  for (auto& [run, holding] : std::exchange(query_->untold, {})) {
    if (summary.runs.size() == kRunsInAPart)
      wire::send(link_, Inventory{.number = number, .is_last = false, .runs = std::exchange(summary.runs, {})});
    summary.runs.push_back(std::move(holding));
  }
  wire::send(link_, summary);
}

Result<> ArchiveSession::handle(const FetchEntries& request) {
  if (!may_see(request.log)) return failure("this key may not watch that camera");
  if (fetches_.size() >= kMaxOpenEntryFetches)
    return failure("a link has at most {} open fetches", kMaxOpenEntryFetches);
  fetches_.try_emplace(request.ticket, OpenFetch{request.log, request.entries});
  serve();
  return {};
}

Result<> ArchiveSession::handle(const CancelFetch& request) {
  fetches_.erase(request.ticket);
  return {};
}

void ArchiveSession::serve() {
  for (auto& [ticket, fetch] : fetches_) {
    if (reads_ >= kMostReads) return;
    if (link_.queued_bytes() > kMostQueuedBytes) return serve_timer_->set(context_.host.now() + kLookAgainAtAFullLink);
    if (!fetch.is_reading) read(ticket, fetch);
  }
}

void ArchiveSession::read(uint64_t ticket, OpenFetch& fetch) {
  fetch.is_reading = true;
  ++reads_;
  auto take = lifetime_.guard(std::bind_front(&ArchiveSession::deliver, this, ticket));
  context_.offload([archive = context_.archive, camera = fetch.camera, rest = fetch.rest, take]() mutable {
    Result<std::vector<Entry>> entries = archive->read_some(camera, rest);
    return std::bind_front(take, rest, std::move(entries));
  });
}

void ArchiveSession::deliver(uint64_t ticket, Range rest, const Result<std::vector<Entry>>& entries) {
  --reads_;
  context_.on_read(entries.map([](const auto& /*entries*/) {}));
  if (const auto fetch = fetches_.find(ticket); fetch != fetches_.end()) {
    const ClusterTime latest = released_through();
    bool has_withheld = false;
    for (const Entry& entry : entries ? std::span(*entries) : std::span<const Entry>()) {
      has_withheld = latest_capture_of(entry.header) > latest;
      if (has_withheld) break;
      wire::send(link_, FetchedEntry{ticket, entry.header}, entry.payload);
    }
    fetch->second.rest = rest;
    fetch->second.is_reading = false;
    if (!entries || has_withheld || rest.first >= rest.end) {
      wire::send(link_, FetchEnded{ticket, has_withheld});
      fetches_.erase(fetch);
    }
  }
  serve();
}

}  // namespace framealign
