#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent/uplink/agent_note.h"
#include "base/core/lifetime.h"
#include "base/wire/manifest.h"

namespace framealign {

// The sources that have had one spool, oldest first, as the small file beside it lists them.
struct SpoolSources {
  static constexpr size_t kMost = 16384;
  uint64_t generation = 0;  // how many there have been
  std::vector<SourceId> sources;
  RunId last_tenure = 0;             // a run of it, for an agent that must number frames before it has reached any node
  uint64_t secret = 0;               // as Manifest::spool_secret
  uint64_t spool = 0;                // the id of the one that the last of them had
  uint64_t boot = 0;                 // in which it started
  std::vector<LastWord> last_words;  // that it inherited, for an agent that finds no note
  FRAMEALIGN_FIELDS(generation, sources, wire::kMayEnd, last_tenure, wire::kMayEnd, secret, wire::kMayEnd, spool,
                    wire::kMayEnd, boot, last_words)

  static Result<SpoolSources> from_file(ByteView file);  // none if it is empty
  Bytes file() const;
};

// Adds a source to its spool's list, so that the next agent there can answer for it wherever that agent runs.
class SpoolLineage {
 public:
  SpoolLineage(Host& host, Disk& spool, SourceId own) : host_(host), spool_(spool), own_(own) {}

  // Of its own spool, and of each stray whose frames this agent saves. False if it must be called again later.
  bool add_sources_of(Disk& spool, const std::string& spool_name, MachineTime opened);
  void pass_on(const std::vector<LastWord>& last_words) { predecessors_.last_words = last_words; }
  // The nodes have this source's word that they are closed, so the next agent needs to repeat only the latest.
  void note_predecessors_closed();
  void note_tenure(RunId run);
  // As ManifestRun::spool, for its own runs and for those that it finds.
  uint64_t spool_id() const { return spool_id_; }
  uint64_t inherited_spool_id() const { return predecessors_.spool; }
  ProofOfEnd proof_of_last_end() const { return proof_; }  // for the last source of the spool that was added last
  RunId last_tenure() const { return last_tenure_; }
  void maintain();  // writes the file until that succeeds

  const SpoolSources& predecessors() const { return predecessors_; }
  std::optional<SourceId> last_predecessor() const {
    return predecessors_.sources.empty() ? std::nullopt : std::optional(predecessors_.sources.back());
  }
  bool has_tried_to_write() const { return has_tried_; }

 private:
  uint64_t id_of(const Disk& spool) const;
  ProofOfEnd proof_from(const SpoolSources& found, const Disk& spool) const;

  Host& host_;
  Disk& spool_;
  SourceId own_;
  uint64_t spool_id_ = id_of(spool_);
  ProofOfEnd proof_ = ProofOfEnd::none;
  SpoolSources predecessors_;
  RunId last_tenure_ = 0;
  size_t kept_in_file_ = SpoolSources::kMost;
  bool has_read_own_ = false;
  bool is_due_ = true;
  bool is_writing_ = false;
  bool has_tried_ = false;
  MachineTime retry_at_;
  Lifetime lifetime_;
};

}  // namespace framealign
