#include "agent/uplink/spool_lineage.h"

#include <algorithm>
#include <set>

#include "agent/uplink/run_ids.h"

namespace framealign {
namespace {

constexpr uint32_t kSourcesMagic = 0x43525346;  // "FSRC"
constexpr Duration kRetryInterval = 1s;
// A bad block must be written over in the end, or no later agent could be closed by its successor either.
constexpr Duration kUnreadableIsDamageAfter = 1min;
constexpr size_t kKeptOnceClosed = 32;  // for nodes whose disks are restored from a backup

struct SourcesHead {
  uint32_t magic = kSourcesMagic;
  uint64_t hash = 0;  // of the rest
  FRAMEALIGN_FIELDS(magic, hash)
};

void keep_last(std::vector<SourceId>& sources, size_t count) {
  sources.erase(sources.begin(), sources.end() - static_cast<ptrdiff_t>(std::min(sources.size(), count)));
}

}  // namespace

Result<SpoolSources> SpoolSources::from_file(ByteView file) {
  SourcesHead head;
  SpoolSources found;
  if (file.empty()) return found;
  if (!wire::take(file, head) || head.magic != kSourcesMagic || head.hash != hash_of(file) || !wire::take(file, found))
    return failure("it is damaged");
  return found;
}

Bytes SpoolSources::file() const {
  const std::vector<std::byte> body = wire::encode(*this);
  std::vector<std::byte> bytes = wire::encode(SourcesHead{.hash = hash_of(body)});
  bytes.insert(bytes.end(), body.begin(), body.end());
  return Bytes::adopt(std::move(bytes));
}

uint64_t SpoolLineage::id_of(const Disk& spool) const {
  const uint64_t file = spool.file_identity();
  return file != 0 ? hash_of(wire::encode(file), host_.machine_id()) | 1 : 0;
}

ProofOfEnd SpoolLineage::proof_from(const SpoolSources& found, const Disk& spool) const {
  if (found.spool == 0 || found.spool != id_of(spool)) return ProofOfEnd::none;
  if (found.boot != 0 && found.boot == host_.boot_id()) return ProofOfEnd::lock;
  return host_.may_have_twins() ? ProofOfEnd::none : ProofOfEnd::ending;
}

bool SpoolLineage::add_sources_of(Disk& spool, const std::string& spool_name, MachineTime opened) {
  if (!spool.side_file(SideFile::sources) && host_.now() - opened < kUnreadableIsDamageAfter) {
    host_.count("spool_sources_unread");
    spool.read_side_file_again(SideFile::sources);
    return false;
  }
  const Result<SpoolSources> found = spool.side_file(SideFile::sources).and_then([](const Bytes& file) {
    return SpoolSources::from_file(file.view());
  });
  proof_ = found ? proof_from(*found, spool) : ProofOfEnd::none;
  predecessors_.spool = found && &spool == &spool_ ? found->spool : 0;  // a stray's runs are not told from its own
  if (found) {
    std::vector<SourceId>& sources = predecessors_.sources;
    const std::set<SourceId> known(sources.begin(), sources.end());
    std::ranges::copy_if(found->sources, std::back_inserter(sources), [&](SourceId id) { return !known.contains(id); });
    keep_last(sources, SpoolSources::kMost);
    std::ranges::copy(found->last_words, std::back_inserter(predecessors_.last_words));
    if (last_tenure_ == 0 && found->last_tenure <= first_run_at(moment_of(kLatestClusterTime), 0))
      last_tenure_ = found->last_tenure;
    predecessors_.generation = std::max(predecessors_.generation, found->generation);
    if (predecessors_.secret == 0) predecessors_.secret = found->secret;
  } else {
    host_.count("spool_sources_damaged");
    host_.log(Severity::warning,
              fmt::format("cannot read the list of earlier agents beside {}: {}. No frame is lost, but if the last "
                          "agent crashed, `finish` will need --without for it",
                          spool_name, found.error()));
  }
  has_read_own_ |= &spool == &spool_;
  if (has_read_own_ && predecessors_.secret == 0) predecessors_.secret = host_.secret_random() | 1;
  is_due_ = true;
  return true;
}

void SpoolLineage::note_predecessors_closed() {
  is_due_ |= std::exchange(kept_in_file_, kKeptOnceClosed) != kKeptOnceClosed &&
             predecessors_.sources.size() > kKeptOnceClosed;
}

void SpoolLineage::note_tenure(RunId run) { is_due_ |= tenure_of(std::exchange(last_tenure_, run)) != tenure_of(run); }

void SpoolLineage::maintain() {
  if (!has_read_own_ || !is_due_ || is_writing_ || host_.now() < retry_at_) return;
  SpoolSources all{predecessors_.generation + 1, predecessors_.sources, last_tenure_, predecessors_.secret, spool_id_};
  keep_last(all.sources, kept_in_file_);
  all.boot = host_.boot_id();
  std::ranges::copy_if(predecessors_.last_words, std::back_inserter(all.last_words),
                       [&](const LastWord& word) { return std::ranges::count(all.sources, word.source) > 0; });
  all.sources.push_back(own_);
  is_due_ = false;
  is_writing_ = true;
  spool_.replace_side_file(SideFile::sources, all.file(), lifetime_.guard([this](const Result<>& written) {
    is_writing_ = false;
    has_tried_ = true;
    is_due_ |= !written;
    if (!written) retry_at_ = host_.now() + kRetryInterval;
  }));
}

}  // namespace framealign
