#include "platform/io/real_host.h"

#include <algorithm>
#include <atomic>
#include <random>
#include <thread>

#include "platform/access/files.h"
#include "platform/io/authorizer.h"
#include "platform/io/file_disk.h"
#include "platform/io/heap_warmer.h"
#include "platform/io/interfaces.h"
#include "platform/io/kernel_lacks.h"
#include "platform/io/listener.h"
#include "platform/io/payload_pool.h"
#include "platform/io/process_identity.h"
#include "platform/io/process_tuning.h"
#include "platform/io/udp_socket.h"
#include "platform/io/watches.h"

namespace framealign {
namespace io {
namespace {

constexpr Duration kLastSends = 200ms;
constexpr Duration kKernelLookInterval = 5s;

std::mt19937_64 seeded_by_the_system() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

class Driver final : public RealHost {
 public:
  Driver(const HostOptions& options, const RevokedKeys& revoked)
      : loop_(options),
        authorizer_(options.key ? std::make_unique<Authorizer>(loop_, *options.key, options, revoked) : nullptr),
        board_(loop_, authorizer_.get(), options),
        punctual_(options.punctual) {}
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;

  // Only links get turns here: work that was posted too late may refer to objects that are gone.
  ~Driver() override {
    const MachineTime deadline = loop_.now() + kLastSends;
    for (board_.write_all(); board_.has_unsent() && loop_.now() < deadline; board_.write_all()) {
      loop_.drop_deferred();
      loop_.wait(std::min(board_.next_work(), deadline));
      board_.read_all();
    }
  }

  MachineTime now() const override { return loop_.now(); }
  WallTime wall_now() const override { return loop_.wall_now(); }
  Duration time_suspended() const override { return framealign::time_suspended(); }
  uint64_t boot_id() const override {
    static const uint64_t kId = read_file("/proc/sys/kernel/random/boot_id")
                                    .map([](const std::string& text) { return hash_of(bytes_of(text)); })
                                    .value_or(0);
    return kId;
  }
  uint64_t machine_id() const override {
    static const uint64_t kId = io::machine_id("/");
    return kId;
  }
  bool may_have_twins() const override {
    static const bool kMayHave = io::may_have_twins("/");
    return kMayHave;
  }
  uint64_t process_id() const override { return io::process_id(); }
  bool has_ended(uint64_t process) const override { return io::has_ended(process); }
  uint64_t random() override { return random_(); }
  uint64_t secret_random() override {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }
  std::vector<KernelLack> kernel_lacks() override {
    if (now() >= next_look_at_kernel_) {
      kernel_lacks_ = find_kernel_lacks();
      next_look_at_kernel_ = now() + kKernelLookInterval;
    }
    return kernel_lacks_;
  }
  std::string interface_toward(const Address& peer) override {
    const auto addresses = known_addresses(loop_, peer.host);
    return addresses ? io::interface_toward(addresses->front()).value_or(Interface{}).card : std::string();
  }
  Strain strain() const override {
    return {loop_.backlog(), loop_.idle_time(), board_.handed_off(), board_.seconds_per_byte()};
  }
  CpuUse cpu_use() const override {
    return {loop_.busy_time() - board_.time_in_sockets(), process_cpu_time(), board_.cores()};
  }
  void ready_memory(size_t bytes) override { punctual_ ? warm_heap_now(bytes) : warm_heap_for_payloads(bytes); }
  void log(Severity severity, std::string_view text) override { loop_.log(severity, text); }
  void count(std::string_view event) override { loop_.count(event); }
  bool is_revoked(const KeyId& key) const override {
    return authorizer_ && authorizer_->is_revoked_from_any_thread(key);
  }
  RevokedKeys revoked_keys() const override { return authorizer_ ? authorizer_->revoked() : RevokedKeys(); }
  const Counters& counters() const override { return loop_.counters(); }

  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return loop_.make_timer(std::move(fire)); }

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override {
    return board_.connect(to, handler);
  }

  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
    if (authorizer_ && !authorizer_->is_node() && !at.is_local_socket()) {
      return failure("listening on {} needs a key with the role \"node\"", at.text());
    }
    return open_listener(board_, at, std::move(accept));
  }

  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override {
    return open_udp_socket(loop_, authorizer_.get(), board_.lanes(), options, std::move(receive));
  }

  Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& file, DiskSize size) override {
    return open_file_disk(loop_, file, size);
  }

