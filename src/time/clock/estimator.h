#pragma once

#include <array>
#include <optional>

#include "base/wire/view.h"
#include "time/clock/bridges.h"
#include "time/clock/fix.h"
#include "time/clock/holdover.h"
#include "time/clock/idle_round_trip.h"
#include "time/clock/network_picker.h"
#include "time/clock/path.h"
#include "time/clock/timebase.h"
#include "time/clock/witnesses.h"

namespace framealign::timing {

inline constexpr Duration kStampError = 1ms;

struct RoundTrip {
  MachineTime sent{};
  ClusterTime received{};
  ClusterTime answered{};
  MachineTime returned{};
  Duration node_bound{};
  bool on_usual_path = true;  // witnesses must not mix paths, but any round trip is a hard limit
  bool in_touch = true;       // the node hears a conductor
  Network network = 0;

  Duration delay() const { return (returned - sent) - (answered - received); }
};

// Hard limits on cluster time at one moment, from round trips that the estimator has not had.
struct Inference {
  MachineTime machine{};
  ClusterTime cluster{};
  double bound = 0;
  Span rate;
  Span slack;  // beyond the bound, for a slew
};

struct Estimate {
  ClusterTime time{};
  Duration bound{};
  Duration steady_bound{};  // if the rate has held steady; at most `bound`
  bool certified = false;
  // Round trips alone put the truth no further than this from `time`. One side can be far less than `bound`.
  Duration most_before{};
  Duration most_after{};
  // The same if the rate has held steady. One can be negative.
  Duration steady_before{};
  Duration steady_after{};
};

constexpr Duration probe_interval(bool calm) { return calm ? 100ms : 10ms; }

// Turns the round trips of one era into cluster time with a bound. It knows nothing of packets or nodes.
class Estimator {
 public:
  enum class Support : uint8_t { round_trips, steady_floors, none };
  struct Counts {
    uint64_t clock_steps = 0;
    uint64_t sudden_rate_changes = 0;
    uint64_t doubts = 0;  // anything that spoke against what it had believed
    uint64_t changes_of_network = 0;
  };

  // Two networks need not be equally long.
  using IdleRoundTrips = std::array<IdleRoundTrip, kMostNetworks>;

  // An earlier estimator may have learned the idle round trip.
  Estimator(std::optional<Duration> declared_asymmetry, const RoundTrip& first, IdleRoundTrips idle_round_trips = {});
  // As if it had been following a line that is known exactly, until `line.machine`.
  static Estimator following(std::optional<Duration> declared_asymmetry, const Timebase& line,
                             IdleRoundTrips idle_round_trips);

  void add(const RoundTrip& trip);
  void narrow(const Inference& inference);
  void end_second(MachineTime now);  // call about once a second
  void allow_for_handover(Duration jump, double rate_jump, double steady_rate_jump);

  // When a silence began, if it has just ended and the nodes should be asked how far its handovers bent the time.
  std::optional<ClusterTime> bend_in_question(MachineTime now) const;
  void note_bend(MachineTime asked, Duration bend) { bridges_.note_bend(seconds_at(asked), to_seconds(bend)); }

  // A copy that will hear no more, and so may coast as through any silence if it can vouch for the present.
  Estimator parted_at(MachineTime now) const;

  Estimate at(MachineTime time) const;
  // The line for others to follow. Its bound never rests on coasting, so passing it on cannot make it look fresher.
  Timebase line_at(MachineTime now) const;
  // Whether the last second's probes met so little queueing that more of them would tell nothing new.
  bool calm() const;
  // How far the truth may be from the latest estimate, by round trips alone. Zero under a queue so deep that only
  // floors can help, which need the probes for themselves.
  Duration bound_to_mend() const;
  // Whether a queue in the last second put off learning the idle round trip, which a distant site needs to lock.
  bool held_up() const { return held_up_; }
  const IdleRoundTrips& idle_round_trips() const { return idle_round_trips_; }
  Network usual_network() const { return networks_.usual(); }
  const IdleRoundTrip& idle_round_trip() const { return idle_round_trips_.at(usual_network()); }
  double least_delay() const { return least_delay(usual_network()); }  // of each direction, by the declarations alone
  Support support() const { return support_; }
  const Counts& counts() const { return counts_; }

 private:
  static constexpr double kNever = -std::numeric_limits<double>::infinity();

  double seconds_at(MachineTime time) const { return to_seconds(time - origin_); }
  ClusterTime cluster_time(MachineTime time, double offset) const;
  void advance(double now);
  Known known() const;
  bool learns_idle_round_trip() const { return declared_asymmetry_ && !idle_round_trip().value(); }
  double least_delay(Network network) const;
  void review_networks();
  void note_round_trip(double round_trip, Network network);
  bool measure(const Sample& sample, Network network);
  void restart_after_step(double since);
  Support hear_witnesses(const Second& second);
  void believe(const Testimony& testimony);
  bool narrow_witnessed(Direction direction, Point limit);
  void reset_witnesses();
  void drop_witnesses();
  void distrust_holdover();
  void publish();
  bool may_be_loose() const;
  Fix best_line() const;

  std::optional<Duration> declared_asymmetry_;
  MachineTime origin_;
  ClusterTime cluster_origin_;

  OffsetRange measured_{0};
  OffsetRange witnessed_{0};
  std::array<bool, 2> narrowed_since_anchor_{};
  Span slack_;  // as of the last answer, since coasting assumes that nothing is slewed
  Holdover holdover_;
  double last_heard_ = 0;
  double last_in_touch_ = 0;
  double silent_until_ = 0;
  bool tight_when_heard_ = false;
  std::array<double, 2> last_queued_{kNever, kNever};
  FixHistory history_{{}};
  Bridges bridges_;

  Path path_;
  FloorWitness floors_;
  bool leaning_on_floors_ = false;
  IdleRoundTrips idle_round_trips_;
  NetworkPicker networks_;
  Path other_path_;  // by the network that is not the usual one, only to learn its idle round trip

  bool calm_ = false;
  bool held_up_ = false;
  bool far_too_queued_ = false;
  Support support_ = Support::round_trips;
  Counts counts_;
};

}  // namespace framealign::timing
