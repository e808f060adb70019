#include "node/store/serve/entry_server.h"

#include <algorithm>

#include "base/wire/fair_play.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

// What has been read goes before a more urgent fetch, so a slow link reads little ahead.
constexpr size_t kLeastReadAhead = size_t{512} << 10;
constexpr size_t kMostReadAhead = size_t{4} << 20;
constexpr size_t kReadsAtOnce = 8;
constexpr size_t kEntriesPerRead = 256;  // small ones, many of which share a block
constexpr Duration kStep = 50ms;  // of one camera's frames, before a fetch that goes in step gives way to the others
constexpr Duration kExpiryWarning = 10s;

}  // namespace

std::optional<StoredCamera::Item> EntryServer::OpenFetch::next() const {
  if (rest.first >= rest.end) return std::nullopt;
  std::optional<StoredCamera::Item> item = camera->first_from(rest.start());
  return item && item->position < rest.limit() ? item : std::nullopt;
}

bool EntryServer::OpenFetch::is_its_turn_for(const Held& entry) const {
  return !in_step || entry.time - turn.time < kStep;
}

EntryServer::EntryServer(Host& host, Store& store, Link& link, ReleasedThrough released_through)
    : host_(host),
      store_(store),
      link_(link),
      released_through_(std::move(released_through)),
      serve_timer_(host.make_timer([this] { serve(); })),
      flow_(store.wires().toward(link), [this] { return link_.facts(); }, [this] { serve(); }) {
  flow_.lead_to(Wires::peer_of(link).host);
}

Result<> EntryServer::open(const FetchEntries& request) {
  if (!link_.peer().may(Action::watch_the_past, std::string(camera_of_log(request.log))))
    return failure("this key may not watch that camera");
  if (fetches_.size() >= kMaxOpenEntryFetches)
    return failure("a link has at most {} open fetches", kMaxOpenEntryFetches);
  const MachineTime now = host_.now();
  StoredCamera* camera = store_.find_camera(request.log);
  if (camera == nullptr || !store_.ring().recovered()) {
    send_at(now, FetchEnded{request.ticket});
    return {};
  }
  const auto [place, is_new] = fetches_.try_emplace(
      request.ticket,
      OpenFetch{PinnedCamera(*camera), request.entries, request.replay, request.in_step, ++fetches_opened_});
  camera->index.prefetch_places(request.entries);
  if (is_new) line_up(place, now);
  if (!std::exchange(is_about_to_serve_, true)) serve_timer_->set(now);  // once for all that came together
  return {};
}

void EntryServer::cancel(uint64_t ticket) {
  const auto fetch = fetches_.extract(ticket);
  if (fetch && fetch.mapped().line != nullptr) fetch.mapped().line->erase(fetch.mapped().turn);
}

void EntryServer::line_up(Fetches::iterator place, MachineTime now) {
  auto& [ticket, fetch] = *place;
  Line::node_type spare = fetch.line != nullptr ? fetch.line->extract(fetch.turn) : Line::node_type();
  fetch.line = nullptr;
  if (const std::optional<StoredCamera::Item> item = fetch.next()) {
    fetch.turn = {fetch.in_step ? item->held.time : ClusterTime{}, ticket};
    fetch.line = item->held.in_memory != nullptr ? &in_memory_ : &on_disk_;
    if (!spare) return void(fetch.line->insert(fetch.turn));
    spare.value() = fetch.turn;
    fetch.line->insert(std::move(spare));
    return;
  }
  fetch.rest.first = fetch.rest.end;
  if (fetch.reads > 0) return;
  send_at(now, FetchEnded{ticket, fetch.has_withheld});
  fetches_.erase(place);
}

void EntryServer::serve() {
  is_about_to_serve_ = false;
  const MachineTime now = host_.now();
  bool has_room = true;
  do {
    while (has_room && !(read_.empty() && in_memory_.empty())) {
      const bool read_is_first = in_memory_.empty() || (!read_.empty() && read_.front().turn <= *in_memory_.begin());
      has_room = read_is_first ? send_what_was_read(now) : send_from_memory(now);
    }
    read_ahead(now);  // which may come to entries that are in memory
  } while (has_room && !in_memory_.empty());
}

bool EntryServer::is_put_off(Precedence precedence, bool is_in_memory, MachineTime now) {
  if (!store_.overload().puts_off(precedence, is_in_memory)) return false;
  serve_timer_->set(now + Governor::kSampleInterval / 2);
  return true;
}

