#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "testbed/drill/board.h"
#include "testbed/drill/keys.h"

// Separate machines share no true clock. One of them serves its own as the reference, and the others follow it by
// round trips that use none of the product's clock code.
namespace framealign::drill {

// Serves this machine's time of day at the start, carried on by its raw clock, until Ctrl-C or the like.
Result<> serve_reference(const Address& at, const DrillKeys& keys);

// The tightest limits that one second's round trips put on the reference minus the line in use. No packet arrives
// before it was sent, so they hold however lopsided the path is.
struct ReferenceLimits {
  Duration least = Duration::min();
  Duration most = Duration::max();

  bool known() const { return most != Duration::max(); }
  Duration bound() const { return std::max(std::chrono::abs(least), std::chrono::abs(most)); }
};

// Fits a line to the last seconds, and bends the line in use toward it. That line never jumps.
class ReferenceFit {
 public:
  TrueLine steer(const TrueLine& line, Duration raw, ReferenceLimits limits);
  TrueLine best(Duration raw) const;
  size_t seconds() const { return points_.size(); }

 private:
  struct Point {
    Duration raw;
    TrueTime time;
    Duration width;
  };
  std::deque<Point> points_;
};

struct ReferenceError {
  Duration median{};
  Duration worst{};
  uint32_t silent_seconds = 0;  // with no answer, and so no bound
  FRAMEALIGN_FIELDS(median, worst, silent_seconds)
};

// Keeps the board's true time on the reference, from a thread of its own.
class ReferenceFollower {
 public:
  static Result<std::unique_ptr<ReferenceFollower>> start(const Address& reference, const DrillKeys& keys,
                                                          Board& board);
  ReferenceFollower(std::unique_ptr<RealHost> host, Address reference, Board& board);
  ReferenceFollower(const ReferenceFollower&) = delete;
  ReferenceFollower& operator=(const ReferenceFollower&) = delete;
  ~ReferenceFollower() { host_->stop(); }

  bool settled() const { return settled_; }  // until then true time may jump
  ReferenceError error_between(TrueTime start, TrueTime end) const;

 private:
  void take(const Datagram& datagram);
  void end_second();

  std::unique_ptr<RealHost> host_;
  Address reference_;
  Board& board_;
  std::unique_ptr<DatagramSocket> socket_;
  ReferenceLimits limits_;
  ReferenceFit fit_;
  std::atomic<bool> settled_{false};
  mutable std::mutex mutex_;
  std::vector<std::pair<TrueTime, ReferenceLimits>> history_;
  std::jthread thread_;
};

}  // namespace framealign::drill
