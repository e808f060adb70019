#pragma once

#include <thread>

#include "client/publisher.h"

namespace framealign {

// Runs a publisher between its encoder's calls, for as long as the agent's socket has not taken all that was sent.
// Otherwise a large frame would wait for the next call, which may be seconds away.
class Courier {
 public:
  // The encoder's use of the publisher, for one call.
  class Turn {
   public:
    explicit Turn(Courier& courier) : courier_(courier) { courier.recall(); }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() { courier_.dispatch(); }
    Publisher* operator->() const { return courier_.publisher_.get(); }

   private:
    Courier& courier_;
  };

  explicit Courier(std::unique_ptr<Publisher> publisher) : publisher_(std::move(publisher)) {}
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  ~Courier() { recall(); }

  Turn operator->() { return Turn(*this); }

 private:
  void dispatch() noexcept;
  void recall();

  std::unique_ptr<Publisher> publisher_;
  std::jthread thread_;
};

}  // namespace framealign
