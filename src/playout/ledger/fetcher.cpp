#include "playout/ledger/fetcher.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr size_t kMostRequests = kMaxOpenEntryFetches / 2;
// A request moves to another holder once it has waited this long, and twice as long as that one's queue. The first
// doubles with each move, so that a reader whose own link is the limit does not go to and fro.
constexpr Duration kLeastWait = 200ms;
constexpr uint32_t kMostDoublings = 8;
constexpr Duration kShunnedFor = 2s;
// The only holder's disk may hang. Its entries then count as unavailable for a while, and make room for others.
constexpr Duration kStuckAfter = 5s;

// A store serves the lowest ticket first. So a request that has moved passes those of later jobs, which wait for it.
uint64_t ticket_for(uint64_t job, uint64_t request) {
  constexpr uint64_t kTicketsForAJob = uint64_t{1} << 24;
  return (job * kTicketsForAJob) + (request % kTicketsForAJob);
}

}  // namespace

bool Fetcher::Load::is_at_work(MachineTime now) const { return now - delivered_at < 2 * kLeastWait; }

void Fetcher::fetch(const std::string& camera, Range entries, bool in_step, LedgerReader::FetchedSome take) {
  Job& job = jobs_[++last_job_] = {{camera, entries.run}, in_step, std::move(take)};
  job.lacking.add(entries);
  if (!waiting_.empty() || requests_.size() >= kMostRequests) return void(waiting_.emplace_back(last_job_, entries));
  ask(last_job_, entries, 0);
  finish_if_done(last_job_);
}

// Of the stores that have the first entry that any has, the one with the least to send.
std::optional<Fetcher::Offer> Fetcher::best_offer(const Job& job, Range entries, const LedgerLink* except,
                                                  MachineTime now) {
  const RunEvidence* evidence = lister_.evidence_of(job.run);
  if (evidence == nullptr) return std::nullopt;
  const auto rank = [&](const Offer& offer) {
    const Load& load = loads_[offer.copy->store];
    const LedgerLink& store = *offer.copy->store;
    return std::tuple(offer.entries.first, store.is_silent(now), lister_.puts_off_fetches(store),
                      now < load.shunned_until, lister_.is_a_last_resort(store), load.bytes);
  };
  std::optional<Offer> best;
  for (const RunEvidence::Copy& copy : evidence->copies()) {
    if (!copy.is_current || !copy.store->up() || copy.store == except) continue;
    RangeSet offered;
    for (const SavedSpan& span : copy.holding.saved)
      offered.add({entries.run, std::max(span.first, entries.first), std::min(span.end, entries.end)});
    offered.remove(copy.refused);
    if (offered.empty()) continue;
    if (const Offer offer{&copy, offered.ranges().front()}; !best || rank(offer) < rank(*best)) best = offer;
  }
  return best;
}

void Fetcher::ask(uint64_t job_id, Range entries, uint32_t moves) {
  const MachineTime now = host_.now();
  Job& job = jobs_.at(job_id);
  while (const std::optional<Offer> offer = best_offer(job, entries, nullptr, now)) {
    LedgerLink& store = *offer->copy->store;
    const uint64_t bytes = offer->entries.size() * (offer->copy->holding.usual_entry_bytes + sizeof(EntryHeader));
    const uint64_t ticket = ticket_for(job_id, ++requests_made_);
    requests_[ticket] = {job_id, &store, offer->entries, bytes, now, now, moves};
    ++job.open_requests;
    Load& load = loads_[&store];
    if (load.tickets.empty()) load.oldest_since = now;
    load.tickets.insert(ticket);
    load.bytes += bytes;
    store.send(FetchEntries{ticket, offer->copy->holding.log, offer->entries, replay_ && !is_starting_, job.in_step});
    entries.first = offer->entries.end;
  }
}

void Fetcher::close(Requests::iterator place, uint32_t moves) {
  const auto [ticket, request] = *place;
  requests_.erase(place);
  Load& load = loads_[request.store];
  if (*load.tickets.begin() == ticket) load.oldest_since = host_.now();
  load.tickets.erase(ticket);
  load.bytes -= request.bytes;
  Job& job = jobs_.at(request.job);
  --job.open_requests;
  RangeSet asked;
  asked.add(request.entries);
  const RangeSet rest = job.lacking.shared_with(asked);
  for (const Range& range : rest.ranges()) ask(request.job, range, moves);
  finish_if_done(request.job);

  for (; !waiting_.empty() && requests_.size() < kMostRequests; waiting_.pop_front()) {
    const auto [waiting_job, entries] = waiting_.front();
    ask(waiting_job, entries, 0);
    finish_if_done(waiting_job);
  }
}

void Fetcher::finish_if_done(uint64_t job_id) {
  const auto found = jobs_.find(job_id);
  Job& job = found->second;
  if (job.open_requests > 0) return;
  finished_.push_back({std::move(job.take), std::move(job.entries)});
  jobs_.erase(found);
}

