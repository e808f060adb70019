#include "apps/multiview/records.h"

#include <bit>
#include <nlohmann/json.hpp>
#include <set>

#include "apps/multiview/timing.h"
#include "base/core/identity.h"
#include "base/core/limits.h"

namespace framealign::multiview {
namespace {

using Json = nlohmann::json;

ClusterTime time_in(const Json& number) {
  constexpr double kLatest = 4e15;  // within plausible_time()
  return ClusterTime(static_cast<int64_t>(std::clamp(number.get<double>(), 1.0, kLatest)) * 1us);
}

template <class T>
void append(std::string& stream, T value) {
  static_assert(std::endian::native == std::endian::little);
  stream += text_of(std::as_bytes(std::span(&value, 1)));
}

}  // namespace

Result<Plan> Plan::parse(std::string_view text) try {
  const Json json = Json::parse(text);
  Plan plan{json.at("session").get<std::string>(), {}, time_in(json.at("until"))};
  std::set<uint32_t> ids{kNoFeed};
  for (const Json& feed : json.at("feeds")) {
    if (!feed.at("id").is_number_unsigned()) return failure("a feed's id must be a whole number");
    FeedRequest request{feed.at("id").get<uint32_t>(), feed.at("camera").get<std::string>(),
                        feed.at("full").get<bool>()};
    if (!feed.at("from").is_null()) request.from = time_in(feed.at("from"));
    // A byte that is not text is shown as four.
    if (request.camera.empty() || request.camera.size() > 4 * kMaxNameBytes) return failure("that is no camera's name");
    if (!ids.insert(request.id).second) return failure("each feed needs an id of its own, above 0");
    plan.feeds.push_back(std::move(request));
  }
  if (plan.feeds.size() > kMaxFeeds) return failure("a page can have {} tiles at most", kMaxFeeds);
  return plan;
} catch (const Json::exception& error) {
  return failure("the header Framealign-Page is malformed: {}", error.what());
}

Record::Record(ClusterTime time, const Json& head, ByteView payload) : time_(time) {
  const std::string text = head.dump(-1, ' ', false, Json::error_handler_t::replace);
  head_bytes_ = text.size();
  std::vector<std::byte> body;
  body.reserve(text.size() + payload.size());
  for (const ByteView part : {bytes_of(text), payload}) body.insert(body.end(), part.begin(), part.end());
  body_ = Bytes::adopt(std::move(body));
}

void Record::append_to(std::string& stream, uint32_t feed) const {
  append(stream, feed);
  append(stream, static_cast<double>(to_page_time(time_)));
  append(stream, static_cast<uint32_t>(head_bytes_));
  append(stream, static_cast<uint32_t>(body_.size() - head_bytes_));
  stream += text_of(body_.view());
}

int64_t to_page_time(ClusterTime time) { return time.time_since_epoch() / 1us; }

}  // namespace framealign::multiview
