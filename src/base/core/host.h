#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/address.h"
#include "base/core/bytes.h"
#include "base/core/identity.h"
#include "base/core/packet_port.h"
#include "base/core/result.h"
#include "base/core/time.h"

// All that protocol logic can see of the world. The real driver and the simulator each implement it.
//
// Callbacks run one at a time, from the driver's loop, and never from inside a call made to the driver. Destroying an
// object cancels its callbacks, and is allowed inside any callback, its own included.
namespace framealign {

// On the wire: type (1 byte), body length (3), payload length (4), body, payload.
struct Message {
  uint8_t type = 0;
  ByteView body;  // valid only during the callback
  Bytes payload;
  std::optional<uint64_t> payload_hash;  // if the driver worked it out while it read
  bool another_follows = false;          // at once and of the same type, so its handler may gather them
};
inline constexpr size_t kEnvelopeBytes = 8;

// What the sending side of a link knows of its path. A link that crosses no network knows only what is unsent.
struct LinkFacts {
  size_t unsent_bytes = 0;          // in this process and in the kernel: the queue that a new message joins
  size_t in_flight_bytes = 0;       // on their way, or lost and to be sent again
  size_t unacknowledged_bytes = 0;  // at most: those, and all behind the first that is lost
  uint64_t delivered_bytes = 0;     // that the peer's machine has, since the link opened
  size_t window_bytes = SIZE_MAX;   // that may be in flight
  uint64_t packets_sent = 0;
  uint64_t packets_resent = 0;
  Duration round_trip{};  // smoothed
  Duration least_round_trip{};
  bool repairing = false;    // some packet is lost, or lately was
  bool speeding_up = false;  // it has a queue, but its congestion control has not yet found the path's limit
  // Since any data came, even behind a lost packet or unread. It is the most possible where the link cannot tell.
  Duration silence = Duration::max();
  Duration kernel_silence{};  // since even an acknowledgement came, which a paused process still gives
  enum class Carrier : uint8_t { tcp, lane, tcp_since_udp_is_blocked };
  Carrier carrier = Carrier::tcp;
  double train_rate = 0;  // bytes a second, at which its lane's trains have lately arrived
};

struct Urgency {
  MachineTime since{};  // a message has waited
  MachineTime due{};    // at the peer
};

// A reliable, ordered stream of messages. Destroying it sends what is queued, if it soon can, and closes it.
class Link {
 public:
  struct Handler {
    virtual ~Handler() = default;
    virtual void on_message(Message& message) = 0;
    virtual void on_closed(const std::string& reason) = 0;  // also when connecting fails; nothing follows it
  };

  virtual ~Link() = default;
  // Copies the body and shares the payload. What one turn of the loop sends leaves together, after that turn, link
  // by link in the order of their first send. Sending before the link is up queues; after it closed, does nothing.
  virtual void send(uint8_t type, ByteView body, Bytes payload) = 0;
  virtual void discard_unsent() {}          // just before it is destroyed, so that not even the kernel goes on sending
  virtual size_t queued_bytes() const = 0;  // sent, but not yet taken by the network
  // Costs a system call, so it is for each link's tick and not for each message.
  virtual LinkFacts facts() const { return {.unsent_bytes = queued_bytes()}; }
  // Spreads its packets so that it sends no more than this, if it crosses a network. Empty lifts the limit.
  virtual void limit_rate(std::optional<double> /*bytes_per_second*/) {}
  virtual const Identity& peer() const = 0;  // on an accepted link
  virtual std::string peer_address() const = 0;
  // Arrival times on this link matter, so while it is open the driver must not let input gather.
  virtual void read_promptly() {}
  // The driver may leave input unread until the next multiple of `period`, and then reads it before the timers of that
  // moment fire. Zero ends this.
  virtual void read_every(Duration /*period*/) {}
  // A message that declares more ends the link, rather than being gathered in memory.
  virtual void limit_messages(size_t /*bytes*/) {}
  virtual void set_urgency(std::optional<Urgency> /*of_the_messages_that_follow*/) {}
  // Both ends call it once, with one random id, and destroy the port before the link. It is read when the link would
  // be. Null where the link crosses no network, or the system forbids the cipher.
  virtual std::unique_ptr<PacketPort> open_lane(uint64_t /*id*/, PacketPort::Handler& /*handler*/) { return nullptr; }
};

class Listener {
 public:
  // Takes the new link and returns its handler, or returns null after dropping it.
  using Accept = std::function<Link::Handler*(std::unique_ptr<Link>)>;
  virtual ~Listener() = default;
};

// Valid only during the callback. With keys, only authenticated datagrams get this far; replays still may.
struct Datagram {
  ByteView bytes;
  MachineTime received;  // the kernel's stamp: may be late, never early
  const Identity& sender;
  const std::function<void(ByteView)>& reply;
};

class DatagramSocket {
 public:
  using Receive = std::function<void(const Datagram&)>;
  virtual ~DatagramSocket() = default;
  virtual void send(const Address& to, ByteView bytes) = 0;  // at once, like `reply`
};

struct DatagramOptions {
  Address bind;  // empty: any interface and port. A host with port 0 picks the interface.
  uint8_t dscp = 0;
  bool is_public = false;  // for another protocol, such as NTP: nothing is sealed, and anyone may send
};

class Timer {
 public:
  virtual ~Timer() = default;
  virtual void set(MachineTime when) = 0;  // fires once, never early; replaces the last setting
  virtual void cancel() = 0;
};

// The small files beside a ring, which are lost with it, and the one beside a spool, which outlasts it.
enum class SideFile : uint8_t { facts, catalog, sources };

// A file whose space is reserved. What was never written reads as zeros.
class Disk {
 public:
  static constexpr size_t kBlockBytes = 4096;
  struct Extent {
    uint64_t offset = 0;
    uint32_t size = 0;
  };

