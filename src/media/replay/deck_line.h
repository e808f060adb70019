#pragma once

#include "media/replay/deck.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// The way to a deck and back. Work arrives in order, and never from inside a call.
class DeckLine {
 public:
  virtual ~DeckLine() = default;
  virtual void post(std::function<void(Deck&)> work) = 0;
  virtual void post_back(std::function<void()> work) = 0;  // from the deck's side
};

// Gives the deck a thread and a ledger reader of its own, so that no live frame waits for it. `home` must outlive it.
Result<std::unique_ptr<DeckLine>> start_deck(RealHost& home, HostOptions host, const LedgerOptions& ledger);

}  // namespace framealign::media
