#include "testbed/world/drive.h"

#include <algorithm>

namespace framealign::sim {
namespace {

constexpr uint64_t kBlock = Disk::kBlockBytes;
constexpr size_t kTornParts = 4;

size_t piece_at(const Platter::Writing& writing, uint64_t offset) {
  const auto after = std::ranges::upper_bound(writing.starts, offset - writing.offset);
  return static_cast<size_t>(after - writing.starts.begin()) - 1;
}

// Copies [from, to) of the disk to `out`, which is zeroed: that is what padding and a stand-in's missing part read as.
void copy_range(const Platter::Writing& writing, uint64_t from, uint64_t to, std::byte* out) {
  for (size_t i = piece_at(writing, from); i < writing.pieces.size(); ++i) {
    const uint64_t start = writing.offset + writing.starts[i];
    if (start >= to) break;
    const ByteView stored = writing.pieces[i].view();
    const uint64_t first = std::max(from, start);
    const uint64_t last = std::min(to, start + stored.size());
    if (first < last) std::ranges::copy(stored.subspan(first - start, last - first), out + (first - from));
  }
}

}  // namespace

Platter::Writing::Writing(uint64_t start, std::vector<Bytes> written) : offset(start), pieces(std::move(written)) {
  uint64_t size = 0;
  starts.reserve(pieces.size());
  for (const Bytes& piece : pieces) {
    starts.push_back(static_cast<uint32_t>(size));
    size += piece.size();
  }
  end = offset + (size + kBlock - 1) / kBlock * kBlock;
}

void Platter::apply(const std::shared_ptr<const Writing>& writing, uint64_t from, uint64_t to) {
  if (from >= to) return;
  auto span = spans_.lower_bound(from);
  if (span != spans_.begin() && std::prev(span)->second.end > from) --span;
  while (span != spans_.end() && span->first < to) {
    if (span->second.end > to) spans_.emplace(to, span->second);
    if (span->first < from) {
      span->second.end = from;
      ++span;
    } else {
      span = spans_.erase(span);
    }
  }
  spans_.emplace_hint(span, from, Span{to, writing});
}

Bytes Platter::read(Disk::Extent extent) const {
  const uint64_t end = extent.offset + extent.size;
  auto span = spans_.upper_bound(extent.offset);
  if (span != spans_.begin() && std::prev(span)->second.end > extent.offset) --span;
  if (span != spans_.end() && span->first <= extent.offset && span->second.end >= end) {
    const Writing& writing = *span->second.writing;
    const size_t piece = piece_at(writing, extent.offset);
    if (writing.offset + writing.starts[piece] == extent.offset && writing.pieces[piece].size() == extent.size) {
      return writing.pieces[piece];
    }
  }
  // A start reads thousands of blank headers in each segment that is not full.
  static constexpr std::array<std::byte, kBlock> kBlank{};
  if ((span == spans_.end() || span->first >= end) && extent.size <= kBlock)
    return {nullptr, ByteView(kBlank).first(extent.size)};
  std::vector<std::byte> composed(extent.size);
  for (; span != spans_.end() && span->first < end; ++span) {
    const uint64_t from = std::max(span->first, extent.offset);
    copy_range(*span->second.writing, from, std::min(span->second.end, end), composed.data() + (from - extent.offset));
  }
  return Bytes::adopt(std::move(composed));
}

void Platter::corrupt(Random& random, size_t places) {
  for (size_t i = 0; i < places && !spans_.empty(); ++i) {
    const auto& [start, span] = *std::next(spans_.begin(), static_cast<ptrdiff_t>(random.next() % spans_.size()));
    // Most of a write is payload, so half of the damage is aimed at its start, where any index is.
    const uint64_t reach = random.chance(0.5) ? std::min<uint64_t>(span.end - start, 256) : span.end - start;
    const uint64_t from = start + random.next() % reach;
    const uint64_t to = std::min(span.end, from + (random.chance(0.5) ? 1 : 2 * kBlock));
    const Bytes before = read({from, static_cast<uint32_t>(to - from)});
    std::vector<std::byte> damaged(before.view().begin(), before.view().end());
    damaged.resize(to - from);
    for (std::byte& byte : damaged) byte ^= static_cast<std::byte>(random.next() | 1);
    apply(std::make_shared<const Writing>(from, std::vector{Bytes::adopt(std::move(damaged))}), from, to);
  }
}

// One process's use of the drive. Its callbacks wait while the process is paused.
class Drive::Handle final : public Disk {
 public:
  Handle(Drive& drive, const RunState& owner)
      : drive_(drive),
        owner_(owner),
        report_(drive.scheduler_, *this, &owner),
        read_(drive.scheduler_, *this, &owner),
        replace_(drive.scheduler_, *this, &owner),
        side_files_(drive.contents_.side_files) {}

  uint64_t size() const override { return drive_.size_; }
  uint64_t size_limit() const override { return drive_.full ? size() : std::max(size(), drive_.size_limit); }
  uint64_t file_identity() const override { return drive_.file_identity; }
  void grow_by(uint64_t bytes) override {
    if (drive_.growth_problem.empty()) drive_.size_ = std::min(size() + bytes, size_limit());
  }
  std::string growth_problem() const override { return drive_.growth_problem; }

  void write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) override {
    if (owner_ == RunState::dead) return;
    auto writing = std::make_shared<const Platter::Writing>(offset, std::move(pieces));
    invariant(offset % kBlock == 0 && writing->end <= drive_.size_);
    drive_.written_bytes_ += writing->end - offset;
    writes_.push_back({std::move(done)});
    drive_.start_write({std::move(writing), [this](Result<> result) {
                          writes_[writes_finished_++].result = std::move(result);
                          report_.schedule(drive_.scheduler_.now());
                        }});
  }