  virtual ~Disk() = default;
  virtual uint64_t size() const = 0;
  virtual uint64_t size_limit() const = 0;  // what it could grow to just now
  // Lasts as long as the file does, and differs for a copy of it. 0 if it is not known.
  virtual uint64_t file_identity() const { return 0; }
  // Fails, from then on, once the file has been deleted or cut short. One that cannot be need never answer.
  virtual void verify(std::function<void(Result<>)> /*done*/) {}  // NOLINT(performance-unnecessary-value-param)
  // Reserves more in the background, as far as the limit allows. size() shows it once that is done.
  virtual void grow_by(uint64_t bytes) = 0;
  virtual std::string growth_problem() const { return {}; }  // why the last such attempt failed, if it did
  // Writes the pieces end to end from a block boundary, pads the last block, and reports once they are durable.
  virtual void write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) = 0;
  // The same, for `size` bytes of pieces that take work to make. `compose` runs once at most, on any thread.
  using Compose = std::function<std::vector<Bytes>()>;
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void compose_and_write(uint64_t offset, uint64_t /*size*/, Compose compose,
                                 std::function<void(Result<>)> done) {
    write(offset, compose(), std::move(done));
  }
  // Any alignment. Gives one Bytes for each extent, empty where the read failed. Reads do not wait for writes.
  virtual void read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) = 0;

  // As it was when this was opened. Empty if there was none.
  virtual Result<Bytes> side_file(SideFile /*which*/) const { return Bytes(); }
  // For one that could not be read. It tries in the background, and side_file() shows the outcome once that is done.
  virtual void read_side_file_again(SideFile /*which*/) {}
  // Reports once it is durable. A crash leaves the old one or the new one. A disk that has none need never answer.
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void replace_side_file(SideFile /*which*/, Bytes /*contents*/, std::function<void(Result<>)> /*done*/) {}
};

enum class Severity : uint8_t { debug, info, warning, error };

// What links between machines need of a kernel.
enum class KernelLack : uint8_t { bbr = 0, socket_buffers = 1, warm_idle_links = 2 };

// Whether a process keeps up with its work.
struct Strain {
  Duration backlog{};           // how long work that is ready waits for a core
  Duration idle{};              // in all so far, with no such work
  Duration handed_off{};        // how long other threads will take to send what they have been given
  double seconds_per_byte = 0;  // that it sends, with all its cores at work
};

// Since the process started.
struct CpuUse {
  Duration loop{};  // by the loop, on work that no other thread could take from it
  Duration all{};
  uint32_t cores = 0;  // that it may use, or 0 if none of this is known
};

class Host {
 public:
  virtual ~Host() = default;
  virtual MachineTime now() const = 0;  // read afresh at each call
  virtual WallTime wall_now() const = 0;
  // How long the machine has been suspended in all, which `now` does not count.
  virtual Duration time_suspended() const { return {}; }
  // Processes that have the same one have the same `now`. 0 if it is not known.
  virtual uint64_t boot_id() const { return 0; }
  virtual uint64_t machine_id() const { return 0; }     // lasts through reboots; 0 if it is not known
  virtual bool may_have_twins() const { return true; }  // with the same id, as the clones of a virtual machine do
  virtual uint64_t process_id() const { return 0; }     // among those of this boot; 0 if it is not known
  // For such an id. False also where it cannot tell, as for a process of another container.
  virtual bool has_ended(uint64_t /*process*/) const { return false; }
  virtual uint64_t random() = 0;
  // On a real host, nobody can work it out from those. A simulation has nobody to hide it from.
  virtual uint64_t secret_random() { return static_cast<uint64_t>(now().time_since_epoch().count()); }
  virtual std::vector<KernelLack> kernel_lacks() { return {}; }
  virtual Strain strain() const { return {}; }
  virtual CpuUse cpu_use() const { return {}; }
  // It may have to hold this much in payloads at a moment's notice, and memory is slow on its first use.
  virtual void ready_memory(size_t /*bytes*/) {}
  // The network card that traffic to there leaves by. Empty if that is unknown, or if it stays in this machine.
  virtual std::string interface_toward(const Address& /*peer*/) { return {}; }

  virtual std::unique_ptr<Timer> make_timer(std::function<void()> fire) = 0;
  virtual std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) = 0;
  virtual Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                                 DatagramSocket::Receive receive) = 0;

  virtual void log(Severity severity, std::string_view text) = 0;
  // Counts a rare path by a literal name, for metrics and for the simulator's coverage.
  virtual void count(std::string_view event) = 0;
};

// Calls `tick` every `interval` until destroyed.
class Ticker {
 public:
  Ticker(Host& host, Duration interval, const std::function<void()>& tick)
      : timer_(host.make_timer([this, &host, interval, tick] {
          timer_->set(host.now() + interval);
          tick();
        })) {
    timer_->set(host.now() + interval);
  }
  Ticker(const Ticker&) = delete;
  Ticker& operator=(const Ticker&) = delete;

 private:
  std::unique_ptr<Timer> timer_;
};

}  // namespace framealign
