#include "testbed/drill/impaired_host.h"

#include "testbed/drill/impaired_datagrams.h"

namespace framealign::drill {
namespace {

class ImpairedLink : public Link {
 public:
  using Streams = std::list<ImpairedStream>;
  ImpairedLink(Streams& streams, Streams::iterator stream) : streams_(streams), stream_(stream) {}
  ImpairedLink(const ImpairedLink&) = delete;
  ImpairedLink& operator=(const ImpairedLink&) = delete;
  ~ImpairedLink() override {
    stream_->linger([&streams = streams_, stream = stream_] { streams.erase(stream); });
  }

  void send(uint8_t type, ByteView body, Bytes payload) override { stream_->send(type, body, std::move(payload)); }
  size_t queued_bytes() const override { return stream_->queued_bytes(); }
  LinkFacts facts() const override { return stream_->facts(); }
  void limit_rate(std::optional<double> bytes_per_second) override { stream_->limit_rate(bytes_per_second); }
  void set_urgency(std::optional<Urgency> urgency) override { stream_->set_urgency(urgency); }
  void read_promptly() override { stream_->read_promptly(); }
  void read_every(Duration period) override { stream_->read_every(period); }
  std::unique_ptr<PacketPort> open_lane(uint64_t id, PacketPort::Handler& handler) override {
    return stream_->open_lane(id, handler);
  }
  const Identity& peer() const override { return stream_->peer(); }
  std::string peer_address() const override { return stream_->peer_address(); }

 private:
  Streams& streams_;
  Streams::iterator stream_;
};

}  // namespace

std::unique_ptr<Link> ImpairedHost::connect(const Address& to, Link::Handler& handler) {
  const auto peer = vantage_.station_at(to);
  if (!peer) return vantage_.host.connect(to, handler);
  const auto stream = streams_.emplace(streams_.end(), vantage_, to, *peer);
  stream->report_to(&handler);
  return std::make_unique<ImpairedLink>(streams_, stream);
}

Result<std::unique_ptr<Listener>> ImpairedHost::listen(const Address& at, Listener::Accept accept) {
  if (at.is_local_socket()) return vantage_.host.listen(at, std::move(accept));
  return vantage_.host.listen(at, [this, accept = std::move(accept)](std::unique_ptr<Link> socket) -> Link::Handler* {
    const auto stream = streams_.emplace(streams_.end(), vantage_, std::move(socket));
    Link::Handler* handler = accept(std::make_unique<ImpairedLink>(streams_, stream));
    if (handler == nullptr) return nullptr;
    stream->report_to(handler);
    return &*stream;
  });
}

Result<std::unique_ptr<DatagramSocket>> ImpairedHost::open_datagrams(const DatagramOptions& options,
                                                                     DatagramSocket::Receive receive) {
  return open_impaired_datagrams(vantage_, options, std::move(receive));
}

}  // namespace framealign::drill
