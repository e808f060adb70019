#include "agent/uplink/spool.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kOpenAgain = 500ms;
// Agents that share a machine and a name also start together, and each should send its own file.
constexpr Duration kStrayAfter = 5s;

}  // namespace

Spool::Spool(Host& host, const std::vector<std::shared_ptr<SpoolSource>>& sources, SpoolOwner owner, SourceId source)
    : host_(host), owner_(owner), source_(source) {
  for (const auto& each : sources) parts_.push_back({.source = each, .open_at = host.now() + kStrayAfter});
  open(parts_.front());
}

void Spool::open(Part& part) {
  const Result<Disk*> disk = part.source->open();
  part.open_at = host_.now() + kOpenAgain;
  part.open_problem = disk ? "" : disk.error();
  part.unread = !disk && part.source->may_hold_frames();
  part.done = disk && *disk == nullptr;
  if (disk && !part.done) part.file = std::make_unique<SpoolFile>(host_, **disk, part.source->name(), owner_);
  if (!part.file) return;
  if (&part == &parts_.front()) lineage_.emplace(host_, **disk, source_);
  if (Disk* note = part.source->open_note()) part.note = std::make_unique<NoteFile>(host_, *note);
  part.opened = part.open_at = host_.now();
  part.with_unread_sources = *disk;
  read_sources(part);
}

// Without its note, the list would close agents that are still running.
void Spool::read_sources(Part& part) {
  if (part.note && !part.note->has_been_read()) return;
  part.open_at = host_.now() + kOpenAgain;
  const auto last_agent = [this] { return lineage_ ? lineage_->last_predecessor() : std::nullopt; };
  const std::optional<SourceId> known = last_agent();
  if (lineage_ && !lineage_->add_sources_of(*part.with_unread_sources, part.source->name(), part.opened)) return;
  part.with_unread_sources = nullptr;
  const ProofOfEnd proof = part.note ? part.note->proof_of_its_writers_end() : ProofOfEnd::none;
  if (part.note && part.note->found()) inheritance_.add(*part.note->found(), proof);
  if (!lineage_) return;
  // The last agent may have written no note, so that any here is from an agent before it.
  inheritance_.add_unknown(lineage_->predecessors().last_words);
  const std::optional<SourceId> last = last_agent();
  if (last && last != known && proof != ProofOfEnd::lock)
    inheritance_.add_without_note(*last, lineage_->proof_of_last_end());
  lineage_->pass_on(inheritance_.last_words());
  lineage_->maintain();
}

NoteFile* Spool::note_file() {
  return parts_.front().with_unread_sources == nullptr ? parts_.front().note.get() : nullptr;
}

void Spool::maintain(const std::optional<Cluster>& cluster) {
  if (cluster && !cluster_) joined_at_ = host_.now();
  if (cluster) cluster_ = cluster;
  if (lineage_) lineage_->maintain();
  for (size_t number = 0; number < parts_.size(); ++number) {
    Part& part = parts_[number];
    const bool stray = number > 0;
    // A stray that cannot be sent yet is better left to its own agent.
    if (!part.file && !part.done && host_.now() >= part.open_at && (cluster || !stray)) open(part);
    if (!part.file) continue;
    if (part.with_unread_sources != nullptr && host_.now() >= part.open_at) read_sources(part);
    collect(number);
    part.file->retry_failed_writes();
    if (stray) close_if_done(part);
  }
}

void Spool::collect(size_t number) {
  if (!cluster_) return;
  for (SpoolScan::Found& found : parts_[number].file->join(cluster_->identity, cluster_->former)) {
    found.offset += number * kFileSpan;
    left_behind_[found.record.camera].push_back(std::move(found));
  }
}

void Spool::close_if_done(Part& stray) {
  if (in_doubt_since(stray) || stray.file->in_use()) return;
  has_unusable_stray_ |= !stray.file->understood();
  if (stray.file->empty()) stray.source->remove();
  stray.file.reset();
  stray.note.reset();
  stray.source->close();
  stray.done = true;
}

