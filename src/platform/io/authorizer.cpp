#include "platform/io/authorizer.h"

#include <asio/post.hpp>

#include "base/core/limits.h"

namespace framealign::io {
namespace {

// So that one key cannot take every connection.
constexpr size_t kMaxConnectionsPerKey = kMaxConnectionsPerNode / 2;

std::string revoked_text(const std::string& key_name) { return fmt::format("the key \"{}\" is revoked", key_name); }

template <class T>
void send(Connection& connection, const T& message) {
  connection.send(T::kType, wire::encode(message), {});
}

}  // namespace

Authorizer::Authorizer(Loop& loop, const Key& key, const HostOptions& options, const RevokedKeys& revoked)
    : loop_(loop),
      own_id_(key.grant.id()),
      is_node_(key.is_node()),
      encrypts_(options.encrypt),
      tls_(key, options.encrypt),
      seal_(key, options.encrypt),
      store_{options.revoked_file, options.revoked_folder} {
  for (const KeyId& id : revoked) add(id);
  // Either place may have been cleared.
  if (const Result<> saved = is_node_ ? store_.add(revoked_) : Result<>(); !saved) {
    loop_.log(Severity::error, saved.error());
  }
}

Authorizer::~Authorizer() {
  if (saver_) saver_->join();
}

std::optional<std::string> Authorizer::reason_to_refuse(const PeerKey& key, const std::string& key_name) const {
  if (is_revoked(key.id)) return key.dialed ? std::string(kRevokedNode) : revoked_text(key_name);
  if (const auto found = connections_.find(key.id);
      !key.dialed && found != connections_.end() && found->second.size() >= kMaxConnectionsPerKey) {
    return fmt::format("the key \"{}\" already has {} connections, which is the limit", key_name,
                       kMaxConnectionsPerKey);
  }
  return std::nullopt;
}

void Authorizer::on_opened(Connection& connection) {
  if (const auto& key = connection.peer_key()) {
    connections_[key->id].insert(&connection);
    tell(connection);
  }
}

void Authorizer::on_closed(Connection& connection) {
  if (const auto& key = connection.peer_key()) {
    connections_[key->id].erase(&connection);
    if (connections_[key->id].empty()) connections_.erase(key->id);
  }
}

bool Authorizer::intercept(Connection& connection, const Message& message) {
  if (message.type != Revoke::kType || !connection.peer_key()) return false;
  const Identity& peer = connection.peer();
  const auto revoke = wire::decode<Revoke>(message.body);
  if (!revoke || revoke->keys.size() > kMaxRevokedKeys) {
    connection.refuse("the list of revoked keys is malformed or too long");
  } else if (peer.role == Role::node) {
    learn(revoke->keys, {});
  } else if (peer.may(revoke->keys.empty() ? Action::view_status : Action::administer)) {
    learn(revoke->keys, connection.weak_from_this());
  } else {
    connection.refuse("only an admin's key can revoke keys");
  }
  return true;
}

// Only replies name revoked nodes, a few at a time and in turn. Whoever needs to know them keeps asking.
std::vector<std::byte> Authorizer::seal_reply(ByteView content, const KeyId& asker) {
  if (next_to_announce_ >= revoked_nodes_.size()) next_to_announce_ = 0;
  const size_t count = std::min(revoked_nodes_.size() - next_to_announce_, DatagramSeal::kMostRevokedKeys);
  return seal_.seal(
      content, asker,
      std::span(revoked_nodes_).subspan(std::exchange(next_to_announce_, next_to_announce_ + count), count));
}

bool Authorizer::trusts(const DatagramSeal::Opened& datagram) {
  if (is_revoked(datagram.sender) || is_revoked(own_id_)) return false;
  if (!datagram.node) return true;
  // Nobody here could link to it, so it must not come to conduct.
  if (encrypts_ && !datagram.node->encrypts) {
    unencrypted_node_.log(loop_, fmt::format("a node is ignored: {}", kNoEncryption));
    return false;
  }
  learn(datagram.node->revoked, {});
  return !is_revoked(datagram.sender);
}

bool Authorizer::is_revoked_from_any_thread(const KeyId& key) const {
  const std::scoped_lock held(revoked_mutex_);
  return is_revoked(key);
}

bool Authorizer::add(const KeyId& key) {
  const std::scoped_lock held(revoked_mutex_);
  if (!revoked_.insert(key).second) return false;
  if (role_of(key) == Role::node) revoked_nodes_.push_back(key);
  return true;
}

void Authorizer::learn(const std::vector<KeyId>& keys, std::weak_ptr<Connection> asker) {
  std::vector<std::shared_ptr<Connection>> to_end;
  const size_t known = revoked_.size();
  for (const KeyId& key : keys) {
    if (!add(key)) continue;
    loop_.count("key_revoked");
    if (key == own_id_) loop_.log(Severity::error, "this process's own key is revoked; restart it with a new one");
    if (const auto found = connections_.find(key); found != connections_.end()) {
      for (Connection* connection : found->second) to_end.push_back(connection->shared_from_this());
    }
  }
  const bool grew = revoked_.size() > known;
  if (grew) {
    loop_.log(Severity::info, fmt::format("{} more keys are revoked, which ends {} connections",
                                          revoked_.size() - known, to_end.size()));
    for (const auto& [key, connections] : connections_) {
      for (Connection* connection : connections) tell(*connection);
    }
  }
  for (const auto& connection : to_end) end(*connection);
  if (grew || !asker.expired()) save_and_confirm(std::move(asker));
}

// A plain client would not know this message.
void Authorizer::tell(Connection& peer) const {
  if (!is_node_) return;
  if (peer.peer().role == Role::node) {
    if (!revoked_.empty()) send(peer, Revoke{{revoked_.begin(), revoked_.end()}});
  } else if (peer.peer_key().value_or(PeerKey()).checks_nodes && !revoked_nodes_.empty()) {
    send(peer, Revoke{revoked_nodes_});
  }
}

// A revoked node is not sent the frames that were queued for it.
void Authorizer::end(Connection& connection) {
  if (connection.peer_key().value_or(PeerKey()).dialed) {
    connection.close(std::string(kRevokedNode));
  } else {
    connection.refuse(revoked_text(connection.peer().key_name));
  }
}

// Syncing a file can take longer than a frame may wait, so another thread does it.
void Authorizer::save_and_confirm(std::weak_ptr<Connection> asker) {
  auto confirm = lifetime_.guard([this, asker = std::move(asker)](const Result<>& saved) {
    if (!saved) loop_.log(is_node_ ? Severity::error : Severity::warning, saved.error());
    if (const auto connection = asker.lock()) {
      send(*connection, RevokeDone{saved ? "" : saved.error(), {revoked_.begin(), revoked_.end()}});
    }
  });
  if (!saver_) saver_ = std::make_unique<asio::thread_pool>(1);
  asio::post(*saver_, [&loop = loop_, store = store_, keys = revoked_, confirm] {
    loop.post([confirm = confirm, saved = store.add(keys)]() mutable { confirm(saved); });
  });
}

}  // namespace framealign::io
