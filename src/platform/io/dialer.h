#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "platform/io/handshake.h"
#include "platform/io/sockets.h"

namespace framealign::io {

// Makes one outgoing channel: finds the host, tries each of its addresses, and shakes hands if there is a key.
class Dialer {
 public:
  // `done` is called once, in a later turn, and may destroy the dialer. `tls` may be null.
  Dialer(Loop& loop, const TlsContext* tls, Address to, ChannelCallback done);

 private:
  void try_next(const std::string& last_error);
  void on_connected();
  void finish(Result<Channel> channel);

  Loop& loop_;
  std::shared_ptr<const void> dialing_ = loop_.mark_dialing();
  const TlsContext* tls_;
  Address to_;
  ChannelCallback done_;
  std::deque<Endpoint> untried_;
  Endpoint trying_;
  Duration patience_;
  Socket socket_;
  std::unique_ptr<Timer> timeout_;
  std::unique_ptr<Handshake> handshake_;
  Lifetime lifetime_;
};

}  // namespace framealign::io
