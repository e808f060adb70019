#include "cluster/lane/outbound_stream.h"

#include <algorithm>

namespace framealign::lane {
namespace {

constexpr size_t kSpareHeadBytes = size_t{64} << 10;  // that an idle stream may keep

}  // namespace

void OutboundStream::push(uint8_t type, ByteView body, Bytes payload, MachineTime since,
                          std::optional<MachineTime> due) {
  const size_t stored = payload.view().size();
  const auto head_bytes = static_cast<uint32_t>(Envelope::kBytes + body.size());
  const size_t start = heads_.size();
  heads_.resize(start + Envelope::kBytes);
  wire::encode_into(Envelope{type, static_cast<uint32_t>(body.size()), static_cast<uint32_t>(stored),
                             static_cast<uint32_t>(payload.size() - stored)},
                    &heads_[start]);
  heads_.insert(heads_.end(), body.begin(), body.end());
  end_ = kept_.emplace_back(Kept{end_, type, head_bytes, heads_dropped_ + start, std::move(payload), since, due}).end();
  if (due) last_due_end_ = end_;
}

void OutboundStream::confirm(int64_t offset) {
  confirmed_ = std::max(confirmed_, offset);
  for (; !kept_.empty() && kept_.front().end() <= confirmed_; kept_.pop_front()) last_found_ -= last_found_ > 0 ? 1 : 0;
  drop_confirmed_heads();
}

void OutboundStream::drop_confirmed_heads() {
  const size_t confirmed = kept_.empty() ? heads_.size() : kept_.front().head_at - heads_dropped_;
  if (2 * confirmed < heads_.size()) return;
  heads_.erase(heads_.begin(), heads_.begin() + static_cast<ptrdiff_t>(confirmed));
  heads_dropped_ += confirmed;
  if (heads_.empty() && heads_.capacity() > kSpareHeadBytes) heads_.shrink_to_fit();
}

size_t OutboundStream::index_at(int64_t offset) const {
  invariant(confirmed_ <= offset && offset < end_);
  if (last_found_ < kept_.size()) {
    const Kept& last = kept_[last_found_];
    if (last.offset <= offset && offset < last.end()) return last_found_;
  }
  const auto after = std::ranges::upper_bound(kept_, offset, {}, &Kept::offset);
  return last_found_ = static_cast<size_t>(after - kept_.begin()) - 1;
}

size_t OutboundStream::gather(Piece piece, std::vector<ByteView>& views) const {
  size_t left = piece.size;
  for (size_t index = index_at(piece.offset); left > 0; last_found_ = index++) {
    const Kept& message = kept_[index];
    auto skip = static_cast<size_t>(std::max<int64_t>(piece.offset - message.offset, 0));
    for (ByteView part : {head_of(message), message.payload.view()}) {
      const size_t skipped = std::min(skip, part.size());
      skip -= skipped;
      part = part.subspan(skipped, std::min(part.size() - skipped, left));
      left -= part.size();
      if (!part.empty()) views.push_back(part);
    }
    if (const size_t absent = message.payload.size() - message.payload.view().size(); absent > 0)
      return piece.size - left + std::min(left, absent - skip);
  }
  return piece.size;
}

void OutboundStream::copy(Piece piece, std::byte* to) const {
  for (std::vector<ByteView> views; piece.size > 0; views.clear()) {
    const size_t size = gather(piece, views);
    std::byte* next = std::exchange(to, to + size);
    for (const ByteView view : views) next = std::copy_n(view.data(), view.size(), next);
    piece = {piece.offset + static_cast<int64_t>(size), piece.size - size};
  }
}

const OutboundStream::Kept* OutboundStream::first_due_from(int64_t offset) const {
  if (offset >= last_due_end_) return nullptr;
  size_t index = index_at(offset);
  while (!kept_[index].due) ++index;
  return &kept_[index];
}

}  // namespace framealign::lane
