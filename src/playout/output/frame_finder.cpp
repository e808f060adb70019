#include "playout/output/frame_finder.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kSearchLimit = 5s;
constexpr size_t kSearchesAtOnce = kMaxOpenLookups / 2;  // a slow store may still be busy with finished ones

}  // namespace

void FrameFinder::find(const Camera* camera, RunId run, uint64_t seq, Done done) {
  searches_.push_back({camera, {0, camera != nullptr ? camera->name : "", run, seq}, std::move(done)});
}

void FrameFinder::maintain(const std::vector<NodeLink*>& stores, MachineTime now) {
  for (size_t place = 0; place < std::min(searches_.size(), kSearchesAtOnce);) {
    Search& search = searches_[place];
    const MachineTime started = search.started.value_or(now);
    search.started = started;
    if (search.camera == nullptr) {
      finish(place, failure("the output is not subscribed to that camera"));
    } else if (!stores.empty() && search.refused_by.size() >= stores.size()) {
      finish(place, failure("no node holds that frame"));
    } else if (now - started > kSearchLimit) {
      const bool may_hide_it = stores.empty() || stores.size() - search.refused_by.size() >= kCopies;
      finish(place, may_hide_it ? failure("{}", kTooFewAnswered)
                                : failure("no node that answered holds that frame, but one did not answer"));
    } else {
      for (NodeLink* store : stores) {
        const auto is_put_to_it = [store](const Question& question) {
          return question.store == store->address() && question.connection == store->connection();
        };
        if (!store->up() || std::ranges::any_of(search.asked, is_put_to_it)) continue;
        search.request.ticket = ++last_ticket_;
        search.asked.push_back({store->address(), store->connection(), search.request.ticket});
        store->send(search.request);
      }
      ++place;
    }
  }
}

Result<> FrameFinder::on_found(const Found& found, Bytes& payload) {
  // Large answers wait for each other.
  for (Search& waiting : searches_) {
    if (found.held) waiting.started.reset();
  }
  const auto search = std::ranges::find_if(searches_, [&](const Search& each) {
    return std::ranges::count(each.asked, found.ticket, &Question::ticket) > 0;
  });
  if (search == searches_.end()) return {};
  if (!found.held) {
    const Address& store = std::ranges::find(search->asked, found.ticket, &Question::ticket)->store;
    if (std::ranges::count(search->refused_by, store) == 0) search->refused_by.push_back(store);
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
