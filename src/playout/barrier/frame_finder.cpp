#include "playout/barrier/frame_finder.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kSearchLimit = 5s;
constexpr size_t kSearchesAtOnce = kMaxOpenLookups / 2;  // a slow store may still be busy with finished ones

}  // namespace

void FrameFinder::find(const Camera* camera, RunId run, uint64_t seq, Done done) {
  searches_.push_back({camera, {++last_ticket_, camera != nullptr ? camera->name : "", run, seq}, std::move(done)});
}

void FrameFinder::maintain(const std::vector<NodeLink*>& stores, MachineTime now) {
  for (size_t place = 0; place < std::min(searches_.size(), kSearchesAtOnce);) {
    Search& search = searches_[place];
    const MachineTime started = search.started.value_or(now);
    search.started = started;
    if (search.camera == nullptr) {
      finish(place, failure("the output is not subscribed to that camera"));
    } else if (!stores.empty() && search.refusals >= stores.size()) {
      finish(place, failure("no node holds that frame"));
    } else if (now - started > kSearchLimit) {
      finish(place, failure("no node that answered holds that frame, but some did not answer"));
    } else {
      for (NodeLink* store : stores) {
        if (!store->up() || std::ranges::find(search.asked, store->address()) != search.asked.end()) continue;
        search.asked.push_back(store->address());
        store->send(search.request);
      }
      ++place;
    }
  }
}

Result<> FrameFinder::on_found(const Found& found, Bytes& payload) {
  const auto search =
      std::ranges::find(searches_, found.ticket, [](const Search& each) { return each.request.ticket; });
  if (search == searches_.end()) return {};
  if (!found.held) {
    ++search->refusals;
    return {};
  }
  if (found.header.run != search->request.run || found.header.seq != search->request.seq ||
      !Entry{found.header, payload}.intact()) {
    return failure("it sent a damaged frame");
  }
  finish(static_cast<size_t>(search - searches_.begin()), Frame{search->camera, found.header, std::move(payload)});
  return {};
}

void FrameFinder::finish(size_t place, Result<Frame> result) {
  const Done done = std::move(searches_[place].done);
  searches_.erase(searches_.begin() + static_cast<ptrdiff_t>(place));
  done(std::move(result));
}

}  // namespace framealign
