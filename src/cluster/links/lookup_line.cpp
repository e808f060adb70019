#include "cluster/links/lookup_line.h"

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMostAtOnce = 4;
constexpr Duration kFullLinkPoll = 5ms;

}  // namespace

LookupLine::LookupLine(Host& host, Link& link, std::function<void(const Lookup&)> begin)
    : host_(host), link_(link), begin_(std::move(begin)), timer_(host.make_timer([this] { begin_next(); })) {}

Result<> LookupLine::add(const Lookup& request) {
  if (waiting_.size() + begun_ >= kMaxOpenLookups)
    return failure("a link has at most {} open lookups", kMaxOpenLookups);
  waiting_.push_back(request);
  begin_next();
  return {};
}

void LookupLine::note_answered() {
  --begun_;
  if (!waiting_.empty()) timer_->set(host_.now());
}

void LookupLine::begin_next() {
  while (!waiting_.empty() && begun_ < kMostAtOnce) {
    if (link_.queued_bytes() > kMaxFrameBytes) return timer_->set(host_.now() + kFullLinkPoll);
    const Lookup request = std::move(waiting_.front());
    waiting_.pop_front();
    ++begun_;
    begin_(request);
  }
}

}  // namespace framealign
