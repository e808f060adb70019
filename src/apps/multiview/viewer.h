#pragma once

#include <map>
#include <string>
#include <vector>

#include "apps/multiview/shelf.h"
#include "base/core/identity.h"

namespace framealign::multiview {

struct Batch {
  std::vector<std::pair<uint32_t, Record>> records;  // each with its feed
  bool more_waiting = false;
};

// One tile's place in its camera's reel.
class Feed {
 public:
  Feed(FeedRequest request, std::string key_name)
      : request_(std::move(request)), key_name_(std::move(key_name)), through_(request_.from.value_or(ClusterTime{})) {}

  void read(Shelf& shelf, ClusterTime until, Duration now, Batch& batch);
  void refuse(std::string_view trouble, Batch& batch);
  const std::string& camera() const { return request_.camera; }

 private:
  bool find_place(Shelf& shelf, Duration now);
  void send(const Reel::Item& item, Batch& batch);

  FeedRequest request_;
  std::string key_name_;
  std::weak_ptr<Reel> reel_;
  std::optional<uint64_t> next_;
  ClusterTime through_;  // as the page has been told
  std::optional<Position> last_sent_;
  bool in_trouble_ = false;
  std::string_view refusal_;
};

// One page: what it asks for, and what to send it next. Call it while holding the shelf's mutex.
class Viewer {
 public:
  // `offered`, names or patterns, limits every viewer, whatever its key covers.
  Viewer(Identity identity, std::vector<std::string> offered)
      : identity_(std::move(identity)), offered_(std::move(offered)) {}

  void follow(const Plan& plan);
  Batch next_batch(Shelf& shelf, Duration now);

 private:
  bool may_see(const std::string& shown) const;
  void find_forbidden();
  Record news(const Shelf& shelf) const;

  Identity identity_;
  std::vector<std::string> offered_;
  std::map<uint32_t, Feed> feeds_;
  std::set<uint32_t> forbidden_;
  ClusterTime until_{};
  std::shared_ptr<const Directory> told_;
};

}  // namespace framealign::multiview