// The present, while it is getting on.
std::optional<MachineTime> Spool::in_doubt_since(const Part& part) const {
  const MachineTime now = host_.now();
  if (part.unread) return cluster_ ? joined_at_ : now;
  if (!part.file) return std::nullopt;
  if (part.with_unread_sources != nullptr) return part.opened;
  if (!part.file->scanned()) return part.file->unreadable_since().value_or(now);
  if (part.file->untaken_entries() == 0) return std::nullopt;
  if (!cluster_) return now;
  // Nodes of an earlier release never say that they have read their rings.
  if (cluster_->is_complete || now - joined_at_ > kLeastHistory) return std::nullopt;
  return joined_at_;
}

bool Spool::may_have_more() const {
  return std::ranges::any_of(parts_, [this](const Part& part) { return in_doubt_since(part).has_value(); });
}

bool Spool::has_given_all() const {
  return !has_unusable_file() && !may_have_more() && left_behind_.empty() && inheritance_.has_waited_for_rivals();
}

bool Spool::has_unusable_file() const {
  return has_unusable_stray_ || std::ranges::any_of(parts_, [](const Part& part) {
           return part.file ? part.file->scanned() && !part.file->understood()
                            : part.unread && !part.open_problem.empty();
         });
}

// A file that cannot be opened will most likely stay so, and recorders of the cameras that run would stand still.
bool Spool::more_is_expected() const {
  return std::ranges::any_of(parts_, [this](const Part& part) {
    const std::optional<MachineTime> since = in_doubt_since(part);
    return since && host_.now() - *since < (part.open_problem.empty() ? kLeastHistory : kStrayAfter);
  });
}

uint64_t Spool::untaken_frames() const {
  uint64_t frames = own() != nullptr ? own()->untaken_entries() : 0;
  for (const auto& [camera, entries] : left_behind_) frames += entries.size();
  return std::max<uint64_t>(frames, may_have_more() ? 1 : 0);
}

void Spool::write(const std::vector<Item>& items, const SpoolFile::Written& done) { own()->write(items, done); }

void Spool::number(const std::string& camera, uint64_t draft_at, const EntryHeader& header) {
  file_at(draft_at).number(camera, draft_at % kFileSpan, header);
}

bool Spool::write_numbers(const SpoolFile::Numbered& done) {
  const auto part = std::ranges::find_if(
      parts_, [](const Part& each) { return each.file && each.file->has_numbers() && each.file->can_write(); });
  if (part == parts_.end()) return false;
  const uint64_t start = static_cast<uint64_t>(part - parts_.begin()) * kFileSpan;
  part->file->write_numbers([start, done](std::vector<SpoolRecord> records) {
    for (SpoolRecord& record : records) record.draft_at += start;
    done(std::move(records));
  });
  return true;
}

void Spool::read(std::vector<Disk::Extent> payloads, SpoolReader::Done done) {
  SpoolFile& file = file_at(payloads.front().offset);
  for (Disk::Extent& payload : payloads) payload.offset %= kFileSpan;
  file.read(std::move(payloads), std::move(done));
}

uint64_t Spool::used_bytes() const {
  uint64_t total = 0;
  for (const Part& part : parts_) total += part.file ? part.file->used_bytes() : 0;
  return total;
}

std::string Spool::problem() const {
  for (const Part& part : parts_) {
    if (part.unread && !part.open_problem.empty())
      return fmt::format("frames may be waiting in a spool that it cannot open: {}", part.open_problem);
    if (!part.open_problem.empty()) return fmt::format("{}: {}", SpoolFile::kOnlyInMemory, part.open_problem);
    if (std::string problem = part.file ? part.file->problem() : ""; !problem.empty()) return problem;
  }
  if (own() == nullptr || own()->untaken_entries() == 0 || may_have_more()) return {};
  return fmt::format(
      "{} holds {} frames of another cluster, which are kept and not sent; run the agent with that cluster's settings "
      "to save them, or stop it and delete the file. After a change of keys, they go to nodes that have adopted their "
      "rings",
      parts_.front().source->name(), own()->untaken_entries());
}

}  // namespace framealign
