#include "cluster/links/mark_book.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {
namespace {
constexpr uint64_t kVersionsInAMillisecond = uint64_t{1} << 20;
constexpr size_t kMostEarlierVersions = 64;  // more than can be stored while one edit waits for its turn
}  // namespace

void MarkBook::Keeper::on_down() {
  has_answered = false;
  known.clear();
}

Result<> MarkBook::Keeper::handle(Message& message) {
  return wire::dispatch<CatalogNews, CatalogKept>(message, [this]<class T>(const T& body) {
    for (const auto& record : body.records) {
      // A node confirms only what it is sent, so it is sent this even if another node has passed it on.
      const auto own = book_.published_.find(record.key);
      if (std::is_same_v<T, CatalogNews> && own != book_.published_.end() && own->second == record.version) continue;
      uint64_t& version = (std::is_same_v<T, CatalogNews> ? known : kept)[record.key];
      version = std::max(version, record.version);
    }
    if constexpr (std::is_same_v<T, CatalogNews>) {
      std::ignore = book_.catalog_.merge(body, host().now());
      book_.follow_catalog();
      if (body.answers != 0) has_answered = true;
      answered = std::max(answered, body.answers);
      send_what_it_lacks();
    }
    return Result<>();
  });
}

void MarkBook::Keeper::send_what_it_lacks() {
  if (!has_answered) return;
  for (const auto& [key, record] : book_.catalog_.records()) {
    if (std::exchange(known[key], record.version) < record.version) send(CatalogNews{{record}});
  }
}

void MarkBook::Keeper::ask(std::vector<RecordVersion> known_here) {
  send(FollowCatalog{book_.question_, {Mark::kKind, Playlist::kKind}, std::move(known_here)});
}

MarkBook::MarkBook(Host& host, std::string name)
    : host_(host),
      hello_{.purpose = Purpose::control, .name = std::move(name), .instance = host.random()},
      keepers_([this](const Address& address) { return std::make_unique<Keeper>(*this, address); }) {}

void MarkBook::maintain(const View& view) {
  keepers_.follow(view);
  keepers_.maintain(host_.now());
  for (const Member& member : view.members) keepers_.to(member);
  const auto is_unheard = [this](const Member& member) { return !keepers_.to(member).has_answered; };
  has_read_all_ |= !std::ranges::all_of(view.members, is_unheard) && !may_hide_records(view.members, is_unheard);
}

void MarkBook::stand_in_for_members(std::map<MarkId, Mark> marks) {
  marks_ = std::move(marks);
  has_read_all_ = true;
}

void MarkBook::follow_catalog() {
  if (followed_revision_ == catalog_.revision()) return;
  for (const RecordKey key : surplus_deletions_in(catalog_)) {
    catalog_.forget(key);
    published_.erase(key);
    for (const auto& [name, keeper] : keepers_) {
      keeper->known.erase(key);
      keeper->kept.erase(key);
    }
  }
  followed_revision_ = catalog_.revision();
  marks_ = marks_in(catalog_);
  playlists_ = playlists_in(catalog_);
  for (const auto& [name, keeper] : keepers_) keeper->send_what_it_lacks();
}

// Two gateways that change one record at once must not choose one version, or the nodes would never agree.
RecordVersion MarkBook::publish(CatalogRecord record, uint64_t above) {
  const auto milliseconds = static_cast<uint64_t>(host_.wall_now().time_since_epoch() / 1ms);
  const uint64_t least = std::max({milliseconds * kVersionsInAMillisecond, catalog_.version_of(record.key), above}) + 1;
  record.version =
      std::exchange(version_to_give_, std::nullopt).value_or(least + host_.random() % kVersionsInAMillisecond);
  invariant(catalog_.merge(record) == true);
  published_[record.key] = record.version;
  follow_catalog();
  return {record.key, record.version};
}

bool MarkBook::has(RecordKey key) const {
  return key.kind == Mark::kKind ? marks_.contains(key.author) : playlists_.contains(key.author);
}

void MarkBook::put_again(RecordKey key) {
  if (!has(key)) {
    remove(key);
  } else if (key.kind == Mark::kKind) {
    put(key.author, marks_.at(key.author));
  } else {
    put(key.author, playlists_.at(key.author));
  }
}

std::vector<uint64_t> MarkBook::versions_behind(RecordKey key) const {
  if (!has(key)) return {};
  std::vector<uint64_t> versions =
      key.kind == Mark::kKind ? marks_.at(key.author).earlier_versions : playlists_.at(key.author).earlier_versions;
  versions.push_back(catalog_.version_of(key));
  if (versions.size() > kMostEarlierVersions) versions.erase(versions.begin());
  return versions;
}

bool MarkBook::is_stored_by_a_majority(RecordVersion record) const {
  const auto keeps_it = [&](const auto& each) {
    const auto kept = each.second->kept.find(record.key);
    return kept != each.second->kept.end() && kept->second >= record.version;
  };
  return std::cmp_greater(2 * std::ranges::count_if(keepers_, keeps_it), keepers_.members().size()) &&
         is_stored(record);
}

uint64_t MarkBook::ask_members() {
  ++question_;
  for (const auto& [name, keeper] : keepers_) {
    if (keeper->up()) keeper->ask(keeper->has_answered ? catalog_.versions() : std::vector<RecordVersion>());
  }
  return question_;
}

bool MarkBook::has_a_majority_answered(uint64_t question) const {
  const auto has_answered = [&](const auto& each) { return each.second->answered >= question; };
  return std::cmp_greater(2 * std::ranges::count_if(keepers_, has_answered), keepers_.members().size());
}

size_t MarkBook::copies_needed() const { return std::clamp(keepers_.members().size(), size_t{1}, kCopies); }

bool MarkBook::can_store() const {
  const auto answering = std::ranges::count_if(keepers_, [](const auto& each) { return each.second->has_answered; });
  return has_read_all_ && std::cmp_greater_equal(answering, copies_needed());
}

bool MarkBook::is_stored(RecordVersion record) const {
  size_t copies = 0;
  Dispersal stored;
  Dispersal in_reach;
  for (const auto& [name, keeper] : keepers_) {
    if (keeper->has_answered) in_reach.add(keeper->location());
    const auto kept = keeper->kept.find(record.key);
    if (kept == keeper->kept.end() || kept->second < record.version) continue;
    ++copies;
    stored.add(keeper->location());
  }
  return copies >= copies_needed() && stored.widest() >= in_reach.widest();
}

}  // namespace framealign
