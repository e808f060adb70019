#pragma once

#include "base/wire/view.h"
#include "cluster/links/writer_link.h"

namespace framealign {

// Best first.
enum class StoreHealth : uint8_t {
  good,
  live_only,  // it answers, but is draining or cannot save
  stalled,    // it has fallen far behind the other stores
  down,
};

// An agent's link to one store.
class StoreLink : public WriterLink {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_connection_change(StoreLink& store) = 0;
    virtual void on_answer(StoreLink& store, const ClaimAnswer& answer) = 0;
    virtual void on_receipt(StoreLink& store, const Receipt& receipt) = 0;
  };

  StoreLink(Host& host, const Address& address, const Hello& hello, Observer& observer)
      : WriterLink(host, address, hello), observer_(observer) {}

  // Judges it against the quickest store, because when all are slow the cause is our own uplink.
  // Returns whether its health changed.
  bool assess(MachineTime now, Duration quickest_lag);
  StoreHealth health() const { return health_; }
  bool saves_as_it_drains() const { return health_ == StoreHealth::live_only && draining() && saving(); }
  bool answers() const { return health_ < StoreHealth::stalled; }
  const std::string& store_problem() const { return store_problem_; }

 private:
  void on_up() override;
  void on_down() override;
  Result<> handle(Message& message) override;

  Observer& observer_;
  StoreHealth health_ = StoreHealth::down;
  MachineTime rest_until_;
  std::string store_problem_;
};

}  // namespace framealign
