#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/subscriber.h"
#include "playout/ledger/ledger_reader.h"
#include "switcher/lockstep/lockstep.h"
#include "switcher/receiver/connection.h"

namespace framealign::switcher {

// A switcher's live output, and its list of the cluster's cameras. One thread uses it.
class Subscription {
 public:
  static Result<std::unique_ptr<Subscription>> open(const Connection& connection, Logger logger);
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;
  ~Subscription() { subscriber_->output().say_goodbye(); }

  void take_only(const std::vector<std::string>& tracks);  // of those that are new, the last are shed first
  const Group* next(Duration timeout) { return subscriber_->next(timeout); }
  Duration time_since_due(const Group& group) const;
  Surroundings surroundings() const;

 private:
  Subscription(std::unique_ptr<Subscriber> subscriber, std::unique_ptr<LedgerReader> ledger,
               std::optional<Identity> identity);

  std::unique_ptr<Subscriber> subscriber_;
  std::unique_ptr<LedgerReader> ledger_;
  std::optional<Identity> identity_;
  std::map<std::string, Result<>> tracks_;  // and whether each was subscribed to
};

}  // namespace framealign::switcher