  std::unique_ptr<WatchHandle> watch_signals(const std::vector<int>& signals,
                                             std::function<void(int)> caught) override {
    return make_signal_watch(loop_, signals, std::move(caught));
  }

  Result<std::unique_ptr<WatchHandle>> watch_readable(int descriptor, std::function<void()> ready) override {
    return make_readable_watch(loop_, descriptor, std::move(ready));
  }

  bool run_until(const std::function<bool()>& done, MachineTime deadline) override {
    if (punctual_ && std::exchange(last_thread_, std::this_thread::get_id()) != std::this_thread::get_id())
      ask_for_short_time_slices();
    board_.write_all();
    if (done()) return true;
    while (!stopping_.exchange(false)) {
      turn(deadline);
      if (done()) return true;
      if (now() >= deadline) break;
    }
    return false;
  }

  bool is_dialing() const override { return loop_.is_dialing(); }

  void stop() override {
    stopping_ = true;
    loop_.post([] {});
  }

  void post(std::function<void()> work) override { loop_.post(std::move(work)); }

 private:
  // Input comes before timers, so that a process that was held up does not take its own delay for a peer's silence.
  void turn(MachineTime deadline) {
    loop_.wait(std::min(board_.next_work(), deadline));
    if (!punctual_ || !loop_.just_in_time()) {
      loop_.run_deferred();
      board_.read_all();
    }
    loop_.fire_timers();
    board_.write_all();
  }

  Loop loop_;
  std::unique_ptr<Authorizer> authorizer_;
  ConnectionTable board_;
  std::vector<KernelLack> kernel_lacks_;
  MachineTime next_look_at_kernel_ = MachineTime::min();
  bool punctual_;
  std::thread::id last_thread_;
  std::mt19937_64 random_ = seeded_by_the_system();
  std::atomic<bool> stopping_ = false;
};

}  // namespace
}  // namespace io

HostOptions HostOptions::tuned_for(Role role) {
  // Each adds up to this much to a frame's trip. A wake-up costs more than handling a frame does.
  constexpr Duration kNodeCoalesce = 4ms;
  constexpr Duration kAgentCoalesce = 10ms;
  constexpr Duration kOutputCoalesce = 5ms;
  constexpr unsigned kNodeThreads = 15;
  constexpr size_t kNodeHeapBytes = size_t{2000} << 20;  // reserved, and used only as needed
  switch (role) {
    case Role::node:
      return {.coalesce = kNodeCoalesce, .worker_threads = kNodeThreads, .huge_heap_bytes = kNodeHeapBytes};
    case Role::agent:
      return {.coalesce = kAgentCoalesce, .patient_coalesce = 2 * kAgentCoalesce};
    case Role::output:
      return {.coalesce = kOutputCoalesce, .punctual = true};
    default:
      return {};
  }
}

Result<std::unique_ptr<RealHost>> RealHost::create(HostOptions options) {
  if (!options.key && !options.key_file.empty()) {
    auto key = Key::load(options.key_file);
    if (!key) return tl::unexpected(key.error());
    options.key = std::move(*key);
  }
  if (options.revoked_folder.empty() && !options.key_file.empty()) {
    options.revoked_folder = options.key_file.parent_path() / kRevokedFolder;
  }
  Result<RevokedKeys> revoked = RevocationStore{options.revoked_file, options.revoked_folder}.load();
  if (!revoked) return tl::unexpected(revoked.error());
  if (options.key) revoked->insert(options.key->revoked.begin(), options.key->revoked.end());
  if (options.key && options.key->is_node() && revoked->contains(options.key->grant.id())) {
    return failure("the key \"{}\" is revoked; make a new one with `framealign key issue`",
                   options.key->grant.identity.key_name);
  }
  if (options.huge_heap_bytes > 0) {
    io::grow_heap_on_huge_pages(options.huge_heap_bytes);
    io::let_small_payloads_share_blocks();
  }
  return std::make_unique<io::Driver>(options, *revoked);
}

}  // namespace framealign
