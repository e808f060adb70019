#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "agent/capture/intake.h"
#include "time/beat/grid.h"

// An intake between a scripted encoder and a log that keeps what it is given.
namespace framealign::test {

class ManualHost final : public Host {
 public:
  MachineTime now() const override { return now_; }
  WallTime wall_now() const override { return {}; }
  Duration time_suspended() const override { return suspended; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Link> connect(const Address& /*to*/, Link::Handler& /*handler*/) override { return nullptr; }
  void log(Severity /*severity*/, std::string_view /*text*/) override {}
  void count(std::string_view /*event*/) override {}
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& /*options*/,
                                                         DatagramSocket::Receive /*receive*/) override {
    return failure("no datagrams here");
  }
  Result<std::unique_ptr<Listener>> listen(const Address& /*at*/, Listener::Accept on_accept) override {
    accept = std::move(on_accept);
    return std::make_unique<Listener>();
  }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override {
    return std::make_unique<ManualTimer>(timers_, std::move(fire));
  }

  void run_until(MachineTime end) {
    while (!timers_.empty()) {
      ManualTimer& next = **std::ranges::min_element(timers_, {}, &ManualTimer::due);
      if (next.due > end) break;
      now_ = std::max(now_, next.due);
      next.cancel();
      next.fire();
    }
    now_ = std::max(now_, end);
  }

  void pause_for(Duration span) { now_ += span; }

  Listener::Accept accept;
  Duration suspended{};

 private:
  struct ManualTimer final : Timer {
    ManualTimer(std::vector<ManualTimer*>& all, std::function<void()> fire) : all(all), fire(std::move(fire)) {
      all.push_back(this);
    }
    ~ManualTimer() override { std::erase(all, this); }
    void set(MachineTime when) override { due = when; }
    void cancel() override { due = MachineTime::max(); }

    std::vector<ManualTimer*>& all;
    std::function<void()> fire;
    MachineTime due = MachineTime::max();
  };

  MachineTime now_{5h};
  std::vector<ManualTimer*> timers_;
};

// Frames of 60 fps have no first beat to wait for, and keep to the nominal grid.
inline View view_with_a_beat() { return {.era = 1, .beats = {{.family = beat::tempo_of({60, 1}).family}}}; }

struct ScriptedClock final : ClusterClock {
  static ClusterTime truth(MachineTime time) { return ClusterTime(time.time_since_epoch() + 100h); }

  std::optional<ClockReading> at(MachineTime time) const override {
    if (!answered) return std::nullopt;
    has_locked |= certified;
    return ClockReading{truth(time) + error, bound, 1, certified, {}, {}, spare_after, {}, is_declared, {},
                        steady_spare_after};
  }
  std::optional<ClockReading> before_jump(uint32_t /*era*/, MachineTime /*time*/) const override { return {}; }
  std::optional<Skip> measure_skip() const override { return {}; }
  bool expects_lock() const override { return !certified && !has_locked; }
  bool needs_quiet_link() const override { return false; }
  void follow(const View& /*view*/) override {}
  void note_used(uint32_t /*era*/, ClusterTime /*time*/) override {}
  std::optional<Timebase> timebase(MachineTime /*now*/) const override { return {}; }
  void resume_from(const Timebase& /*own*/) override {}
  ClockReport report() const override { return {}; }
  bool depends_on_one_node() const override { return false; }

  bool answered = true;
  bool certified = true;
  bool is_declared = false;
  Duration steady_spare_after{};
  Duration error{};
  Duration bound = 300us;
  Duration spare_after{};
  mutable bool has_locked = false;
};

struct KeptLogs final : CameraLogs {
  struct Log final : CameraLog {
    Log(KeptLogs& logs, std::string name) : logs(logs), name(std::move(name)) {}
    ~Log() override { logs.observers.erase(name); }
    RunId last_run() const override { return logs.last_run; }
    RunId reserve_run() override { return ++logs.last_given; }
    BegunRun begin_run(const RunPlan& plan) override {
      logs.last_given = std::max(logs.last_given, logs.last_run);
      const RunId run = plan.reserved != 0 ? plan.reserved : reserve_run();
      logs.follows[run] = plan.follows;
      if (logs.has_name && plan.may_be_on_air) return {logs.last_run = run, true};
      logs.off_air.insert(run);
      return {run, false};
    }
    void append(Entry entry, MachineTime /*arrived*/, bool /*was_draft*/) override {
      logs.entries.push_back(entry.header);
    }
    void add_draft(Entry /*draft*/, MachineTime /*arrived*/) override {}
    bool note_dropped(RunId /*take*/, Cause /*cause*/) override { return false; }
    void note_overflow(Range frames) override { logs.overflowed.add(frames); }
    bool has_yet_to_save(Range /*frames*/) const override { return true; }

    KeptLogs& logs;
    std::string name;
  };

  Result<std::unique_ptr<CameraLog>> open(const std::string& name, CameraLog::Observer& observer) override {
    if (!observers.emplace(name, &observer).second) return failure("already open");
    return std::make_unique<Log>(*this, name);
  }

  std::map<std::string, CameraLog::Observer*> observers;
  std::vector<EntryHeader> entries;
  RangeSet overflowed;
  RunId last_run = 0;
  RunId last_given = 0;
  bool has_name = true;
  std::set<RunId> off_air;
  std::map<RunId, Position> follows;
};

class ScriptedEncoder {
 public:
  explicit ScriptedEncoder(ManualHost& host) : agent_(host.accept(std::make_unique<AgentEnd>(*this))) {}

  template <class T>
  void send(const T& message, Bytes payload = {}) {
    send_raw(static_cast<uint8_t>(T::kType), wire::encode(message), std::move(payload));
  }
  void send_raw(uint8_t type, ByteView body, Bytes payload = {}) {
    Message message{type, body, std::move(payload)};
    if (connected) agent_->on_message(message);
  }
  void vanish() { agent_->on_closed("gone"); }

  template <class T>
  std::vector<T> heard() const {
    std::vector<T> messages;
    for (const auto& [type, body] : heard_) {
      if (type == static_cast<uint8_t>(T::kType)) messages.push_back(*wire::decode<T>(body));
    }
    return messages;
  }

  bool connected = true;
  bool is_read_promptly = false;

 private:
  struct AgentEnd final : Link {
    explicit AgentEnd(ScriptedEncoder& encoder) : encoder(encoder) {}
    ~AgentEnd() override { encoder.connected = false; }
    void send(uint8_t type, ByteView body, Bytes /*payload*/) override {
      encoder.heard_.emplace_back(type, std::vector(body.begin(), body.end()));
    }
    void read_promptly() override { encoder.is_read_promptly = true; }
    size_t queued_bytes() const override { return 0; }
    const Identity& peer() const override { return identity; }
    std::string peer_address() const override { return "encoder"; }

    ScriptedEncoder& encoder;
    Identity identity;
  };

  std::vector<std::pair<uint8_t, std::vector<std::byte>>> heard_;
  Link::Handler* agent_;
};

}  // namespace framealign::test
