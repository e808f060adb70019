#include "playout/ledger/ledger_reader.h"

#include "cluster/links/view_follower.h"
#include "playout/ledger/fetcher.h"
#include "playout/ledger/lister.h"
#include "time/clock/day_map.h"

namespace framealign {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kGatherAnswers = 2ms;   // the members' answers to one round come together
constexpr Duration kGatherEntries = 20ms;  // of fetches that have yet to end

class ClusterReader final : public LedgerReader, private LedgerLink::Observer {
 public:
  ClusterReader(Host& host, const LedgerOptions& options, std::unique_ptr<ClusterClock> clock,
                std::function<void()> on_change)
      : host_(host),
        hello_{.purpose = Purpose::ledger,
               .name = options.name,
               .instance = options.instance != 0 ? options.instance : host.random()},
        on_change_(std::move(on_change)),
        clock_(std::move(clock)),
        follower_(host, options.nodes, hello_, [this] { on_view(); }),
        stores_(std::bind_front(&ClusterReader::link_to, this)),
        archives_(std::bind_front(&ClusterReader::link_to, this)),
        lister_(host, stores_, archives_, options.also_follows),
        fetcher_(host, lister_, options.replay),
        review_timer_(host.make_timer([this] { review(); })),
        ticker_(host, kPollInterval, [this] { tick(); }) {
    lister_.set_replay(options.replay);
  }

  void list(LedgerQuery query) override {
    has_query_ = true;
    follow_archives();
    lister_.list(std::move(query));
  }
  const Listing& listing() const override { return lister_.listing(); }
  void drop(const RunKey& run) override { lister_.drop(run); }

  void fetch(const std::string& camera, Range entries, Fetched done) override {
    start_fetch(camera, entries, false,
                [done = std::move(done)](std::vector<Entry> all, bool /*is_last*/) { done(std::move(all)); });
  }
  void fetch_in_step(const std::string& camera, Range entries, FetchedSome take) override {
    start_fetch(camera, entries, true, std::move(take));
  }

  const Catalog& catalog() const override { return lister_.catalog(); }

  void publish(const CatalogRecord& record) override {
    lister_.note_own(published_[record.key] = record);
    for (const auto& [name, store] : stores_) {
      if (store->has(Feature::archives)) store->send(CatalogNews{{record}});
    }
  }

  void set_replay(bool replay) override {
    lister_.set_replay(replay);
    fetcher_.set_replay(replay);
  }
  void set_starting(bool is_starting) override { fetcher_.set_starting(is_starting); }
  void report(const OutputReport& report) override { follower_.report(report); }

  void add_paths_to(OutputReport& report) override {
    for (const auto& [name, store] : stores_) {
      if (!stores_.departed(name)) report.process.links.push_back(store->take_report(host_.now()));
    }
    keep_worst_links(report.process.links);
    report.depends_on_one_node = clock_->depends_on_one_node();
  }

  std::optional<ClockReading> now() const override { return clock_->at(host_.now()); }
  std::optional<Skip> measure_skip() const override { return clock_->measure_skip(); }
  void note_used(uint32_t era, ClusterTime time) override { clock_->note_used(era, time); }
  const View& view() const override { return view_; }
  uint64_t cluster() const override { return follower_.cluster(); }
  std::optional<bool> continues(uint64_t cluster) const override { return follower_.continues(cluster); }

  std::string problem() const override {
    if (!follower_.in_touch()) return follower_.problem();
    std::string problem;
    for (const auto& [name, store] : stores_) {
      if (store->up()) return {};
      if (problem.empty()) problem = store->problem();
    }
    return problem;
  }

 private:
  std::unique_ptr<LedgerLink> link_to(const Address& address) {
    return std::make_unique<LedgerLink>(host_, address, hello_, static_cast<Observer&>(*this));
  }

  void start_fetch(const std::string& camera, Range entries, bool in_step, FetchedSome take) {
    fetcher_.fetch(camera, entries, in_step, std::move(take));
    if (fetcher_.has_finished()) review_by(host_.now() + kGatherAnswers);
  }

  void follow_archives() {
    if (has_query_ && archives_.follow(catalog())) lister_.on_archives_changed();
  }

  // Nodes keep the time of day only for as long as their rings have frames of it.
  void update_view() {
    view_ = follower_.view();
    if (archived_day_.lines.empty() || view_.day_lines.empty()) return;
    if (archived_day_.lines.back().start <= view_.day_lines.back().start)
      set_day_map(view_, merged(day_map_of(view_), archived_day_));
  }

  void on_view() {
    update_view();
    clock_->follow(view());
    if (stores_.follow(view())) lister_.on_members_changed();
    for (const Member& member : view().members) stores_.to(member);
    has_news_ = true;
    review_by(host_.now());
  }

