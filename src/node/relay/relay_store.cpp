#include "node/relay/relay_store.h"

#include "cluster/links/placement.h"
#include "node/store/serve/reader_session.h"

namespace framealign {
namespace {

constexpr Duration kUpkeepInterval = 250ms;

// One node that has restarted takes nothing from what they know together.
MachineTime listening_together_since(const CameraFetcher& supply) {
  std::vector<MachineTime> starts;
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    if (holder.listening_since) starts.push_back(*holder.listening_since);
  }
  std::ranges::sort(starts, std::greater());
  return starts[std::min(starts.size(), kCopies) - 1];
}

}  // namespace

RelayStore::RelayStore(Host& host, const Hello& hello, const View& view, FeedOptions options)
    : LiveStore(host),
      host_(host),
      instance_(hello.instance),
      pull_(host, *this, hello, view, std::move(options), *this),
      upkeep_(host, kUpkeepInterval, [this] { maintain(); }) {}

Welcome RelayStore::welcome(const Hello& peer) const {
  return {.name = Welcome::kRelay, .instance = instance_, .version = peer.agreed_version()};
}

std::unique_ptr<Session> RelayStore::serve(Link& link, const Hello& reader) {
  wire::send(link, welcome(reader));
  return std::make_unique<ReaderSession>(host_, *this, no_sources_, link, static_cast<Supplier*>(this));
}

// All that it lists is in memory.
void RelayStore::read(std::vector<Wanted> wanted, RecordReader::Done /*done*/) { invariant(wanted.empty()); }

// After an outage, nodes send the headers only of the frames that they still have in memory.
void RelayStore::describe_itself(Notices& notices, const Advance& credit) const {
  notices.horizon = std::max(credit.until - kCreditAhead - kMaxLiveAge, ClusterTime{});
  notices.upstream = pull_.lag();
  notices.ages_unsure_through = pull_.ages_unsure_through();
}

void RelayStore::add(Subscription& reader, const Subscribe& request) {
  const bool is_new = relayed_.try_emplace(reader.camera.id, reader.camera, request, host_.now()).second;
  pull_.add(reader, request);
  if (is_new) return;
  reach_back_for(reader.camera, request);
  for (const RunId run : relayed_.at(reader.camera.id).displaced_runs()) reader.tell_of_run(run);
}

void RelayStore::reach_back_for(const StoredCamera& camera, const Subscribe& request) {
  const Position pulled_to = feeds().find(camera.name)->track.state().progress.next();
  if (const auto start = relayed_.at(camera.id).reach_back_for(request, pulled_to, host_.now())) {
    host_.count("relay_reached_back");
    pull_.start_again(camera, *start);
  }
}

void RelayStore::on_longer_delay(StoredCamera& camera, ClusterTime useful_from) {
  if (const auto request = relayed_.at(camera.id).request_for_late_frames(useful_from))
    reach_back_for(camera, *request);
}

void RelayStore::on_delivered(StoredCamera& camera, const Delivery& delivery, const Bytes& payload) {
  relayed_.at(camera.id).take(delivery, payload, host_.now());
}

void RelayStore::on_run(StoredCamera& camera, RunId run) {
  if (feeds().goes_through_relays()) on_held(camera, {run, 0, UINT64_MAX});  // which is how a relay tells of one
  RelayedCamera& relayed = relayed_.at(camera.id);
  const std::optional<ClusterTime> reached = relayed.note_run(run, pull_.present(), host_.now());
  // However long ago it was last heard, a displaced source may still be capturing.
  const bool may_go_on = reached && std::ranges::count(relayed.displaced_runs(), run) > 0;
  for (Subscription* reader : pull_.readers_of(camera)) {
    if (may_go_on || reached >= reader->from_time()) reader->tell_of_run(run);
  }
}

// Readers that began after a displaced run's last known frame may be owed a gap for its backlog.
void RelayStore::on_held(StoredCamera& camera, Range range) {
  if (!relayed_.at(camera.id).take_news_of_backlog(range)) return;
  camera.note_run_end(range.run, pull_.present());
  for (Subscription* reader : pull_.readers_of(camera)) reader->tell_of_run(range.run);
}

void RelayStore::on_dropped(StoredCamera& camera, Range range) {
  if (camera.dropped.contains(range)) return;
  camera.dropped.add(range);
  for (StoredCamera::Watcher* watcher : camera.watchers) watcher->on_dropped(range);
}

void RelayStore::on_shed(StoredCamera& camera, Range range) {
  for (Subscription* reader : pull_.readers_of(camera)) reader->tell_shed(range);
}

// A frame bears its age at the node that sent it, and may have reached the other holder sooner.
void RelayStore::on_in_time(StoredCamera& camera, Range seqs, ArrivalAge below) {
  // An automatic delay keeps moving, and a frame within this margin still came before it was due.
  const Arrivals arrivals{seqs, arrival_age(std::chrono::milliseconds(below) - kUsualMargin)};
  relayed_.at(camera.id).note_arrivals(arrivals);
  for (Subscription* reader : pull_.readers_of(camera)) reader->tell_in_time(arrivals);
}

void RelayStore::on_presence(StoredCamera& camera, const CameraFetcher& supply) {
  if (!supply.knows_presence()) return;
  relayed_.at(camera.id).note_presence({.agent = supply.agent(),
                                        .newest_run = supply.newest_run(),
                                        .unlisted = supply.unlisted_runs(),
                                        .has_standby = supply.has_standby()},
                                       std::max(began_, listening_together_since(supply)));
}

void RelayStore::maintain() {
  const MachineTime now = host_.now();
  for (RelayedCamera& camera : relayed_ | std::views::values) camera.forget_old(pull_.present(), now);
  sending_.note(sent_bytes_, now);
  load_ = static_cast<uint64_t>(sending_.per_second());
}

}  // namespace framealign
