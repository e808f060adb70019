#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "platform/access/revocations.h"
#include "platform/io/disk_size.h"

namespace framealign {

Duration raw_now();  // CLOCK_MONOTONIC_RAW, which every process of one machine shares
Duration time_suspended();

// Stands in for a machine's clocks. Timers and datagram stamps follow it, and notice a step within 250 ms.
struct Clocks {
  virtual ~Clocks() = default;
  virtual MachineTime machine_time(Duration raw) const = 0;  // at a rate within 1% of `raw`
  virtual WallTime wall_time(Duration raw) const = 0;
};

using Logger = std::function<void(Severity, std::string_view)>;

struct HostOptions {
  // With no key, peers are not checked and the host listens on loopback only. With one, every TCP link and datagram
  // is authenticated; only a node's key can listen for TCP.
  std::optional<Key> key;
  std::filesystem::path key_file;        // loaded if `key` is empty
  std::filesystem::path revoked_file;    // a node's list of revocations; empty: none
  std::filesystem::path revoked_folder;  // where any process keeps them too; empty: beside `key_file`, if there is one
  // If false at both ends, links go plain after the handshake. If true, a node that has it false is refused.
  bool encrypt = true;
  // A busy loop looks at its sockets only this often, or when a timer is due. Timers stay precise.
  Duration coalesce{};
  Duration patient_coalesce{};  // in its place, while every frame that it sends has plenty of time to spare
  // A timer that ends a sleep fires before any input is read, and the thread asks the scheduler to wake it promptly.
  bool punctual = false;
  // Take over large writes, and share large reads, with their TLS, if there are cores for them. Links then leave in no
  // fixed order.
  unsigned worker_threads = 0;
  // Links inside one machine get lanes too, with Ethernet's packets. That only costs CPU, so it is for drills and tests
  // (journal/lane-sockets.md).
  bool lanes_within_machine = false;
  size_t huge_heap_bytes = 0;            // changes the whole process's malloc, so it is not for libraries
  Logger logger;                         // empty: warnings and errors go to stderr
  std::shared_ptr<const Clocks> clocks;  // empty: the real ones

  static HostOptions tuned_for(Role role);
};

// Destroying it ends the callbacks.
struct WatchHandle {
  virtual ~WatchHandle() = default;
};

// The real driver. One thread at a time uses it, except where noted. It must outlive everything that it made.
// Destroying it waits a moment for closed links to send what they had queued.
class RealHost : public Host {
 public:
  static Result<std::unique_ptr<RealHost>> create(HostOptions options = {});

  // Runs until `done()`, which is asked at the start and after each turn, or `deadline`, or stop(). Returns whether
  // `done()` held. A deadline in the past runs one turn without waiting. What was sent between calls leaves first.
  virtual bool run_until(const std::function<bool()>& done, MachineTime deadline = MachineTime::max()) = 0;
  void run_until(MachineTime deadline) {
    run_until([] { return false; }, deadline);
  }
  void run() { run_until(MachineTime::max()); }
  virtual bool is_dialing() const = 0;  // some link has yet to connect, or to finish its handshake

  // From any thread.
  virtual void stop() = 0;  // ends the current run, or else the next one
  virtual void post(std::function<void()> work) = 0;
  virtual bool is_revoked(const KeyId& key) const = 0;

  virtual std::unique_ptr<WatchHandle> watch_signals(const std::vector<int>& signals,
                                                     std::function<void(int)> caught) = 0;
  // Calls `ready` each turn while `descriptor` can be read, and makes it non-blocking. It must outlive the watch.
  virtual Result<std::unique_ptr<WatchHandle>> watch_readable(int descriptor, std::function<void()> ready) = 0;

  // Creates the file, or grows it, with all its space reserved. A larger file is never cut: its own size is used.
  // Fails if another process has it open.
  virtual Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& file, DiskSize size) = 0;

  virtual RevokedKeys revoked_keys() const = 0;  // as far as this process has heard

  using Counters = std::map<std::string, uint64_t, std::less<>>;
  virtual const Counters& counters() const = 0;  // from count()
};

}  // namespace framealign
