#pragma once

#include <array>

#include "cluster/lane/round_trips.h"

namespace framealign::lane {

// All that a lane knows of its path, and so how fast it sends. Frames leave in trains, and how a train spreads out on
// its way shows the path's rate, so no padding is needed. Loss lowers the pace only where it exceeds the path's usual.
//
// `pressure` runs from 0, while frames leave at once, to 1, when they have used much of their time. Lanes that are
// behind push harder, so those that share a narrow place come to wait about equally.
class PathEstimate {
 public:
  struct Packet {
    MachineTime sent;
    double pace = 0;  // at that time
  };

  PathEstimate(Duration round_trip, MachineTime now);

  void note_round_trip(Duration sample, Duration ours, Duration beside, MachineTime now) {
    round_trips_.note(sample, ours, beside, now);
  }
  void note_fate(const Packet& packet, bool arrived, size_t count = 1);  // in the order in which they were sent
  void note_trains(size_t bytes, Duration arriving);
  void review(double pressure, MachineTime now);  // after each report

  double pace() const { return pace_; }  // this and the next: bytes a second
  double train_rate() const;             // the best of late
  double latest_train_rate() const { return latest_train_rates_[0]; }
  double steady_train_rate() const { return steady_train_rate_; }  // a hiccup on the path inflates the best
  Duration train_time(MachineTime now) const;                      // so much of the pace may leave at once
  bool has_seen_trains() const { return train_rates_[0] > 0; }
  double usual_loss() const { return usual_loss_; }
  bool overflowed_lately(MachineTime now) const;
  Duration round_trip() const { return round_trips_.smoothed(); }
  Duration least_round_trip() const { return round_trips_.least(); }
  Duration others_queue() const { return round_trips_.others_queue(); }

 private:
  struct Run {  // of lost packets
    size_t count = 0;
    MachineTime first_sent;
    MachineTime last_sent;
  };
  struct Sample {
    MachineTime began;
    size_t arrived = 0;
    size_t lost = 0;
    size_t longest_burst = 0;
    size_t train_bytes = 0;
    Duration train_time{};
    double pace = 0;
  };

  void end_run();
  void note_train_rate(double rate, MachineTime now);

  double pace_;
  double usual_loss_ = 0;
  double packets_seen_ = 0;  // that this rests on
  std::array<double, 2> train_rates_{};
  std::array<double, 8> latest_train_rates_{};
  double steady_train_rate_ = 0;
  MachineTime train_rates_turned_;
  MachineTime slowed_at_ = MachineTime::min();
  Run run_;
  Sample sample_;
  RoundTrips round_trips_;
};

}  // namespace framealign::lane
