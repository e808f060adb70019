#include "agent/uplink/note_file.h"

#include <algorithm>

#include "cluster/links/hold_keeper.h"

namespace framealign {
namespace {

constexpr uint32_t kNoteMagic = 0x544f4e46;  // "FNOT"
constexpr Duration kRetryInterval = 500ms;
constexpr int kMostFailedReads = 20;

struct Slot {
  uint32_t magic = kNoteMagic;
  uint64_t hash = 0;
  std::string note;
  FRAMEALIGN_FIELDS(magic, hash, note)
};

std::optional<AgentNote> note_in(const Bytes& bytes) {
  const std::optional<Slot> slot = wire::decode<Slot>(bytes.view());
  if (!slot || slot->magic != kNoteMagic || slot->hash != hash_of(bytes_of(slot->note))) return std::nullopt;
  return wire::decode<AgentNote>(bytes_of(slot->note));
}

template <class T>
void drop_oldest(std::vector<T>& items) {
  items.erase(items.begin(), items.begin() + (std::ssize(items) + 3) / 4);
}

void shorten(AgentNote& note) {
  while (wire::encoded_size(note) + wire::encoded_size(Slot{}) > NoteFile::kSlotBytes) {
    if (note.runs.empty() && note.holds.empty()) drop_oldest(note.last_words);
    if (note.runs.empty()) drop_oldest(note.holds);
    drop_oldest(note.runs);
  }
}

}  // namespace

NoteFile::NoteFile(Host& host, Disk& disk) : host_(host), disk_(disk), retry_(host.make_timer([this] { read(); })) {
  invariant(disk.size() >= kBytes);
  read();
}

void NoteFile::read() {
  disk_.read({{0, kSlotBytes}, {kSlotBytes, kSlotBytes}}, lifetime_.guard([this](const std::vector<Bytes>& slots) {
    if (std::ranges::any_of(slots, &Bytes::empty) && ++failed_reads_ < kMostFailedReads)
      return retry_->set(host_.now() + kRetryInterval);
    for (const Bytes& slot : slots) {
      std::optional<AgentNote> note = note_in(slot);
      if (!note || note->number < number_) continue;
      number_ = note->number;
      found_ = std::move(note);
    }
    state_ = State::idle;
  }));
}

ProofOfEnd NoteFile::proof_of_its_writers_end() const {
  if (!found_) return ProofOfEnd::none;
  const auto is_same = [](uint64_t noted, uint64_t own) { return noted != 0 && noted == own; };
  const bool is_this_file = is_same(found_->file, identity_);
  if (is_this_file && is_same(found_->boot, host_.boot_id())) return ProofOfEnd::lock;
  const bool has_rebooted = is_this_file && is_same(found_->machine, id_of_this_machine_alone(host_));
  return has_rebooted || found_->has_stopped ? ProofOfEnd::ending : ProofOfEnd::none;
}

void NoteFile::write(AgentNote note) {
  invariant(has_been_read());
  shorten(note);
  const uint64_t hash = hash_of(wire::encode(note));
  if (hash == hash_) return;
  note.number = number_ + 1;
  note.file = identity_;
  note.machine = id_of_this_machine_alone(host_);
  const std::vector<std::byte> body = wire::encode(note);
  const Slot slot{.hash = hash_of(body), .note = std::string(text_of(body))};
  state_ = State::writing;
  disk_.write(note.number % 2 * kSlotBytes, {Bytes::adopt(wire::encode(slot))},
              lifetime_.guard([this, hash, number = note.number](const Result<>& written) {
                state_ = State::idle;
                if (!written) return host_.count("agent_note_not_written");
                std::tie(number_, hash_) = std::pair(number, hash);
              }));
}

}  // namespace framealign
