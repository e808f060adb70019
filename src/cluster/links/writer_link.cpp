#include "cluster/links/writer_link.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/warm_up.h"

namespace framealign {

void WriterLink::warm_up(MachineTime now) {
  if (!up() || last_put_) return;
  if (const size_t bytes = padding_to_warm_up(facts(), now - changed_at()).value_or(0); bytes > 0)
    send(Padding{}, Bytes::copy_of(std::vector<std::byte>(bytes)));
}

}  // namespace framealign
