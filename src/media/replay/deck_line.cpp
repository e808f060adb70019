#include "media/replay/deck_line.h"

#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace framealign::media {
namespace {

// Where cores are short, live frames go first. The codecs' threads inherit it.
void give_way_to_live_frames() {
  constexpr int kStepsNicer = 5;
  const auto thread = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, thread) + kStepsNicer);
}

class DeckThread final : public DeckLine {
 public:
  DeckThread(RealHost& home, std::unique_ptr<RealHost> host) : home_(home), host_(std::move(host)), deck_(*host_) {}
  DeckThread(const DeckThread&) = delete;
  DeckThread& operator=(const DeckThread&) = delete;
  ~DeckThread() override { host_->stop(); }

  Result<> start(const LedgerOptions& ledger) {
    const auto open_reader = [&](std::function<void()> on_change) {
      return LedgerReader::open(*host_, ledger, std::move(on_change));
    };
    return deck_.open(open_reader).map([this] {
      thread_ = std::jthread([this] {
        give_way_to_live_frames();
        host_->run();
      });
    });
  }

  void post(std::function<void(Deck&)> work) override {
    host_->post([this, work = std::move(work)] { work(deck_); });
  }
  void post_back(std::function<void()> work) override { home_.post(std::move(work)); }

 private:
  RealHost& home_;
  std::unique_ptr<RealHost> host_;
  Deck deck_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<DeckLine>> start_deck(RealHost& home, HostOptions host, const LedgerOptions& ledger) {
  host.coalesce = {};
  host.punctual = false;
  return RealHost::create(std::move(host)).and_then([&](std::unique_ptr<RealHost>&& created) {
    auto deck = std::make_unique<DeckThread>(home, std::move(created));
    return deck->start(ledger).map([&]() -> std::unique_ptr<DeckLine> { return std::move(deck); });
  });
}

}  // namespace framealign::media
