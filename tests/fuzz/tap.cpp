#include "fuzz/tap.h"

namespace framealign::fuzz {
namespace {

constexpr size_t kSamplesKept = 8;

template <class Map>
auto& pick(Map& map, Input& input) {
  return std::next(map.begin(), static_cast<ptrdiff_t>(input.below(map.size())))->second;
}

template <class T>
void keep_latest(std::deque<T>& samples, T sample) {
  samples.push_front(std::move(sample));
  if (samples.size() > kSamplesKept) samples.pop_back();
}

}  // namespace

class Tap::TappedLink final : public Link, public Link::Handler {
 public:
  TappedLink(Tap& tap, Side side) : tap_(tap), side_(side), number_(++tap.links_made_) {
    tap.traffic_[side].open_links[number_] = this;
  }
  TappedLink(const TappedLink&) = delete;
  TappedLink& operator=(const TappedLink&) = delete;
  ~TappedLink() override { tap_.traffic_[side_].open_links.erase(number_); }

  void send(uint8_t type, ByteView body, Bytes payload) override { real->send(type, body, std::move(payload)); }
  size_t queued_bytes() const override { return real->queued_bytes(); }
  const Identity& peer() const override { return real->peer(); }
  std::string peer_address() const override { return real->peer_address(); }

  void on_message(Message& message) override {
    tap_.remember(side_, {message.type, {message.body.begin(), message.body.end()}, message.payload, number_});
    handler->on_message(message);
  }
  void on_closed(const std::string& reason) override {
    tap_.traffic_[side_].open_links.erase(number_);
    handler->on_closed(reason);
  }

  std::unique_ptr<Link> real;
  Link::Handler* handler = nullptr;

 private:
  Tap& tap_;
  Side side_;
  uint64_t number_;
};

std::unique_ptr<Link> Tap::connect(const Address& to, Link::Handler& handler) {
  auto link = std::make_unique<TappedLink>(*this, Side::dialed);
  link->handler = &handler;
  link->real = host_.connect(to, *link);
  return link;
}

Result<std::unique_ptr<Listener>> Tap::listen(const Address& at, Listener::Accept accept) {
  return host_.listen(at, [this, accept = std::move(accept)](std::unique_ptr<Link> real) -> Link::Handler* {
    auto link = std::make_unique<TappedLink>(*this, Side::accepted);
    TappedLink* tapped = link.get();
    tapped->real = std::move(real);
    Link::Handler* handler = accept(std::move(link));
    if (handler == nullptr) return nullptr;
    tapped->handler = handler;
    return tapped;
  });
}

Result<std::unique_ptr<DatagramSocket>> Tap::open_datagrams(const DatagramOptions& options,
                                                            DatagramSocket::Receive receive) {
  const auto receiver = std::make_shared<DatagramSocket::Receive>(std::move(receive));
  return host_.open_datagrams(options, [this, receiver](const Datagram& datagram) {
    keep_latest(datagrams_, {{datagram.bytes.begin(), datagram.bytes.end()}, receiver});
    if (!holds_datagrams) (*receiver)(datagram);
  });
}

void Tap::remember(Side side, Sample sample) {
  std::deque<Sample>& samples = traffic_[side].samples[sample.type];
  keep_latest(samples, std::move(sample));
}

void Tap::forge_message(Side side, Input& input) {
  auto& [links, samples] = traffic_[side];
  if (links.empty() || samples.empty()) return;
  const std::deque<Sample>& of_type = pick(samples, input);
  Sample sample = of_type[input.below(of_type.size())];
  TappedLink* link = links.contains(sample.link) && input.below(4) != 0 ? links[sample.link] : pick(links, input);
  if (input.below(8) == 0) {
    sample.type = input.next<uint8_t>();
    const ByteView body = input.bytes(input.next<uint8_t>());
    sample.body.assign(body.begin(), body.end());
  } else {
    input.edit(sample.body);
  }
  Message message{sample.type, sample.body, sample.payload};
  link->handler->on_message(message);
}

void Tap::forge_datagram(Input& input) {
  if (datagrams_.empty()) return;
  DatagramSample sample = datagrams_[input.below(datagrams_.size())];
  input.edit(sample.bytes);
  if (input.below(8) == 0) sample.bytes.resize(input.next<uint8_t>());
  if (const auto receiver = sample.receiver.lock()) (*receiver)({sample.bytes, now(), Identity{}, [](ByteView) {}});
}

}  // namespace framealign::fuzz
