#include "node/store/serve/entry_server.h"

#include <algorithm>

#include "base/wire/fair_play.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr size_t kMaxReadingBytes = size_t{4} << 20;
constexpr size_t kEntriesPerRead = 32;
constexpr Duration kExpiryWarning = 10s;

}  // namespace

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
  StoredCamera* camera = store_.find_camera(request.log);
  if (camera == nullptr || !store_.ring().recovered()) {
    send(FetchEnded{request.ticket});
  } else if (fetches_.try_emplace(request.ticket, OpenFetch{PinnedCamera(*camera), request.entries, request.replay})
                 .second) {
    serve_timer_->set(host_.now());  // once for all the requests that came together
  }
  return {};
}

void EntryServer::send_entry(uint64_t ticket, OpenFetch& fetch, const Entry& entry) {
  if (latest_capture_of(entry.header) > released_through_()) {
    fetch.has_withheld = true;
    fetch.rest.first = fetch.rest.end;  // those after it reached their agent no sooner
    return;
  }
  send(FetchedEntry{ticket, entry.header}, entry.payload);
  store_.note_sent(entry.payload.size());
  place_.note_sent(entry.payload.size(), host_.now());
}

void EntryServer::serve() {
  const MachineTime now = host_.now();
  for (auto next = fetches_.begin(); next != fetches_.end();) {
    auto& [ticket, fetch] = *next;
    const Obstacle obstacle = serve(ticket, fetch, now);
    if (obstacle == Obstacle::wire) return;
    if (obstacle == Obstacle::none && fetch.reads == 0) {
      send(FetchEnded{ticket, fetch.has_withheld});
      next = fetches_.erase(next);
    } else {
      ++next;
    }
  }
}

EntryServer::Obstacle EntryServer::serve(uint64_t ticket, OpenFetch& fetch, MachineTime now) {
  Range& rest = fetch.rest;
  Obstacle obstacle = Obstacle::none;
  std::vector<Store::Wanted> wanted;
  size_t wanted_bytes = 0;
  while (rest.first < rest.end && obstacle == Obstacle::none) {
    const std::optional<StoredCamera::Item> item = fetch.camera->first_from(rest.start());
    if (!item || item->position >= rest.limit()) {
      rest.first = rest.end;
    } else if (item->held.in_memory == nullptr &&
               reading_bytes_ + wanted_bytes >= std::min(flow_.window(), kMaxReadingBytes)) {
      obstacle = Obstacle::disk;
    } else if (store_.overload().puts_off(precedence_of(fetch, item->held.time))) {
      serve_timer_->set(now + Governor::kSampleInterval / 2);
      obstacle = Obstacle::wire;
    } else if (!flow_.may_send(precedence_of(fetch, item->held.time), now) ||
               !place_.may_send(precedence_of(fetch, item->held.time), now)) {
      obstacle = Obstacle::wire;
    } else if (const Entry* entry = item->held.in_memory) {
      rest.first = item->position.index + 1;
      send_entry(ticket, fetch, *entry);
    } else {
      wanted.push_back({&*fetch.camera, item->position});
      wanted_bytes += kRecordHeaderBytes + item->held.payload_bytes;
      rest.first = item->position.index + 1;
      if (wanted.size() == kEntriesPerRead)
        read(ticket, fetch, std::exchange(wanted, {}), std::exchange(wanted_bytes, 0));
    }
  }
  if (!wanted.empty()) read(ticket, fetch, std::move(wanted), wanted_bytes);
  return obstacle;
}

Precedence EntryServer::precedence_of(const OpenFetch& fetch, ClusterTime time) const {
  const ClusterTime at_risk = store_.ring().at_risk();
  if (at_risk != ClusterTime{} && time < at_risk + kExpiryWarning) return Precedence::expiring;
  return fetch.replay ? Precedence::replay : Precedence::recorder;
}

void EntryServer::read(uint64_t ticket, OpenFetch& fetch, std::vector<Store::Wanted> wanted, size_t bytes) {
  ++fetch.reads;
  reading_bytes_ += bytes;
  auto deliver = [this, ticket, bytes](const std::vector<std::optional<Entry>>& entries) {
    reading_bytes_ -= bytes;
    if (const auto open = fetches_.find(ticket); open != fetches_.end() && open->second.reads > 0) {
      --open->second.reads;
      for (const std::optional<Entry>& entry : entries) {
        if (entry) send_entry(ticket, open->second, *entry);
      }
    }
    serve_timer_->set(host_.now());
  };
  store_.read(std::move(wanted), lifetime_.guard(std::move(deliver)));
}

}  // namespace framealign
