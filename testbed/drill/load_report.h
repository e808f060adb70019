#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "testbed/drill/messages.h"
#include "testbed/drill/process.h"

namespace framealign::drill {

// Where each process's time went, so that a drill can tell nodes that are full from clients that starve.
class LoadReport {
 public:
  static constexpr Duration kInterval = 1s;

  // Each span between two samples counts for the processes that are in both.
  void add_sample(TrueTime at, std::map<PartId, Effort> efforts);
  std::vector<std::string> lines() const;
  // Since the first sample: those in which its loop was working or waiting for a core nearly all the time.
  std::vector<uint32_t> full_seconds(PartId part) const;

 private:
  // In cores, which for a loop is a share of its time.
  struct Span {
    double all = 0;
    double kernel = 0;
    double loop = 0;
    double loop_wait = 0;
    Duration began{};
  };

  std::string node_line(PartId node) const;
  // Each such part's highest, in rising order.
  std::vector<double> peaks(PartKind kind, double Span::* figure) const;

  std::optional<TrueTime> first_sampled_at_;
  TrueTime sampled_at_{};
  std::map<PartId, Effort> sample_;
  std::map<PartId, std::vector<Span>> spans_;
};

}  // namespace framealign::drill
