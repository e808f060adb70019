#pragma once

#include <functional>
#include <memory>

#include "platform/io/sockets.h"
#include "platform/io/tls.h"

namespace framealign::io {

using ChannelCallback = std::function<void(Result<Channel>)>;

// Turns a plain channel into one whose two ends have proved who they are, or gives up in time.
class Handshake {
 public:
  // `done` is called once, in a later turn, and may destroy the handshake.
  Handshake(Loop& loop, const TlsContext& context, Side side, Channel channel, ChannelCallback done);

 private:
  void step_when(Socket::wait_type event);
  void step();
  bool turn_away_keyless_peer();
  void succeed();
  void finish(Result<Channel> result);

  Loop& loop_;
  const TlsContext& context_;
  Side side_;
  Channel channel_;
  ChannelCallback done_;
  std::unique_ptr<TlsTransport> tls_;  // made at the first byte, so a silent stranger costs only a socket
  std::unique_ptr<Timer> timeout_;
  Lifetime lifetime_;
};

}  // namespace framealign::io