  void read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) override {
    reads_.push_back({drive_.scheduler_.now() + drive_.read_latency, std::move(extents), std::move(done)});
    if (!read_.scheduled()) read_.schedule(reads_.front().due);
  }

  Result<Bytes> side_file(SideFile which) const override {
    if (side_files_unread_) return failure("Input/output error");
    return side_files_.contains(which) ? side_files_.at(which) : Bytes();
  }
  void read_side_file_again(SideFile /*which*/) override { side_files_unread_ = drive_.side_files_unreadable; }

  void replace_side_file(SideFile which, Bytes contents, std::function<void(Result<>)> done) override {
    replacements_.push_back(
        {drive_.scheduler_.now() + drive_.write_latency, which, std::move(contents), std::move(done)});
    if (!replace_.scheduled()) replace_.schedule(replacements_.front().due);
  }

 private:
  struct Replacement {
    TrueTime due;
    SideFile which;
    Bytes contents;
    std::function<void(Result<>)> done;
  };
  struct Write {
    std::function<void(Result<>)> done;
    Result<> result;
  };
  struct Read {
    TrueTime due;
    std::vector<Extent> extents;
    std::function<void(std::vector<Bytes>)> done;
  };

  void report_write() {
    const Write write = std::move(writes_.front());
    writes_.pop_front();
    if (--writes_finished_ > 0) report_.schedule(drive_.scheduler_.now());
    write.done(write.result);
  }

  void finish_read() {
    const Read read = std::move(reads_.front());
    reads_.pop_front();
    if (!reads_.empty()) read_.schedule(reads_.front().due);
    std::vector<Bytes> results;
    results.reserve(read.extents.size());
    for (const Extent& extent : read.extents) {
      const uint64_t end = extent.offset + extent.size;
      const Extent bad = drive_.bad_blocks;
      const bool is_bad = drive_.unreadable || (extent.offset < bad.offset + bad.size && bad.offset < end);
      results.push_back(end <= drive_.size_ && !is_bad ? drive_.contents_.read(extent) : Bytes());
    }
    read.done(std::move(results));
  }

  void finish_replacement() {
    const Replacement replacement = std::move(replacements_.front());
    replacements_.pop_front();
    if (!replacements_.empty()) replace_.schedule(replacements_.front().due);
    if (drive_.full) return replacement.done(failure("No space left on device"));
    drive_.contents_.side_files[replacement.which] = replacement.contents;
    replacement.done({});
  }

  Drive& drive_;
  const RunState& owner_;
  std::deque<Write> writes_;
  size_t writes_finished_ = 0;
  std::deque<Read> reads_;
  std::deque<Replacement> replacements_;
  MethodEvent<Handle, &Handle::report_write> report_;
  MethodEvent<Handle, &Handle::finish_read> read_;
  MethodEvent<Handle, &Handle::finish_replacement> replace_;
  std::map<SideFile, Bytes> side_files_;
  bool side_files_unread_ = drive_.side_files_unreadable;
};

std::unique_ptr<Disk> Drive::open(const RunState& owner) { return std::make_unique<Handle>(*this, owner); }

void Drive::set_write_mbps(double mbps) {
  if (write_done_.scheduled()) {
    const double seconds_left = to_seconds(first_write_ends_ - scheduler_.now());
    first_write_ends_ = scheduler_.now() + from_seconds(seconds_left * write_mbps_ / mbps);
    write_done_.schedule(first_write_ends_);
  }
  write_mbps_ = mbps;
}

void Drive::start_write(PendingWrite write) {
  pending_.push_back(std::move(write));
  if (pending_.size() == 1) time_first_write();
}

void Drive::time_first_write() {
  const Platter::Writing& writing = *pending_.front().writing;
  const double megabits = static_cast<double>(writing.end - writing.offset) * 8e-6;
  first_write_ends_ = scheduler_.now() + write_latency + from_seconds(megabits / write_mbps_);
  write_done_.schedule(first_write_ends_);
}

void Drive::finish_write() {
  const PendingWrite write = std::move(pending_.front());
  pending_.pop_front();
  if (!pending_.empty()) time_first_write();
  if (full) {
    write.finished(failure("No space left on device"));
    return;
  }
  contents_.apply(write.writing, write.writing->offset, write.writing->end);
  if (on_written) on_written(write.writing->pieces);
  write.finished({});
}

std::vector<Bytes> Drive::pieces_that_start_in(const Platter::Writing& writing, uint64_t from, uint64_t to) {
  std::vector<Bytes> pieces;
  for (size_t piece = 0; piece < writing.pieces.size(); ++piece) {
    const uint64_t start = writing.offset + writing.starts[piece];
    if (from <= start && start < to) pieces.push_back(writing.pieces[piece]);
  }
  return pieces;
}

void Drive::tear_pending_writes() {
  for (const PendingWrite& write : pending_) {
    const uint64_t blocks = (write.writing->end - write.writing->offset) / kBlock;
    for (size_t part = 0; part < kTornParts; ++part) {
      if (full || random_.chance(0.5)) continue;
      const auto boundary = [&](size_t n) { return write.writing->offset + blocks * n / kTornParts * kBlock; };
      contents_.apply(write.writing, boundary(part), boundary(part + 1));
      if (on_written) on_written(pieces_that_start_in(*write.writing, boundary(part), boundary(part + 1)));
    }
  }
  pending_.clear();
  write_done_.cancel();
}

}  // namespace framealign::sim
