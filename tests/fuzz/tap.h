#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/core/host.h"
#include "base/wire/codec.h"
#include "fuzz/input.h"

namespace framealign::fuzz {

// A host that remembers what its process receives, and can hand it edited copies as if the peer had sent them. Starting
// from real traffic takes the fuzzer past the checks that random bytes would never pass.
class Tap final : public Host {
 public:
  enum class Side : uint8_t { dialed, accepted };

  explicit Tap(Host& host) : host_(host) {}

  // For a message that the show does not send by itself.
  template <class T>
  void add_sample(Side side, const T& message) {
    remember(side, {static_cast<uint8_t>(T::kType), wire::encode(message)});
  }
  void forge_message(Side side, Input& input);
  void forge_datagram(Input& input);

  MachineTime now() const override { return host_.now(); }
  WallTime wall_now() const override { return host_.wall_now(); }
  uint64_t random() override { return host_.random(); }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return host_.make_timer(std::move(fire)); }
  void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
  void count(std::string_view event) override { host_.count(event); }
  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override;
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override;

  // While set, real datagrams are held back, so that a forged reply can still match an open probe.
  bool holds_datagrams = false;

 private:
  class TappedLink;
  struct Sample {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
    uint64_t link = 0;
  };
  struct Traffic {
    std::map<uint64_t, TappedLink*> open_links;
    std::map<uint8_t, std::deque<Sample>> samples;  // the latest few of each type
  };
  struct DatagramSample {
    std::vector<std::byte> bytes;
    std::weak_ptr<DatagramSocket::Receive> receiver;
  };

  void remember(Side side, Sample sample);

  Host& host_;
  std::map<Side, Traffic> traffic_;
  uint64_t links_made_ = 0;
  std::deque<DatagramSample> datagrams_;
};

}  // namespace framealign::fuzz
