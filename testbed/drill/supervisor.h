#pragma once

#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>

#include "platform/io/real_host.h"
#include "testbed/drill/messages.h"
#include "testbed/drill/process.h"
#include "testbed/drill/shared_memory.h"
#include "testbed/drill/workspace.h"

namespace framealign::drill {

// The processes of a drill: starts them, stops them, carries their messages and measures them. No call waits for a
// process or a disk.
class Supervisor {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual Briefing on_launch(PartId part) = 0;    // its predecessor is gone, and all that it sent has been heard
    virtual int network_of(PartId part) const = 0;  // see Process::start()
    virtual void on_message(PartId part, const Message& message) = 0;
    virtual void on_failure(std::string what) = 0;
  };
  using Chore = std::function<Result<>()>;

  // `program` must have the drill-part subcommand. All references outlive the supervisor.
  static Result<std::unique_ptr<Supervisor>> create(RealHost& host, std::filesystem::path program,
                                                    const Workspace& workspace, Observer& observer);
  Supervisor(RealHost& host, std::filesystem::path program, const Workspace& workspace, Observer& observer);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor();

  void start(PartId part);  // in place of any that runs
  void kill(PartId part);
  void freeze(PartId part);  // it never runs again, but its sockets stay open until it is killed or replaced
  void set_paused(PartId part, bool paused);
  bool running(PartId part) const;

  // Chores run in order on another thread, and a part's next process starts only after them.
  void add_chore(PartId part, Chore chore);
  void add_chore_after_exit(PartId part, Chore chore);

  template <class Order>
  void send(PartId part, const Order& order) {
    slots_[part].orders.emplace_back(static_cast<uint8_t>(Order::kType), wire::encode(order));
    flush(slots_[part]);
  }

  struct Use {
    Duration cpu_time{};
    uint64_t peak_rss_bytes = 0;
  };
  std::map<PartId, Use> use() const;         // so far, over all of each part's processes
  std::map<PartId, Effort> efforts() const;  // of those that run

 private:
  class Channel;
  struct Slot {
    bool wanted = false;
    bool paused = false;
    bool frozen = false;
    bool killed = false;
    std::unique_ptr<SharedMemory> briefing;
    std::unique_ptr<Process> process;
    Link* link = nullptr;
    std::vector<std::pair<uint8_t, std::vector<std::byte>>> orders;
    std::vector<Chore> chores_after_exit;
    std::future<Result<>> chores;
    Use earlier;
  };

  void tend();
  void bury(PartId part, Slot& slot);
  bool chores_done(Slot& slot);
  Result<> launch(PartId part, Slot& slot);
  static void flush(Slot& slot);

  std::filesystem::path program_;
  const Workspace& workspace_;
  Observer& observer_;
  std::map<PartId, Slot> slots_;
  std::list<Channel> channels_;
  std::unique_ptr<Listener> listener_;
  Ticker tender_;
};

}  // namespace framealign::drill
