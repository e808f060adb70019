#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <deque>

// The estimator's arithmetic is in seconds, counted from its first round trip. The *offset* is cluster time minus
// machine time, and the *rate* is how fast the offset changes.
namespace framealign::timing {

inline constexpr double kMs = 1e-3;
inline constexpr double kUs = 1e-6;
inline constexpr double kPpm = 1e-6;

inline constexpr double kMaxRate = 1000 * kPpm;
inline constexpr double kMaxRateChange = 1.7 * kPpm;  // each second: 100 ppm in a minute
// A virtual machine's host may slew its clock, which changes the rate by this much at once.
inline constexpr double kSlew = 100 * kPpm;

// A packet's receive stamp minus its send stamp is its delay plus the offset going up, or minus the offset coming down.
// So each direction limits its own *signed offset* from above, and one piece of code serves both.
enum Direction : uint8_t { up = 0, down = 1 };
inline constexpr std::array kDirections{up, down};
constexpr Direction opposite(Direction direction) { return direction == up ? down : up; }
constexpr double sign_of(Direction direction) { return direction == up ? 1 : -1; }

struct Point {
  double time = 0;
  double value = 0;
};

// An interval, as the most that each direction's signed quantity can be.
struct Span {
  std::array<double, 2> most{};

  double middle() const { return (most[up] - most[down]) / 2; }
  double half_width() const { return (most[up] + most[down]) / 2; }
  double reach_from(double centre) const { return half_width() + std::abs(centre - middle()); }
  double clamp(double value) const { return std::max(std::min(value, most[up]), -most[down]); }
  bool meets(const Span& other) const { return overlap(other).half_width() >= 0; }
  Span widened(double amount) const { return {{most[up] + amount, most[down] + amount}}; }
  Span shifted(double amount) const { return {{most[up] + amount, most[down] - amount}}; }
  Span hull(const Span& other) const {
    return {{std::max(most[up], other.most[up]), std::max(most[down], other.most[down])}};
  }
  Span overlap(const Span& other) const {
    return {{std::min(most[up], other.most[up]), std::min(most[down], other.most[down])}};
  }
};

// The offsets and rates that the limits seen so far allow, if the rate changes by at most kMaxRateChange.
class OffsetRange {
 public:
  enum class Outcome : uint8_t { nothing_new, narrowed, rate_changed, contradiction };

  explicit OffsetRange(double now);

  void advance(double now);
  // Takes in that the direction's signed offset was at most `limit.value` at `limit.time`, which is not in the future.
  // A near miss is put down to a sudden change of rate. After a contradiction the range is of no further use.
  // A limit that was carried here from earlier has `slack`, by which a slew may have overtaken it.
  Outcome narrow(Direction direction, Point limit, double slack = 0);
  void narrow_rate(const Span& rate);
  // Allows for a sudden change of up to this much, just now.
  void loosen(double jump, double rate_jump);
  void allow_for_sudden_rate_change();

  double now() const { return now_; }
  const Span& offset() const { return offset_; }
  const Span& rate() const { return rate_; }
  // How far beyond `offset` the truth is at most, if a slew has begun that no limit has shown yet.
  Span slack() const;

 private:
  Outcome try_to_narrow(Direction direction, Point limit);
  double most_rate_at(Direction direction, Point limit) const;
  void remember(Direction direction, Point limit);

  double now_;
  Span offset_;
  Span if_slewed_;
  Span rate_;
  std::array<std::deque<Point>, 2> limits_;
};

}  // namespace framealign::timing
