#include "platform/io/gathering_room.h"

namespace framealign::io {

GatheringRoom::Ticket::Ticket(GatheringRoom& room, std::string key, size_t bytes, std::function<void()> on_turn)
    : room_(room), key_(std::move(key)), bytes_(bytes), on_turn_(std::move(on_turn)) {
  std::list<Ticket*>& line = room_.shares_[key_].line;
  if (!line.empty() || !try_grant()) line.push_back(this);
}

GatheringRoom::Ticket::~Ticket() {
  Share& share = room_.shares_[key_];
  if (granted_) {
    share.granted_bytes -= bytes_;
  } else {
    share.line.remove(this);
  }
  for (; !share.line.empty() && share.line.front()->try_grant(); share.line.pop_front()) share.line.front()->on_turn_();
  if (share.granted_bytes == 0) room_.shares_.erase(key_);
}

bool GatheringRoom::Ticket::try_grant() {
  size_t& total = room_.shares_[key_].granted_bytes;
  granted_ = total == 0 || total + bytes_ <= kBytesForAKey;
  total += granted_ ? bytes_ : 0;
  return granted_;
}

}  // namespace framealign::io
