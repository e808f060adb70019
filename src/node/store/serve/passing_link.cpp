#include "node/store/serve/passing_link.h"

namespace framealign {
namespace {

constexpr Duration kMostLag = 1s;

}  // namespace

bool PassingLink::ready_for(StoredCamera& camera) {
  if (!up() || lag(host().now()) > kMostLag) return false;
  bound_.bind(*this, camera);
  return true;
}

void PassingLink::on_up() {
  start_afresh();
  bound_.clear();
}

Result<> PassingLink::handle(Message& message) {
  return wire::dispatch<Receipt>(message, [this](const Receipt& receipt) -> Result<> {
    note_receipt(receipt);
    return {};
  });
}

}  // namespace framealign
