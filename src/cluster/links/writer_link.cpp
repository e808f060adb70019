#include "cluster/links/writer_link.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/warm_up.h"

namespace framealign {

void WriterLink::warm_up(MachineTime now) {
  if (!up() || !warming_up_) return;
  const std::optional<size_t> padding = last_put_ ? std::nullopt : padding_to_warm_up(facts(), now - changed_at());
  warming_up_ = padding.has_value();
  if (padding > 0) send(Padding{}, Bytes::copy_of(std::vector<std::byte>(*padding)));
}

}  // namespace framealign