bool EntryServer::may_send(Precedence precedence, MachineTime now) {
  return flow_.may_send(precedence, now) && place_.may_send(precedence, now);
}

bool EntryServer::send_from_memory(MachineTime now) {
  const auto place = fetches_.find(in_memory_.begin()->ticket);
  OpenFetch& fetch = place->second;
  fetch.camera->index.prefetch_entries(fetch.rest);
  bool has_room = true;
  for (auto item = fetch.next(); item && item->held.in_memory != nullptr && fetch.is_its_turn_for(item->held);
       item = fetch.next()) {
    const Precedence precedence = precedence_of(fetch, item->held.time);
    has_room = !is_put_off(precedence, true, now) && may_send(precedence, now);
    if (!has_room) break;
    fetch.rest.first = item->position.index + 1;
    send_entry(fetch, *item->held.in_memory, now);
  }
  line_up(place, now);
  return has_room;
}

// It is not put off, since a node that is short of CPU has put off its reading already.
bool EntryServer::send_what_was_read(MachineTime now) {
  const Read& read = read_.front();
  const auto place = fetches_.find(read.turn.ticket);
  if (place != fetches_.end() && place->second.number == read.fetch_number) {
    OpenFetch& fetch = place->second;
    if (read.entry) {
      if (!may_send(precedence_of(fetch, read.entry->header.bundle_time), now)) return false;
      send_entry(fetch, *read.entry, now);
    }
    if (--fetch.reads == 0) line_up(place, now);
  }
  read_bytes_ -= read.bytes;
  read_.pop_front();
  return true;
}

void EntryServer::send_entry(OpenFetch& fetch, const Entry& entry, MachineTime now) {
  if (latest_capture_of(entry.header) > released_through_()) {
    fetch.has_withheld = true;
    fetch.rest.first = fetch.rest.end;  // those after it reached their agent no sooner
    return;
  }
  send_at(now, FetchedEntry{fetch.turn.ticket, entry.header}, entry.payload);
  store_.note_sent(entry.payload.size());
  place_.note_sent(entry.payload.size(), now);
}

void EntryServer::read_ahead(MachineTime now) {
  const size_t most = std::clamp(flow_.window(), kLeastReadAhead, kMostReadAhead);
  const size_t in_one_read = most / kReadsAtOnce;
  while (!on_disk_.empty() && read_bytes_ + in_one_read <= most) {
    const OpenFetch& first = fetches_.at(on_disk_.begin()->ticket);
    const std::optional<StoredCamera::Item> item = first.next();
    if (item && is_put_off(precedence_of(first, item->held.time), false, now)) return;
    read_some(in_one_read, now);
  }
}

// Cameras' frames of one time lie together on the disk, so one read takes in several fetches.
void EntryServer::read_some(size_t most_bytes, MachineTime now) {
  std::vector<Store::Wanted> wanted;
  std::vector<Read> reads;
  size_t bytes = 0;
  const auto has_room = [&] { return bytes < most_bytes && wanted.size() < kEntriesPerRead; };
  while (!on_disk_.empty() && has_room()) {
    const auto place = fetches_.find(on_disk_.begin()->ticket);
    OpenFetch& fetch = place->second;
    for (auto item = fetch.next();
         item && item->held.in_memory == nullptr && fetch.is_its_turn_for(item->held) && has_room();
         item = fetch.next()) {
      wanted.push_back({&*fetch.camera, item->position});
      reads.push_back({fetch.turn, fetch.number, kRecordHeaderBytes + item->held.payload_bytes});
      bytes += reads.back().bytes;
      fetch.rest.first = item->position.index + 1;
      ++fetch.reads;
    }
    line_up(place, now);
  }
  if (wanted.empty()) return;
  read_bytes_ += bytes;
  store_.read(std::move(wanted),
              lifetime_.guard([this, reads = std::move(reads)](std::vector<std::optional<Entry>> entries) {
                for (size_t each = 0; each < reads.size(); ++each)
                  read_.emplace_back(reads[each]).entry = std::move(entries[each]);
                serve_timer_->set(host_.now());
              }));
}

Precedence EntryServer::precedence_of(const OpenFetch& fetch, ClusterTime time) const {
  const ClusterTime at_risk = store_.ring().at_risk();
  if (at_risk != ClusterTime{} && time < at_risk + kExpiryWarning) return Precedence::expiring;
  return fetch.replay ? Precedence::replay : Precedence::recorder;
}

}  // namespace framealign