std::vector<Fetcher::Delivery> Fetcher::take_deliveries() {
  std::vector<Delivery> deliveries = std::exchange(finished_, {});
  for (const uint64_t id : std::exchange(with_news_, {})) {
    if (const auto job = jobs_.find(id); job != jobs_.end())
      deliveries.push_back({job->second.take, std::exchange(job->second.entries, {}), false});
  }
  for (Delivery& each : deliveries)
    std::ranges::sort(each.entries, {}, [](const Entry& entry) { return entry.header.index; });
  return deliveries;
}

void Fetcher::refuse_rest(const Request& request, bool is_too_young) {
  const Job& job = jobs_.at(request.job);
  RangeSet asked;
  asked.add(request.entries);
  const RangeSet rest = job.lacking.shared_with(asked);
  for (const Range& range : rest.ranges()) {
    lister_.note_refused(*request.store, job.run.camera, range);
    if (is_too_young) lister_.note_too_young(*request.store, job.run, range);
  }
}

Result<> Fetcher::handle(const LedgerLink& store, const FetchedEntry& fetched, Bytes payload) {
  loads_[&store].delivered_at = host_.now();
  const auto found = requests_.find(fetched.ticket);
  if (found == requests_.end() || found->second.store != &store) return {};  // it was cancelled
  Request& request = found->second;
  Entry entry{fetched.header, std::move(payload)};
  const Position position = entry.header.position();
  if (position < request.entries.start() || position >= request.entries.limit() || !entry.header.well_formed() ||
      !entry.intact()) {
    refuse_rest(request);
    return failure("it sent a damaged frame");
  }
  request.progressed_at = host_.now();
  Job& job = jobs_.at(request.job);
  if (!job.lacking.contains(Range::of(position))) return {};
  job.lacking.remove(Range::of(position));
  if (job.in_step && job.entries.empty()) with_news_.push_back(request.job);
  job.entries.push_back(std::move(entry));
  return {};
}

void Fetcher::handle(const LedgerLink& store, const FetchEnded& ended) {
  const auto found = requests_.find(ended.ticket);
  if (found == requests_.end() || found->second.store != &store) return;
  refuse_rest(found->second, ended.has_withheld);
  close(found, found->second.moves);
}

void Fetcher::on_down(const LedgerLink& store) {
  const std::set<uint64_t>& tickets = loads_[&store].tickets;
  while (!tickets.empty()) close(requests_.find(*tickets.begin()), 0);
}

Duration Fetcher::queue_at(const LedgerLink& store, MachineTime now) {
  const Load& load = loads_[&store];
  return load.tickets.empty() ? 0ns : now - requests_.at(*load.tickets.begin()).asked_at;
}

bool Fetcher::is_overtaken(const Request& request, MachineTime now) {
  const Duration waited = now - request.asked_at;
  const Duration least = kLeastWait * (1 << std::min(request.moves, kMostDoublings));
  const bool is_silent = request.store->is_silent(now);
  if (waited < least && !is_silent) return false;
  const Job& job = jobs_.at(request.job);
  const std::optional<Range> next = job.lacking.first_from(request.entries.start());
  if (!next || next->first >= request.entries.end) return true;  // only the word that it has ended is missing
  const std::optional<Offer> other = best_offer(job, Range::of(next->start()), request.store, now);
  if (!other) return false;
  const LedgerLink& rival = *other->copy->store;
  if (rival.is_silent(now)) return false;
  if (is_silent) return true;  // any queue that moves is better than a store that may be dead
  // One that puts fetches off still sends a trickle, and so seems to be at work.
  if (const bool is_put_off = lister_.puts_off_fetches(*request.store); is_put_off != lister_.puts_off_fetches(rival))
    return is_put_off;
  if (now < loads_[&rival].shunned_until) return false;
  // One that is at work only shares its queue. On a far path, a link that has been left idle is slow to speed up again.
  const Load& own = loads_[request.store];
  if (own.is_at_work(now) && loads_[&rival].bytes + (2 * request.bytes) > own.bytes) return false;
  return waited > least + 2 * queue_at(rival, now);
}

bool Fetcher::is_stuck(const Request& request, MachineTime now) {
  const Load& load = loads_[request.store];
  const MachineTime others_progressed_at =
      jobs_.at(request.job).in_step ? load.delivered_at : requests_.at(*load.tickets.begin()).progressed_at;
  return now - std::max({load.oldest_since, others_progressed_at, request.progressed_at}) > kStuckAfter;
}

void Fetcher::maintain(MachineTime now) {
  const auto tickets = requests_ | std::views::keys;
  for (const uint64_t ticket : std::vector(tickets.begin(), tickets.end())) {
    const auto place = requests_.find(ticket);
    const Request request = place->second;
    const bool moves = is_overtaken(request, now);
    if (!moves && !is_stuck(request, now)) continue;
    Load& load = loads_[request.store];
    if (!moves) {
      refuse_rest(request);
    } else if (load.tickets.size() == 1 || !load.is_at_work(now)) {
      load.shunned_until = now + kShunnedFor;
    }
    host_.count(moves ? "ledger_fetch_moved" : "ledger_fetch_stuck");
    request.store->send(CancelFetch{ticket});
    close(place, request.moves + 1);
  }
}

}  // namespace framealign
