#include "cluster/conductor/view_links.h"

#include <algorithm>

namespace framealign::conductor {
namespace {

constexpr Duration kAttemptInterval = 200ms;
constexpr Duration kRestAfterRefusal = 2s;
// Beacons show that a view is being missed. A new link then beats waiting for TCP's back-off, unless the path is slow.
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 8s;
constexpr size_t kMaxQueuedBytes = size_t{256} << 10;

}  // namespace

struct ViewLinks::End final : Link::Handler {
  End(ViewLinks& links, std::string peer) : owner(links), name(std::move(peer)) {}
  void on_message(Message& message) override { owner.on_message(*this, message); }
  void on_closed(const std::string& /*reason*/) override { owner.drop(*this); }

  ViewLinks& owner;
  std::string name;
  std::unique_ptr<Link> link;
  bool is_answered = false;
};

ViewLinks::ViewLinks(Host& host, Hello hello, const View& view, const Charter& charter, Handlers handlers)
    : host_(host),
      hello_(std::move(hello)),
      view_(view),
      charter_(charter),
      handlers_(std::move(handlers)),
      patience_(kLeastPatience) {}

ViewLinks::~ViewLinks() = default;

Link::Handler* ViewLinks::adopt(std::unique_ptr<Link> link, const Hello& hello) {
  // A node keeps one link, so an earlier one of its name is dead.
  followers_.remove_if([&](const End& end) { return end.name == hello.name; });
  if (followers_.size() >= kMaxMembers) {
    wire::send(*link, Goodbye{fmt::format("a cluster has at most {} nodes", kMaxMembers)});
    return nullptr;
  }
  End& end = followers_.emplace_back(*this, hello.name);
  end.link = std::move(link);
  wire::send(*end.link, charter_);
  wire::send(*end.link, view_);
  return &end;
}

void ViewLinks::keep_following(const Peer* source) {
  if (source == nullptr) return upstream_.reset();
  const MachineTime now = host_.now();
  const bool has_two_networks = !source->status.second_address.host.empty();
  if (upstream_ && has_two_networks && cut_watch_.is_cut(upstream_->link->facts(), upstream_->is_answered, now))
    upstream_.reset();
  if (upstream_ && upstream_instance_ == source->stamp.instance) {
    if (source->status.edition <= Edition::of(view_) && upstream_->link->queued_bytes() < kMaxQueuedBytes) {
      upstream_worked_ = now;
      patience_ = kLeastPatience;
    }
    if (now - upstream_worked_ < patience_) return;
    host_.count("conductor_view_link_stalled");
    patience_ = std::min(patience_ * 2, kMostPatience);
  }
  if (now < next_attempt_) return;
  next_attempt_ = now + kAttemptInterval;
  upstream_worked_ = now;
  if (std::exchange(upstream_instance_, source->stamp.instance) == source->stamp.instance)
    network_ = other_than(network_);
  cut_watch_.note_dialed(now);
  upstream_ = std::make_unique<End>(*this, source->status.name);
  upstream_->link = host_.connect(
      has_two_networks && network_ > 0 ? source->status.second_address : source->status.address, *upstream_);
  wire::send(*upstream_->link, hello_);
}

void ViewLinks::pass_view_down() {
  followers_.remove_if([](const End& end) { return end.link->queued_bytes() > kMaxQueuedBytes; });
  const auto body = wire::encode(view_);
  for (End& end : followers_) end.link->send(static_cast<uint8_t>(View::kType), body, {});
}

void ViewLinks::pass_charter_down() {
  for (End& end : followers_) wire::send(*end.link, charter_);
}

void ViewLinks::pass_phases_up(const PhaseRelay& relay) {
  if (upstream_ && upstream_->link->queued_bytes() < kMaxQueuedBytes) wire::send(*upstream_->link, relay);
}

void ViewLinks::on_message(End& end, const Message& message) {
  end.is_answered = true;
  if (&end != upstream_.get()) {
    const auto handled = wire::dispatch<PhaseRelay>(message, [&](const PhaseRelay& relay) -> Result<> {
      handlers_.on_phases(relay);
      return {};
    });
    if (handled) return;
    wire::send(*end.link, Goodbye{handled.error()});
    return drop(end);
  }
  const auto handled =
      wire::dispatch<View, Charter, Welcome, Heartbeat, Goodbye>(message, [&]<class T>(T& decoded) -> Result<> {
        if constexpr (std::is_same_v<T, Goodbye>) return failure("{}", decoded.reason);
        if constexpr (std::is_same_v<T, View>) handlers_.on_view(std::move(decoded));
        if constexpr (std::is_same_v<T, Charter>) handlers_.on_charter(std::move(decoded));
        return {};
      });
  if (handled) return;
  host_.log(Severity::warning, fmt::format("cannot follow node {}: {}", end.name, handled.error()));
  next_attempt_ = host_.now() + kRestAfterRefusal;
  drop(end);
}

void ViewLinks::drop(End& end) {
  if (&end == upstream_.get()) return upstream_.reset();
  followers_.remove_if([&](const End& other) { return &other == &end; });
}

}  // namespace framealign::conductor
