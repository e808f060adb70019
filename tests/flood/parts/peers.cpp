#include "flood/parts/peers.h"

#include <random>

namespace framealign::flood {
namespace {

constexpr RunId kRun = first_run_of(1);
constexpr size_t kLeastFrameBytes = 125;  // 0.1 to 0.3 Mbps
constexpr size_t kMostFrameBytes = 375;
constexpr size_t kMostQueuedBytes = size_t{8} << 20;

std::string name_of_camera(uint32_t camera) { return fmt::format("camera-{}", camera); }

}  // namespace

void Tally::add(const Tally& other) {
  for (const auto count : {&Tally::sent, &Tally::saved, &Tally::watched, &Tally::on_time, &Tally::to_record,
                           &Tally::recorded, &Tally::wrong})
    this->*count += other.*count;
  worst_age = std::max(worst_age, other.worst_age);
}

Stage::Stage(Host& host, const LoneNode& node, const NodeReport& report, MachineTime reported_at)
    : host(host),
      node(node),
      clock_offset(report.now.time_since_epoch() - reported_at.time_since_epoch()),
      era(report.view.era) {
  std::mt19937 random(1);
  for (size_t variant = 0; variant < payloads.size(); ++variant) {
    std::vector<std::byte> bytes(std::uniform_int_distribution(kLeastFrameBytes, kMostFrameBytes)(random));
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
    hashes[variant] = hash_of(bytes);
    payloads[variant] = Bytes::adopt(std::move(bytes));
  }
}

void Stage::check(uint32_t camera, const EntryHeader& header, const Bytes& payload) {
  const uint64_t hash = hashes[variant_of(camera, header.index)];
  if (header.hash != hash || hash_of(payload.view()) != hash) ++tally.wrong;
}

Peer::Peer(Host& host, const LoneNode& node, Purpose purpose) : link_(host, *this) {
  link_.connect(node.address());
  const bool wants_lane = node.has_lanes() && (purpose == Purpose::publish || purpose == Purpose::read);
  send(Hello{.purpose = purpose, .name = "flood", .instance = host.random(), .wants_lane = wants_lane});
}

Agent::Agent(Stage& stage, uint32_t first_camera, uint32_t end_camera, ClusterTime from, ClusterTime to)
    : Peer(stage.host, stage.node, Purpose::publish),
      stage_(stage),
      first_camera_(first_camera),
      end_camera_(end_camera),
      from_(from),
      to_(to) {
  for (uint32_t camera = first_camera; camera < end_camera; ++camera) send(Claim{camera, name_of_camera(camera), kRun});
}

void Agent::send_what_is_due() {
  const ClusterTime end = std::min(stage_.now(), to_);
  for (; from_ + kPeriod * next_index_ < end && queued_bytes() < kMostQueuedBytes; ++next_index_) {
    const ClusterTime time = from_ + kPeriod * next_index_;
    EntryHeader header{kRun, next_index_, next_index_, time, time, time, time};
    header.era = stage_.era;
    header.rate = {1s / kPeriod, 1};
    header.key = true;
    const uint32_t cameras = end_camera_ - first_camera_;
    for (uint32_t step = 0; step < cameras; ++step) {
      const uint32_t camera = first_camera_ + (step * 7919 % cameras);  // a real agent's come in no order
      const size_t variant = stage_.variant_of(camera, next_index_);
      header.hash = stage_.hashes[variant];
      send(Put{camera, true, header}, stage_.payloads[variant]);
    }
  }
}

void Agent::on_message(Message& message) {
  const std::optional<Receipt> receipt = as<Receipt>(message);
  if (!receipt) return;
  for (const SlotRange& saved : receipt->saved) stage_.tally.saved += saved.range.size();
}

Viewer::Viewer(Stage& stage, const std::vector<uint32_t>& cameras)
    : Peer(stage.host, stage.node, Purpose::read), stage_(stage) {
  for (const uint32_t camera : cameras)
    send(Subscribe{.slot = camera, .camera = name_of_camera(camera), .source = is_watched(camera)});
}

void Viewer::give_credit() {
  const ClusterTime now = stage_.now();
  send(Advance{++credits_, now - kDelay, now - kDelay + 1s, arrival_age(kDelay)});
}

void Viewer::on_message(Message& message) {
  const std::optional<Delivery> delivery = as<Delivery>(message);
  if (!delivery || !delivery->with_payload) return;
  stage_.check(delivery->slot, delivery->header, message.payload);
  if (delivery->header.instant < stage_.warm_from) return;
  const Duration age = stage_.now() - delivery->header.instant;
  stage_.tally.worst_age = std::max(stage_.tally.worst_age, age);
  stage_.tally.on_time += age < kDelay ? 1 : 0;
}

Recorder::Recorder(Stage& stage, const std::vector<uint32_t>& cameras)
    : Peer(stage.host, stage.node, Purpose::ledger), stage_(stage) {
  ListRuns query;
  for (const uint32_t camera : cameras) {
    if (is_recorded(camera)) tracks_[query.cameras.emplace_back(name_of_camera(camera))].camera = camera;
  }
  send(query);
}

void Recorder::poll() {
  if (open_fetches_ < kMaxOpenEntryFetches / 4) send(PollRuns{++polls_});
}

void Recorder::fetch_what_is_new(const Inventory& inventory) {
  for (const RunHolding& run : inventory.runs) {
    Track& track = tracks_.at(run.log);
    RangeSet listed;
    for (const SavedSpan& span : run.saved) listed.add({run.run, span.first, span.end});
    const RangeSet fresh = listed.without(track.asked);
    for (const Range& range : fresh.ranges()) {
      send(FetchEntries{by_ticket_.size(), run.log, range});
      by_ticket_.push_back(&track);
      ++open_fetches_;
    }
    track.asked.add(fresh);
  }
}

void Recorder::on_message(Message& message) {
  if (const auto fetched = as<FetchedEntry>(message)) {
    Track& track = *by_ticket_.at(fetched->ticket);
    const Range entry = Range::of(fetched->header.position());
    stage_.check(track.camera, fetched->header, message.payload);
    ++(track.got.contains(entry) ? stage_.tally.wrong : stage_.tally.recorded);
    track.got.add(entry);
  } else if (as<FetchEnded>(message)) {
    --open_fetches_;
  } else if (const auto inventory = as<Inventory>(message)) {
    fetch_what_is_new(*inventory);
  }
}

}  // namespace framealign::flood
