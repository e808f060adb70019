#pragma once

#include <asio/thread_pool.hpp>
#include <map>
#include <set>

#include "platform/access/datagram_seal.h"
#include "platform/access/revocations.h"
#include "platform/io/connection.h"
#include "platform/io/tls.h"

namespace framealign::io {

// A host's key, and for a node, who is let in. Nodes tell each other every revocation that they know, whenever they
// connect and whenever they learn one, so telling one node is enough and a node that was away catches up.
class Authorizer {
 public:
  Authorizer(Loop& loop, const Key& key, const HostOptions& options, RevokedKeys revoked);
  Authorizer(const Authorizer&) = delete;
  Authorizer& operator=(const Authorizer&) = delete;
  ~Authorizer();

  bool is_node() const { return is_node_; }
  const TlsContext& tls() const { return tls_; }
  const DatagramSeal& seal() const { return seal_; }
  bool is_revoked(const KeyId& key) const { return revoked_.contains(key); }
  std::optional<std::string> reason_to_refuse(const KeyId& key, const std::string& key_name) const;

  void on_opened(Connection& connection);
  void on_closed(Connection& connection);
  bool intercept(Connection& connection, const Message& message);

 private:
  void learn(const std::vector<KeyId>& keys, std::weak_ptr<Connection> asker);
  void tell(Connection& node) const;
  void save_and_confirm(std::weak_ptr<Connection> asker);

  Loop& loop_;
  bool is_node_;
  TlsContext tls_;
  DatagramSeal seal_;
  RevokedKeys revoked_;
  std::filesystem::path revoked_file_;
  std::map<KeyId, std::set<Connection*>> accepted_;
  std::set<Connection*> nodes_;
  std::unique_ptr<asio::thread_pool> saver_;
  Lifetime lifetime_;
};

}  // namespace framealign::io
