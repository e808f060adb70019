#include "playout/barrier/store_poll.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kOnlyCopyWait = 30s;  // at least, if another has restarted, and so may have lost its own

bool was_gone_all_along(const ReaderLink& store, const View& view) {
  const auto member = std::ranges::find(view.members, store.address(), &Member::address);
  return store.connection() == 0 && member != view.members.end() && member->state == MemberState::absent;
}

}  // namespace

bool StorePoll::Answers::absent_were_waited_for(Duration age, Duration patience) const {
  const Duration only_copy_wait = std::clamp<Duration>(patience, kOnlyCopyWait, kDefaultHistory);
  // Once every node has restarted, those that joined are not even listed until they return.
  if (given > 0 && longest_uptime < (given + missing < kCopies ? only_copy_wait : kAbsenceWait)) return false;
  return missing == 0 || absent_for > (shortest_uptime < age ? only_copy_wait : kAbsenceWait);
}

StorePoll::Answers StorePoll::collect(const CameraFetcher& supply, MachineTime now, const View* view) {
  Answers answers{.missing_for = Duration::max(), .absent_for = Duration::max()};
  std::vector<MachineTime> changes;
  questions_.resize(supply.holders().size());
  auto question = questions_.begin();
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    const ReaderLink& store = *holder.store;
    if (question->store != &store || question->connection != store.connection()) {
      const MachineTime since = question->store == &store ? question->open_since.value_or(now) : now;
      *question = {&store, store.connection(), store.asked() + 1, since};
    }
    if (holder.presence && store.answered() >= question->advance) {
      ++answers.given;
      answers.catching_up += holder.presence->catching_up.value != 0 ? 1 : 0;
      answers.horizon = std::max(answers.horizon, store.horizon());
      answers.at_risk = std::max(answers.at_risk, store.at_risk());
      const Duration uptime = holder.listening_since ? now - *holder.listening_since : Duration::max();
      answers.shortest_uptime = std::min(answers.shortest_uptime, uptime);
      answers.longest_uptime = std::max(answers.longest_uptime, uptime);
      changes.push_back(store.changed_at());
      question->open_since.reset();
    } else if (view == nullptr || !was_gone_all_along(store, *view)) {
      ++answers.missing;
      const Duration missing_for = store.up() ? store.lag(now) : now - store.changed_at();
      answers.missing_for = std::min(answers.missing_for, missing_for);
      answers.absent_for =
          std::min(answers.absent_for, std::max(missing_for, now - question->open_since.value_or(now)));
    }
    ++question;
  }
  // Agents need time to find stores that have just returned, but one that keeps returning must not hold us for good.
  std::ranges::sort(changes);
  if (changes.size() > kCopies) changes.pop_back();
  answers.settled_for = changes.empty() ? Duration::max() : now - changes.back();
  return answers;
}

}  // namespace framealign
