#pragma once

#include <map>
#include <memory>
#include <unordered_set>
#include <vector>

#include "platform/io/connection.h"
#include "platform/io/lane_table.h"
#include "platform/io/worker_pool.h"

namespace framealign::io {

class Authorizer;
class TlsContext;

// All of a host's connections, and which of them have work in the next turn.
class ConnectionTable {
 public:
  using Shared = std::shared_ptr<Connection>;

  // `authorizer` is null for a host with no key.
  ConnectionTable(Loop& loop, Authorizer* authorizer, const HostOptions& options);
  ConnectionTable(const ConnectionTable&) = delete;
  ConnectionTable& operator=(const ConnectionTable&) = delete;
  ~ConnectionTable();

  Loop& loop() { return loop_; }
  LaneTable& lanes() { return lanes_; }
  const TlsContext* tls() const;

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler);
  // Hands the channel to `accept`, unless its key is revoked or a limit is reached.
  void admit(Channel channel, const Listener::Accept& accept);
  void refuse(Channel channel, const std::string& reason);

  void read_all();
  void write_all();
  MachineTime next_work() const;  // unless a socket becomes ready first
  bool has_unsent() const;
  unsigned cores() const { return workers_.size() + 1; }
  Duration time_in_sockets() const { return time_in_sockets_; }  // that the loop has spent, if it has threads
  double seconds_per_byte() const { return seconds_per_byte_ / cores(); }
  Duration handed_off() const { return from_seconds(static_cast<double>(bytes_elsewhere_) * seconds_per_byte()); }

  // For connections.
  void read_next(Shared connection) { to_read_.push_back(std::move(connection)); }
  void read_at(MachineTime time, Shared connection) { to_read_later_[time].push_back(std::move(connection)); }
  void write_next(Shared connection) { to_write_.push_back(std::move(connection)); }
  std::optional<std::string> reason_to_distrust(const Channel& channel) const;  // by its peer's key
  bool has_threads() const { return has_threads_; }
  bool shares_input() const { return shares_input_; }
  GatheringRoom& gathering_room() { return gathering_room_; }
  void on_opened(Connection& connection);
  void on_closed(const Shared& connection);
  bool intercept(Connection& connection, const Message& message);  // true if it was for the driver

 private:
  Shared add();
  // Only these count toward the limits, or a gateway's own links to the nodes would shut out its clients.
  size_t accepted() const { return connections_.size() - dialed_.size(); }
  std::optional<std::string> reason_to_refuse(const Channel& channel) const;
  size_t bytes_for_each_link() const;
  size_t helpers_for_reading() const;
  void read_connections();
  void read_here();
  void read_with(size_t helpers);
  void read_into(Inbox& inbox, Connection& connection) const;
  void read_on_the_loop(Connection& connection);
  void write_what_is_wanted();
  bool shares_writing() const;
  void write_here(Connection& connection);
  void write_elsewhere();
  std::function<void()> job_for(std::vector<Shared> batch);
  void help_until(MachineTime time);

  Loop& loop_;
  Authorizer* authorizer_;
  bool punctual_;
  bool has_threads_;
  bool could_help_ = false;  // its threads, so it must not sleep
  bool shares_input_ = false;
  Inbox inbox_;
  Duration time_in_sockets_{};
  GatheringRoom gathering_room_;
  WorkerPool workers_;
  LaneTable lanes_;
  std::unordered_set<Shared> connections_;
  std::unordered_set<const Connection*> dialed_;  // of those
  std::vector<Shared> to_read_;
  std::map<MachineTime, std::vector<Shared>> to_read_later_;
  std::vector<Shared> to_write_;
  std::vector<Shared> in_step_;
  size_t writing_elsewhere_ = 0;
  size_t bytes_elsewhere_ = 0;
  double seconds_per_byte_ = 1e-9;  // of the loop's own large writes, lately
  MachineTime cores_counted_at_;
  MachineTime prompt_until_ = MachineTime::min();
};

}  // namespace framealign::io
