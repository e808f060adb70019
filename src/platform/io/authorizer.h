#pragma once

#include <asio/thread_pool.hpp>
#include <map>
#include <mutex>
#include <set>

#include "platform/access/datagram_seal.h"
#include "platform/access/revocations.h"
#include "platform/io/connection.h"
#include "platform/io/occasional_warning.h"
#include "platform/io/tls.h"

namespace framealign::io {

// Ends the reason why a link to such a node closes.
inline constexpr std::string_view kRevokedNode = "it is shut out, since its key is revoked";

// A host's key, and whom it trusts, whichever side dialed.
//
// A node's first message on a link, and each later change, tells another node every revocation, and a client those of
// nodes. Its datagrams name revoked nodes too. So whoever takes a view, a vote or the time from a node has first heard
// which nodes that one distrusts.
class Authorizer {
 public:
  Authorizer(Loop& loop, const Key& key, const HostOptions& options, const RevokedKeys& revoked);
  Authorizer(const Authorizer&) = delete;
  Authorizer& operator=(const Authorizer&) = delete;
  ~Authorizer();

  bool is_node() const { return is_node_; }
  const TlsContext& tls() const { return tls_; }
  const RevokedKeys& revoked() const { return revoked_; }
  bool is_revoked_from_any_thread(const KeyId& key) const;
  std::optional<std::string> reason_to_refuse(const PeerKey& key, const std::string& key_name) const;

  void on_opened(Connection& connection);
  void on_closed(Connection& connection);
  bool intercept(Connection& connection, const Message& message);

  const DatagramSeal& datagrams() const { return seal_; }
  bool meet(const Voucher& peer) { return !is_revoked(peer.key) && seal_.meet(peer); }
  std::vector<std::byte> seal_reply(ByteView content, const KeyId& asker);
  bool trusts(const DatagramSeal::Opened& datagram);  // it may close links, whose handlers then run

 private:
  bool is_revoked(const KeyId& key) const { return revoked_.contains(key); }
  bool add(const KeyId& key);
  void learn(const std::vector<KeyId>& keys, std::weak_ptr<Connection> asker);
  void tell(Connection& peer) const;
  static void end(Connection& connection);
  void save_and_confirm(std::weak_ptr<Connection> asker);

  Loop& loop_;
  KeyId own_id_;
  bool is_node_;
  bool encrypts_;
  TlsContext tls_;
  DatagramSeal seal_;
  mutable std::mutex revoked_mutex_;  // the loop is the only writer, so it reads without this
  RevokedKeys revoked_;
  std::vector<KeyId> revoked_nodes_;  // those of `revoked_`
  size_t next_to_announce_ = 0;
  RevocationStore store_;
  std::map<KeyId, std::set<Connection*>> connections_;
  OccasionalWarning unencrypted_node_;
  std::unique_ptr<asio::thread_pool> saver_;
  Lifetime lifetime_;
};

}  // namespace framealign::io
