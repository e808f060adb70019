#include "cluster/links/sessions.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr Duration kHelloLimit = 5s;
constexpr Duration kSilenceLimit = 15s;
constexpr size_t kMaxQueuedBytes = size_t{192} << 20;
constexpr size_t kMaxRequestBytes = size_t{1088} << 10;  // a little more than any session takes, which then says why
constexpr size_t kMostEarlyBytesOfAKey = 8 * kMaxFrameBytes;

size_t largest_message_for(Purpose purpose) {
  if (purpose == Purpose::control) return CatalogRecord::kMostBodyBytes + kMaxRequestBytes;
  if (purpose == Purpose::read) return kMaxRequestBytes;
  if (purpose == Purpose::publish) return kMaxFrameBytes + kMaxRequestBytes;
  return purpose == Purpose::watch || purpose == Purpose::ledger ? kMaxBodyBytes : SIZE_MAX;
}

}  // namespace

Result<std::unique_ptr<Listener>> Sessions::listen(const Address& at) {
  return host_.listen(at, [this](std::unique_ptr<Link> link) -> Link::Handler* {
    if (accepted_.size() >= kMaxConnectionsPerNode) {
      wire::send(*link, Goodbye{fmt::format("a node or gateway has at most {} connections", kMaxConnectionsPerNode)});
      return nullptr;
    }
    const auto place = accepted_.emplace(accepted_.end(), *this);
    place->place = place;
    link->limit_messages(kMaxRequestBytes);
    return &place->link.accept(std::move(link));
  });
}

void Sessions::check() {
  std::map<std::string, size_t> early_by_key;
  for (auto next = accepted_.begin(); next != accepted_.end();) {
    Accepted& accepted = *next++;
    Result<> health = accepted.check();
    if (const size_t early = accepted.link.waiting_bytes(); early > 0) {
      size_t& total = early_by_key[accepted.link.peer().key_name];
      total += early;
      if (total > kMostEarlyBytesOfAKey) health = failure("this key's links hold too many messages out of turn");
    }
    if (!health) accepted.refuse(health.error());
  }
}

size_t Sessions::count_peers(const std::function<bool(const Hello&)>& counts) const {
  std::set<uint64_t> peers;
  for (const Accepted& accepted : accepted_) {
    if (accepted.session && counts(accepted.hello)) peers.insert(accepted.hello.instance);
  }
  return peers.size();
}

void Sessions::Accepted::on_message(Message& message) {
  silent_checks = 0;
  if (!session) return greet(message);
  Result<> result = hello.allows(message).and_then([&] { return session->on_message(message); });
  if (result && link.queued_bytes() > kMaxQueuedBytes) result = failure("the peer asks for more than it reads");
  if (!result) refuse(result.error());
}

void Sessions::Accepted::greet(const Message& message) {
  const Result<Hello> read = read_hello(message);
  if (!read) return refuse(read.error());
  hello = *read;
  if (hello.wants_lane) link.offer_lane();
  auto opened = owner.open_(link, hello);
  if (!opened) return refuse(opened.error());
  session = std::move(*opened);
  link.limit_messages(largest_message_for(hello.purpose));
}

void Sessions::Accepted::on_closed(const std::string& reason) {
  if (session) session->on_hung_up();
  end(reason);
}

void Sessions::Accepted::end(const std::string& reason) {
  if (session) session->on_closed(reason);
  owner.accepted_.erase(place);
}

Result<> Sessions::Accepted::check() {
  const Duration silence = ++silent_checks * kCheckInterval;
  if (!session) return silence > kHelloLimit ? failure("no Hello came") : Result<>();
  if (silence > kSilenceLimit && session->needs_heartbeats()) {
    return failure("nothing came for {:.0f} s", to_seconds(kSilenceLimit));
  }
  if (link.queued_bytes() > kMaxQueuedBytes) return failure("the peer does not read what it is sent");
  link.expect_answers_every(session->answer_interval());
  return session->check();
}

void Sessions::Accepted::refuse(const std::string& reason) {
  owner.host_.count("link_refused");
  owner.host_.log(Severity::debug, fmt::format("closing the link from {}: {}", link.peer_address(), reason));
  wire::send(link, Goodbye{reason});
  end(reason);
}

}  // namespace framealign