  void tick() {
    const MachineTime machine = host_.now();
    follower_.maintain(machine);
    stores_.maintain(machine);
    archives_.maintain(machine);
    fetcher_.maintain(machine);
    const std::string latest_problem = problem();
    has_news_ |= std::exchange(problem_, latest_problem) != latest_problem;
    const std::optional<ClockReading> reading = now();
    if (reading) lister_.note_time(*reading);
    has_news_ |= std::exchange(has_time_, reading.has_value()) != reading.has_value();
    is_stale_ = true;
    review();
    lister_.poll(reading ? std::optional(reading->earliest()) : std::nullopt);
  }

  void review_by(MachineTime time) {
    if (time < review_at_) review_timer_->set(review_at_ = time);
  }

  // A fetch that came back short is reported only once the listing says why, and none before the view can date it.
  void review() {
    review_at_ = MachineTime::max();
    const bool changed = (std::exchange(is_stale_, false) || lister_.has_new_refusals()) && lister_.review(view());
    if (!lister_.has_missed_a_view(view())) {
      for (Fetcher::Delivery& each : fetcher_.take_deliveries()) each.take(std::move(each.entries), each.is_last);
    }
    if (const std::optional<MachineTime> ready_by = lister_.ready_by()) {
      is_stale_ = true;
      review_by(*ready_by);
    }
    if (std::exchange(has_news_, false) || changed) on_change_();
  }

  void on_up(LedgerLink& store) override {
    lister_.on_up(store);
    if (archives_.notice_of(store) != nullptr || !store.has(Feature::archives)) return;
    for (const auto& [key, record] : published_) store.send(CatalogNews{{record}});
  }

  void on_down(LedgerLink& store) override {
    lister_.on_down(store);
    fetcher_.on_down(store);
    note_stale();
  }

  Result<> handle(LedgerLink& store, Inventory& inventory) override {
    note_stale();
    return lister_.handle(store, inventory);
  }

  Result<> handle(LedgerLink& store, const CatalogNews& news) override {
    if (news.answers != 0) note_stale();
    return lister_.handle(store, news).map([&] {
      if (!news.records.empty()) follow_archives();
    });
  }

  Result<> handle(LedgerLink& /*archive*/, const View& as_it_was) override {
    archived_day_ = trimmed(merged(archived_day_, day_map_of(as_it_was)), {});
    update_view();
    return {};
  }

  Result<> handle(LedgerLink& store, const FetchedEntry& fetched, Bytes payload) override {
    if (review_at_ == MachineTime::max()) review_by(host_.now() + kGatherEntries);
    return fetcher_.handle(store, fetched, std::move(payload));
  }

  Result<> handle(LedgerLink& store, const FetchEnded& ended) override {
    fetcher_.handle(store, ended);
    if (fetcher_.has_finished()) review_by(host_.now());
    return {};
  }

  void note_stale() {
    is_stale_ = true;
    review_by(host_.now() + kGatherAnswers);
  }

  Host& host_;
  Hello hello_;
  std::function<void()> on_change_;
  std::unique_ptr<ClusterClock> clock_;
  View view_;  // the follower's, with the time of day of all that the archives have
  DayMap archived_day_;
  ViewFollower follower_;
  LedgerLinks stores_;
  ArchiveLinks archives_;
  Lister lister_;
  Fetcher fetcher_;
  std::string problem_;
  std::map<RecordKey, CatalogRecord> published_;
  bool has_query_ = false;
  bool has_time_ = false;
  bool has_news_ = false;  // other than the listing's
  bool is_stale_ = false;  // the listing
  MachineTime review_at_ = MachineTime::max();
  std::unique_ptr<Timer> review_timer_;
  Ticker ticker_;
};

}  // namespace

void LedgerReader::fetch_in_step(const std::string& camera, Range entries, FetchedSome take) {
  fetch(camera, entries, [take = std::move(take)](std::vector<Entry> all) { take(std::move(all), true); });
}

const Catalog& LedgerReader::catalog() const {
  static const Catalog kEmpty;
  return kEmpty;
}

Result<std::unique_ptr<LedgerReader>> LedgerReader::open(Host& host, LedgerOptions options,
                                                         std::function<void()> on_change) {
  if (options.nodes.empty()) return failure("a reader needs the address of at least one node");
  if (auto valid = check_name(options.name); !valid) return failure("the reader's name: {}", valid.error());
  return ClusterClock::start(host, options.clock)
      .map([&](std::unique_ptr<ClusterClock> clock) -> std::unique_ptr<LedgerReader> {
        return std::make_unique<ClusterReader>(host, options, std::move(clock), std::move(on_change));
      });
}

}  // namespace framealign
