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

Authorizer::Authorizer(Loop& loop, const Key& key, const HostOptions& options, RevokedKeys revoked)
    : loop_(loop),
      is_node_(key.cluster_secret.has_value()),
      tls_(key, options.encrypt),
      seal_(key),
      revoked_(std::move(revoked)),
      revoked_file_(options.revoked_file) {}

Authorizer::~Authorizer() {
  if (saver_) saver_->join();
}

std::optional<std::string> Authorizer::reason_to_refuse(const KeyId& key, const std::string& key_name) const {
  if (is_revoked(key)) return revoked_text(key_name);
  if (const auto found = accepted_.find(key);
      found != accepted_.end() && found->second.size() >= kMaxConnectionsPerKey) {
    return fmt::format("the key \"{}\" already has {} connections, which is the limit", key_name,
                       kMaxConnectionsPerKey);
  }
  return std::nullopt;
}

void Authorizer::on_opened(Connection& connection) {
  if (const auto& key = connection.peer_key()) accepted_[*key].insert(&connection);
  if (is_node_ && connection.peer().role == Role::node) {
    nodes_.insert(&connection);
    if (!revoked_.empty()) tell(connection);
  }
}

void Authorizer::on_closed(Connection& connection) {
  nodes_.erase(&connection);
  if (const auto& key = connection.peer_key()) {
    accepted_[*key].erase(&connection);
    if (accepted_[*key].empty()) accepted_.erase(*key);
  }
}

bool Authorizer::intercept(Connection& connection, const Message& message) {
  if (message.type != Revoke::kType || !is_node_) return false;
  const Role role = connection.peer().role;
  const auto revoke = wire::decode<Revoke>(message.body);
  if (role != Role::admin && role != Role::node) {
    connection.refuse("only an admin's key can revoke keys");
  } else if (!revoke || revoke->keys.size() > kMaxRevokedKeys) {
    connection.refuse("the list of revoked keys is malformed or too long");
  } else {
    learn(revoke->keys, role == Role::admin ? connection.weak_from_this() : std::weak_ptr<Connection>());
  }
  return true;
}

void Authorizer::learn(const std::vector<KeyId>& keys, std::weak_ptr<Connection> asker) {
  std::vector<std::shared_ptr<Connection>> to_end;
  const size_t known = revoked_.size();
  for (const KeyId& key : keys) {
    if (!revoked_.insert(key).second) continue;
    loop_.count("key_revoked");
    if (const auto found = accepted_.find(key); found != accepted_.end()) {
      for (Connection* connection : found->second) to_end.push_back(connection->shared_from_this());
    }
  }
  const bool grew = revoked_.size() > known;
  if (grew) {
    loop_.log(Severity::info, fmt::format("{} more keys are revoked, which ends {} connections",
                                          revoked_.size() - known, to_end.size()));
    for (Connection* node : nodes_) tell(*node);
  }
  for (const auto& connection : to_end) connection->refuse(revoked_text(connection->peer().key_name));
  if (grew || !asker.expired()) save_and_confirm(std::move(asker));
}

void Authorizer::tell(Connection& node) const { send(node, Revoke{{revoked_.begin(), revoked_.end()}}); }

// Syncing a file can take longer than a frame may wait, so another thread does it.
void Authorizer::save_and_confirm(std::weak_ptr<Connection> asker) {
  auto confirm = lifetime_.guard([this, asker = std::move(asker)](const Result<>& saved) {
    if (!saved) loop_.log(Severity::error, saved.error());
    if (const auto connection = asker.lock()) send(*connection, RevokeDone{saved ? "" : saved.error()});
  });
  if (!saver_) saver_ = std::make_unique<asio::thread_pool>(1);
  asio::post(*saver_, [&loop = loop_, file = revoked_file_, keys = revoked_, confirm] {
    const Result<> saved = file.empty() ? Result<>() : save_revoked_keys(file, keys);
    loop.post([confirm = confirm, saved]() mutable { confirm(saved); });
  });
}

}  // namespace framealign::io
