#include "node/catalog/catalog_port.h"

#include <algorithm>

#include "node/catalog/manifest_rights.h"

namespace framealign {
namespace {

using From = NodeCatalog::From;

// What a slow follower is owed waits as keys, so it costs no more than the catalog's size.
constexpr size_t kMostQueuedBytes = size_t{1} << 20;
constexpr size_t kNewsBytes = size_t{256} << 10;

// Leaves out the cameras that fail `is_allowed`. A malformed manifest stays as it is.
void restrict_manifest(CatalogRecord& record, const Catalog::CameraFilter& is_allowed, bool keeps_secret) {
  std::optional<Manifest> manifest = body_of<Manifest>(record);
  if (!manifest) return;
  const size_t runs =
      std::erase_if(manifest->runs, [&](const ManifestRun& run) { return !is_allowed(run.camera); }) +
      std::erase_if(manifest->expected, [&](const ExpectedFrames& frames) { return !is_allowed(frames.camera); });
  const auto is_forbidden_name = [&](const std::string& each) {
    return each.find_first_of("*?[") == std::string::npos && !is_allowed(each);
  };
  const size_t names =
      std::erase_if(manifest->may_begin, is_forbidden_name) + std::erase_if(manifest->key_cameras, is_forbidden_name);
  const bool had_secret = !keeps_secret && std::exchange(manifest->spool_secret, 0) != 0;
  if (runs + names > 0 || had_secret) record = make_record(record.key, record.version, *manifest);
}

// Notes its key in it, and leaves out the predecessors that the key may not close.
void bind_to_key(CatalogRecord& record, const Identity& author, const Catalog& catalog) {
  std::optional<Manifest> manifest = body_of<Manifest>(record);
  if (!manifest) return;
  const size_t strangers = std::erase_if(manifest->predecessors, [&](SourceId source) {
    return !may_speak_for(catalog, source, author, manifest->spool_secret);
  });
  if (std::exchange(manifest->key_cameras, author.cameras) != author.cameras || strangers > 0)
    record = make_record(record.key, record.version, *manifest);
}

}  // namespace

CatalogPort::~CatalogPort() {
  if (is_watching_) catalog_.remove_watcher(*this);
}

bool CatalogPort::handles(const Message& message) {
  const auto type = static_cast<MessageType>(message.type);
  return type == CatalogNews::kType || type == FollowCatalog::kType || type == HoldReminders::kType;
}

Result<> CatalogPort::on_message(const Message& message) {
  Result<> outcome =
      wire::dispatch<CatalogNews, FollowCatalog, HoldReminders>(message, [this](auto& body) { return handle(body); });
  const bool has_more_to_say = has_answered_ || request_ || !unconfirmed_.empty();
  if (has_more_to_say && !std::exchange(is_watching_, true)) catalog_.add_watcher(*this);
  return outcome;
}

Result<> CatalogPort::handle(CatalogNews& news) {
  for (CatalogRecord& record : news.records) {
    if (Result<> taken = take(record); !taken) return taken;
  }
  for (const Watermark& watermark : news.watermarks) {
    if (Result<> taken = take(watermark); !taken) return taken;
  }
  confirm_records();
  return {};
}

Result<> CatalogPort::handle(HoldReminders& reminders) {
  if (!link_.peer().may(Action::publish)) return failure("this key may not publish");
  if (reminders.holds.size() > HoldReminders::kMost) return failure("it tells of too many holds");
  for (Hold& hold : reminders.holds) {
    if (catalog_.catalog().version_of({RecordKind::hold, hold.id}) > 0) continue;
    const Result<CatalogRecord> record = record_of_reminder(std::move(hold), link_.peer());
    if (!record) return tl::unexpected(record.error());
    // A full catalog must not keep an agent from saving frames.
    if (catalog_.has_room_for_reminders()) std::ignore = catalog_.take(*record);
  }
  return {};
}

Result<> CatalogPort::take(CatalogRecord& record) {
  const Identity& peer = link_.peer();
  if (record.key.kind == RecordKind::manifest) {
    if (!peer.may(Action::publish)) return failure("this key may not publish");
    if (source_ != 0 && source_ != record.key.author) return failure("a link speaks for only one source");
    const uint64_t secret = body_of<Manifest>(record).value_or(Manifest{}).spool_secret;
    if (!may_speak_for(catalog_.catalog(), record.key.author, peer, secret) ||
        catalog_.is_a_leap({record.key, record.version}))
      return failure("this key may not replace that source's manifest");
    source_ = record.key.author;
    bind_to_key(record, peer, catalog_.catalog());
    restrict_manifest(
        record, [&](const std::string& camera) { return peer.may(Action::publish, camera); }, /*keeps_secret=*/true);
  } else if (!peer.may(Action::administer) && !peer.may(Action::act_as_node)) {
    return failure("only an admin's key may close a source or a hold");
  }
  // A full catalog must not keep an agent from saving frames.
  if (record.key.kind == RecordKind::manifest && !has_room_for(catalog_, record, peer)) {
    const std::optional<Manifest> manifest = body_of<Manifest>(record);
    if (manifest && manifest->well_formed()) catalog_.note_refused(record.key, manifest->machine);
    return {};
  }
  return catalog_.take(record, From::author).map([&](bool /*is_news*/) { unconfirmed_[record.key] = record.version; });
}

Result<> CatalogPort::take(const Watermark& watermark) {
  if (source_ == 0 || watermark.source != source_) return failure("a watermark must follow its source's manifest");
  return catalog_.take(watermark, From::author).map([this](bool /*is_news*/) {
    if (CalledClosed called{catalog_.catalog().claims_to_close(source_)}; !called.by.empty()) wire::send(link_, called);
    const HoldTerms& terms = catalog_.hold_terms();
    if (std::exchange(hold_terms_told_, terms.edition()) != terms.edition())
      wire::send(link_, terms.reminders_for(link_.peer()));
  });
}

Result<> CatalogPort::handle(const FollowCatalog& request) {
  const Identity& peer = link_.peer();
  const bool only_sources = !request.as_node && std::ranges::all_of(request.kinds, [](RecordKind kind) {
    return kind == RecordKind::manifest || kind == RecordKind::source_closure;
  });
  if (!peer.may(Action::view_status) && !(only_sources && peer.may(Action::watch)))
    return failure("this key may not follow that part of the catalog");
  request_ = request;
  send_news();
  return {};
}

bool CatalogPort::is_told(RecordKind kind, From from) const {
  if (follows_as_node_) return from == From::author;
  return std::ranges::find(kinds_, kind) != kinds_.end();
}

void CatalogPort::on_record(RecordKey key, From from) {
  if (is_told(key.kind, from)) owed_records_.insert(key);
}

void CatalogPort::on_watermark(SourceId source, From from) {
  if (is_told(RecordKind::manifest, from)) owed_watermarks_.insert(source);
}

void CatalogPort::flush() {
  confirm_records();
  send_news();
}

void CatalogPort::confirm_records() {
  CatalogKept kept;
  std::erase_if(unconfirmed_, [&](const auto& published) {
    const bool is_kept = catalog_.version_on_disk(published.first) >= published.second;
    if (is_kept) kept.records.push_back({published.first, published.second});
    return is_kept;
  });
  if (!kept.records.empty()) wire::send(link_, kept);
}

bool CatalogPort::may_see(const std::string& camera) const {
  return link_.peer().may(Action::view_status) || link_.peer().may(Action::watch, camera);
}

CatalogRecord CatalogPort::visible_part_of(const CatalogRecord& record) const {
  CatalogRecord visible = record;
  if (record.key.kind == RecordKind::manifest && !link_.peer().may(Action::act_as_node))
    restrict_manifest(visible, std::bind_front(&CatalogPort::may_see, this), /*keeps_secret=*/false);
  return visible;
}

void CatalogPort::begin_answer(const FollowCatalog& request) {
  kinds_ = request.kinds;
  follows_as_node_ = request.as_node;
  unanswered_ = request.number;
  std::map<RecordKey, uint64_t> known;
  for (const auto& [key, version] : request.known) known[key] = version;
  for (const auto& [key, record] : catalog_.catalog().records()) {
    if (!is_told(key.kind, From::author)) continue;
    if (record.version > known[key]) owed_records_.insert(key);
    if (key.kind == RecordKind::manifest &&
        (record.version > known[key] || !has_answered_ || catalog_.catalog().is_open(key.author)))
      owed_watermarks_.insert(key.author);
  }
  has_answered_ = true;
}

CatalogNews CatalogPort::take_some_news() {
  CatalogNews news;
  size_t bytes = 0;
  const auto& records = catalog_.catalog().records();
  while (bytes < kNewsBytes && !owed_records_.empty()) {
    const auto record = records.find(owed_records_.extract(owed_records_.begin()).value());
    if (record != records.end())
      bytes += wire::encoded_size(news.records.emplace_back(visible_part_of(record->second)));
  }
  while (bytes < kNewsBytes && !owed_watermarks_.empty()) {
    Watermark watermark = catalog_.watermark_of(owed_watermarks_.extract(owed_watermarks_.begin()).value());
    std::erase_if(watermark.progress, [this](const RunProgress& run) { return !may_see(run.camera); });
    if (watermark.number > 0) bytes += wire::encoded_size(news.watermarks.emplace_back(std::move(watermark)));
  }
  if (owed_records_.empty() && owed_watermarks_.empty()) news.answers = std::exchange(unanswered_, 0);
  return news;
}

void CatalogPort::send_news() {
  if (request_ && catalog_.has_read_its_file()) {
    begin_answer(*request_);
    request_.reset();
  }
  while (!owed_records_.empty() || !owed_watermarks_.empty() || unanswered_ != 0) {
    if (link_.queued_bytes() > kMostQueuedBytes) return catalog_.flush_soon();
    wire::send(link_, take_some_news());
  }
}

}  // namespace framealign
