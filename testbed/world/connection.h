#pragma once

#include <list>
#include <memory>
#include <string>

#include "base/core/host.h"
#include "testbed/world/packet_flow.h"
#include "testbed/world/stream.h"

namespace framealign::sim {

// Two streams and the processes at their ends. The world keeps it until neither end can hear any more.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  static std::unique_ptr<Link> open(Process& client, const Address& to, Link::Handler& handler);
  Connection(Process& client, Computer* server, Address to, Link::Handler& handler);

  bool belongs_to(const Process& process) const { return client_.process == &process || server_.process == &process; }
  void abandon(const Process& dead, bool tell_peer);
  void hasten(const SpeedUp& change) {
    for (End* end : {&client_, &server_}) {
      end->incoming.hasten(change);
      if (end->lane) end->lane->hasten(change);
    }
  }

 private:
  class Handle;
  struct End final : Stream::Reader {
    End(Connection& whole, Computer& here, Computer& there, const Random& random);
    void on_readable() override;
    void deliver();
    void shut();

    Connection& connection;
    End* peer = nullptr;
    Process* process = nullptr;
    Link::Handler* handler = nullptr;
    bool gone = false;
    Duration read_period{};
    Stream incoming;
    std::unique_ptr<PacketFlow> lane;  // incoming too
    MethodEvent<End, &End::deliver> wake;
  };

  void send_handshake();
  void finish_handshake();
  void accept();
  void fail(std::string reason);
  void release_if_unused();

  World& world_;
  Computer* server_computer_;  // null for an unknown host
  Address to_;
  Random random_;  // for the handshake
  End client_;
  End server_;
  std::string failure_;
  int handshakes_ = 0;
  Duration handshake_wait_{};  // in the queues of capped lanes
  bool released_ = false;
  std::list<std::shared_ptr<Connection>>::iterator place_;
  MethodEvent<Connection, &Connection::send_handshake> send_handshake_;
  MethodEvent<Connection, &Connection::finish_handshake> finish_handshake_;
};

}  // namespace framealign::sim
