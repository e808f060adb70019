#include "media/router/pair_book.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign::media {
namespace {
constexpr Duration kToldWithin = 4s;  // which outlasts a link's timeout
}

// A node may have lost its disk.
void PairBook::Witness::on_up() {
  if (!has(Feature::archives)) return;
  send(FollowCatalog{.kinds = {kKind}});
  for (const auto& [key, version] : owner_.taken_) {
    if (version > 0) send(CatalogNews{{owner_.known_.records().at(key)}});
  }
}

Result<> PairBook::Witness::handle(Message& message) {
  return wire::dispatch<CatalogNews, CatalogKept>(message, [this]<class T>(const T& body) -> Result<> {
    if constexpr (std::is_same_v<T, CatalogNews>) {
      has_answered |= body.answers != 0;
      owner_.hear(body);
    }
    return {};
  });
}

PairBook::PairBook(Host& host, std::string pair, std::string router, std::function<void()> on_news)
    : host_(host),
      pair_(std::move(pair)),
      hello_{.purpose = Purpose::control, .name = std::move(router), .instance = host.random()},
      on_news_(std::move(on_news)),
      witnesses_([this](const Address& address) { return std::make_unique<Witness>(*this, address); }) {}

void PairBook::maintain(const View& view) {
  witnesses_.follow(view);
  for (const Member& member : view.members) witnesses_.to(member);
  witnesses_.maintain(host_.now());
  const auto is_unheard = [this](const Member& member) { return !witnesses_.to(member).has_answered; };
  has_read_all_ |= !std::ranges::all_of(view.members, is_unheard) && !may_hide_records(view.members, is_unheard);
  end_waits();
}

Result<> PairBook::check_ready() const {
  const auto is_up = [](const auto& each) { return each.second->up(); };
  const auto takes_records = [](const auto& each) { return each.second->has(Feature::archives); };
  if (has_read_all_ && std::ranges::any_of(witnesses_, takes_records)) return {};
  if (std::ranges::any_of(witnesses_, is_up) && std::ranges::none_of(witnesses_, takes_records))
    return failure("a pair of routers needs the nodes' new protocol; run `framealign upgrade --commit`");
  return failure("too few nodes answer to share the state of pair {}", pair_);
}

RecordKey PairBook::key_of(const std::string& destination, Part part) const {
  return {kKind, hash_of(bytes_of(destination), hash_of(bytes_of(pair_), static_cast<uint64_t>(part)))};
}

void PairBook::hear(const CatalogNews& news) {
  for (const CatalogRecord& record : news.records) {
    if (record.key.kind != kKind || !known_.merge(record)) continue;
    passed_on_[record.key] = std::max(passed_on_[record.key], record.version);
  }
  end_waits();
  on_news_();
}

std::optional<SharedRoute> PairBook::route_of(const std::string& destination) const {
  const auto found = known_.records().find(key_of(destination, Part::route));
  std::optional<SharedRoute> route =
      found != known_.records().end() ? body_of<SharedRoute>(found->second) : std::nullopt;
  return route && check_name(route->camera) && plausible_time(route->from) ? route : std::nullopt;
}

std::optional<SharedRoute> PairBook::take_route(const std::string& destination) {
  const RecordKey key = key_of(destination, Part::route);
  const uint64_t version = known_.version_of(key);
  return std::exchange(taken_[key], version) < version ? route_of(destination) : std::nullopt;
}

void PairBook::take_stance(const std::string& destination, const std::function<bool(const Stance&)>& take) {
  const RecordKey key = key_of(destination, Part::stance);
  const uint64_t version = known_.version_of(key);
  if (taken_[key] >= version) return;
  const std::optional<Stance> stance = body_of<Stance>(known_.records().at(key));
  const bool is_sound = stance && stance->version == version && stance->well_formed();
  if (!is_sound)
    host_.log(Severity::warning, fmt::format("the pair's word of {} is damaged, so it is live", destination));
  if (take(is_sound ? *stance : Stance{version})) taken_[key] = version;
}

void PairBook::read_again(const std::string& destination) {
  for (const Part part : {Part::route, Part::stance}) taken_.erase(key_of(destination, part));
}

uint32_t PairBook::revision_of(const std::string& destination) const {
  return static_cast<uint32_t>(order_of(known_.version_of(key_of(destination, Part::stance))));
}

void PairBook::tell(const std::string& destination, const SharedRoute& route) {
  const RecordKey key = key_of(destination, Part::route);
  publish(make_record(key, version_of_an_order(route.from, host_.random(), known_.version_of(key)), route));
}

void PairBook::tell(const std::string& destination, const Stance& stance) {
  publish(make_record(key_of(destination, Part::stance), stance.version, stance));
}

void PairBook::publish(const CatalogRecord& record) {
  if (known_.merge(record) != true) return;
  taken_[record.key] = record.version;
  for (const auto& [name, witness] : witnesses_) {
    if (witness->has(Feature::archives)) witness->send(CatalogNews{{record}});
  }
}

void PairBook::when_told(const std::string& destination, Done done) {
  Wait& wait = waits_.emplace_back(Wait{{}, host_.now() + kToldWithin, std::move(done)});
  for (const Part part : {Part::route, Part::stance})
    wait.records.push_back({key_of(destination, part), known_.version_of(key_of(destination, part))});
  end_waits();
}

void PairBook::end_waits() {
  const auto is_passed_on = [this](const RecordVersion& record) { return passed_on_[record.key] >= record.version; };
  for (Wait& wait : std::exchange(waits_, {})) {
    if (std::ranges::all_of(wait.records, is_passed_on)) {
      wait.done({});
    } else if (host_.now() > wait.deadline) {
      wait.done(failure("this router has obeyed, but no node has passed that on to the other"));
    } else {
      waits_.push_back(std::move(wait));
    }
  }
}

}  // namespace framealign::media
