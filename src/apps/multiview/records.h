#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"
#include "base/core/time.h"

// What the page and the multiview say to each other. page/link.js is the other end. Times are cluster time in
// microseconds, which a JavaScript number holds exactly.
namespace framealign::multiview {

// One tile's wish. To change it, the page asks under a new id.
struct FeedRequest {
  uint32_t id = 0;
  std::string camera;
  bool full_rate = false;           // or keyframes only
  std::optional<ClusterTime> from;  // empty: live
};

// All that a page wants just now, as JSON in its Framealign-Page header.
struct Plan {
  std::string session;
  std::vector<FeedRequest> feeds;
  ClusterTime until{};  // how far replays may be sent

  static Result<Plan> parse(std::string_view text);
};

// A record is a feed's id (4 bytes), a time (a double), the sizes of a JSON head and of a payload (4 bytes each), and
// those two. All are little-endian. With no head, it says that the feed is complete up to its time.
inline constexpr uint32_t kNoFeed = 0;  // about the whole show; its time is that of the newest live group

class Record {
 public:
  Record() = default;
  explicit Record(ClusterTime time) : time_(time) {}
  Record(ClusterTime time, const nlohmann::json& head, ByteView payload = {});

  ClusterTime time() const { return time_; }
  size_t size() const { return body_.size(); }
  void append_to(std::string& stream, uint32_t feed) const;

 private:
  ClusterTime time_{};
  size_t head_bytes_ = 0;
  Bytes body_;  // a copy, since a frame's own bytes keep a whole block of other frames in memory
};

int64_t to_page_time(ClusterTime time);

}  // namespace framealign::multiview
