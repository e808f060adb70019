#include "agent/uplink/announcer.h"

#include <algorithm>
#include <ranges>

#include "base/core/track_name.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

// A long manifest that keeps changing must not take a thin uplink from the frames.
constexpr double kManifestBytesPerSecond = 16 << 10;
constexpr Duration kBurst = 500ms;  // of that rate
constexpr size_t kMostOutlived = 1024;

}  // namespace

void Announcer::note_key(std::vector<std::string> cameras) {
  key_cameras_ = std::move(cameras);
  note_what_may_begin();
}

void Announcer::expect_cameras(std::vector<std::string> names) {
  expected_cameras_ = {std::make_move_iterator(names.begin()), std::make_move_iterator(names.end())};
  note_what_may_begin();
}

void Announcer::note_what_may_begin() {
  const auto is_expected = [this](const ManifestRun& run) { return expected_cameras_.contains(camera_of(run.camera)); };
  std::vector<std::string> cameras = key_cameras_;
  if (!expected_cameras_.empty() && std::ranges::all_of(manifest_.runs, is_expected)) {
    cameras.clear();
    for (const std::string& name : expected_cameras_) cameras.insert(cameras.end(), {name, name + ".audio"});
  }
  has_news_ |= std::exchange(manifest_.may_begin, cameras) != cameras;
}

void Announcer::maintain(const Outlook& outlook, MachineTime now) {
  // A source that the nodes know of, and that its spool does not, could never be closed by a successor.
  const bool is_unnoted = outlook.lineage != nullptr && !outlook.lineage->has_tried_to_write();
  if (is_unnoted && book_.edition() == 0) return;
  if (outlook.lineage != nullptr && closing_version_ != 0 && kept_version_ >= closing_version_)
    outlook.lineage->note_predecessors_closed();
  const bool is_due = now >= next_watermark_;
  if (!is_due && now + kBurst < next_revision_) return;
  const std::vector<StoreLink*> stores = listeners();
  if (stores.empty()) return;
  revise(outlook, now);
  const auto is_behind = [this](const StoreLink* store) {
    return told_[store].connection != store->connection() || told_[store].version != manifest_.version;
  };
  if (is_due || std::ranges::any_of(stores, is_behind)) tell(stores, outlook, now);
}

void Announcer::say_goodbye(const Outlook& outlook, MachineTime now) {
  manifest_.said_goodbye = has_news_ = true;
  revise(outlook, now);
  std::vector<StoreLink*> stores;
  for (const auto& [name, store] : stores_) stores.push_back(store.get());
  tell(stores, outlook, now);
}

bool Announcer::on_called_closed(const CalledClosed& called) {
  bool is_news = false;
  std::vector<uint64_t>& outlived = manifest_.outlived;
  for (const uint64_t closer : called.by) {
    if (std::ranges::find(outlived, closer) != outlived.end()) continue;
    if (outlived.size() == kMostOutlived) outlived.erase(outlived.begin());
    outlived.push_back(closer);
    has_news_ = is_news = true;
  }
  return is_news;
}

void Announcer::on_kept(const CatalogKept& kept) {
  for (const RecordVersion& record : kept.records) kept_version_ = std::max(kept_version_, record.version);
}

// An operator ends a hold without raising its version.
void Announcer::on_reminders(const HoldReminders& reminders) {
  const auto rank = [](const Hold& hold) { return std::pair(hold.version, !hold.is_open()); };
  for (const Hold& hold : reminders.holds) {
    if (holds_.size() == HoldReminders::kMost)
      std::erase_if(holds_, [](const auto& each) { return !each.second.is_open(); });
    if (holds_.size() == HoldReminders::kMost && !holds_.contains(hold.id)) continue;
    if (Hold& known = holds_[hold.id]; rank(hold) > rank(known)) known = hold;
  }
}

void Announcer::inherit_holds(const HoldReminders& reminders) {
  on_reminders(reminders);
  for (StoreLink* store : listeners()) remind(*store);
}

LastWord Announcer::last_word_by(MachineTime time) const {
  return {manifest_.source, std::max(last_watermark_ + 1, static_cast<uint64_t>((time - began_) / 1ms))};
}

HoldReminders Announcer::open_holds() const {
  HoldReminders reminders;
  std::ranges::copy_if(holds_ | std::views::values, std::back_inserter(reminders.holds), &Hold::is_open);
  return reminders;
}

void Announcer::remind(StoreLink& store) const {
  if (const HoldReminders reminders = open_holds(); !reminders.holds.empty()) store.send(reminders);
}

void Announcer::revise(const Outlook& outlook, MachineTime now) {
  const auto set = [this]<class T>(T& field, const T& value) {
    if (field == value) return;
    field = value;
    has_news_ = true;
  };
  if (std::exchange(book_edition_, book_.edition()) != book_.edition()) {
    lists_all_ = book_.list_in(manifest_);
    note_what_may_begin();
    has_news_ = true;
  }
  if (outlook.lineage != nullptr) {
    set(manifest_.predecessors, outlook.lineage->predecessors().sources);
    set(manifest_.generation, outlook.lineage->predecessors().generation);
    set(manifest_.spool_secret, outlook.lineage->predecessors().secret);
  }
  set(manifest_.last_words, std::vector(outlook.last_words.begin(), outlook.last_words.end()));
  set(manifest_.spool_unusable, outlook.spool_unusable);
  set(manifest_.expected, outlook.expected);
  set(manifest_.jumps, jumps_.jumps());
  set(manifest_.predecessors_listed, manifest_.predecessors_listed || (outlook.has_listed_the_spool && lists_all_));
  if (manifest_.began == ClusterTime{}) set(manifest_.began, outlook.began);
  if (!std::exchange(has_news_, false)) return;
  ++manifest_.version;
  if (manifest_.predecessors_listed && closing_version_ == 0) closing_version_ = manifest_.version;
  record_ = record_of(manifest_);
  next_revision_ = std::clamp(next_revision_, now, now + kBurst) +
                   from_seconds(static_cast<double>(record_.body.size()) / kManifestBytesPerSecond);
}

// Those that are slow to answer come last, but are better than none.
std::vector<StoreLink*> Announcer::listeners() const {
  std::vector<StoreLink*> stores;
  for (const Member* member : rank_members(view_, manifest_.machine)) {
    if (StoreLink* store = stores_.find(member->name); store != nullptr && store->best().up())
      stores.push_back(&store->best());
  }
  std::ranges::stable_partition(stores, &StoreLink::answers);
  stores.resize(std::min(stores.size(), kCandidates));
  return stores;
}

void Announcer::tell(const std::vector<StoreLink*>& stores, const Outlook& outlook, MachineTime now) {
  next_watermark_ = now + Watermark::kInterval;
  last_watermark_ = last_word_by(now).watermark;
  CatalogNews news{.watermarks = {{.source = manifest_.source,
                                   .version = manifest_.version,
                                   .number = last_watermark_,
                                   .through = lists_all_ ? outlook.through : ClusterTime{},
                                   .progress = book_.progress(),
                                   .sent = outlook.present}}};
  for (RunProgress& run : news.watermarks.front().progress) run.is_still = outlook.stills.contains(run.camera);
  for (StoreLink* store : stores) {
    const Told before = std::exchange(told_[store], {store->connection(), manifest_.version});
    const bool has_manifest = before.connection == store->connection() && before.version == manifest_.version;
    if (before.connection != store->connection()) remind(*store);
    news.records.assign(has_manifest ? 0 : 1, record_);
    store->send(news);
  }
}

}  // namespace framealign
