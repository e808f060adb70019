#include "client/subscriber.h"

#include <utility>

#include "client/deadline.h"
#include "playout/complete/start_output.h"

namespace framealign {

Result<std::unique_ptr<Subscriber>> Subscriber::open(const OutputOptions& options, HostOptions host_options) {
  auto host = RealHost::create(std::move(host_options));
  if (!host) return tl::unexpected(host.error());
  std::unique_ptr<Subscriber> self(new Subscriber(std::move(*host)));
  auto output = start_output(*self->host_, options, [subscriber = self.get()] { subscriber->may_have_group_ = true; });
  if (!output) return tl::unexpected(output.error());
  self->output_ = std::move(*output);
  return self;
}

Subscriber::~Subscriber() {
  if (output_ && !ended_ && output_->is_saying_goodbye()) let_nodes_note_hold();
}

void Subscriber::let_nodes_note_hold() {
  constexpr Duration kLongestWait = 1s;
  host_->run_until([this] { return !output_->has_unstored_hold(); }, host_->now() + kLongestWait);
}

void Subscriber::expect_a_successor() {
  if (std::exchange(expects_a_successor_, true)) return;
  output_->set_resumes(Resumes::always);
  if (!ended_) let_nodes_note_hold();
}

// Connecting takes a dozen turns of the loop, and a node does not wait for them if each is a poll apart.
const Group* Subscriber::next(Duration timeout) {
  constexpr int kTimeAwayPerLinger = 20;
  constexpr Duration kLongestLinger = 100ms;
  const MachineTime called_at = host_->now();
  const MachineTime linger_until = called_at + std::min((called_at - left_at_) / kTimeAwayPerLinger, kLongestLinger);
  const Group* group = wait_for_group(timeout);
  if (group == nullptr && host_->now() < linger_until)
    host_->run_until([this] { return !host_->is_dialing() || interrupted_; }, linger_until);
  left_at_ = host_->now();
  return group;
}

const Group* Subscriber::wait_for_group(Duration timeout) {
  const MachineTime deadline = deadline_after(*host_, timeout);
  if (ended_ || output_->is_refused()) return nullptr;
  // An application that is always behind must still let the loop serve its sockets and signals.
  if (may_have_group_) host_->run_until(MachineTime::min());
  do {
    const bool woken = host_->run_until([this] { return may_have_group_ || interrupted_; }, deadline);
    if (interrupted_.exchange(false) || !woken) return nullptr;
    if (const Group* group = output_->next()) return group;
    may_have_group_ = false;
  } while (host_->now() < deadline && !output_->is_refused());
  return nullptr;
}

const Group* Subscriber::last() {
  constexpr Duration kLongestWaitForAView = 1s;
  const auto has_view = [this] { return output_->view().era != 0 && !output_->awaits_references(); };
  // Only one that has resumed from a cursor can have a last group before its first view.
  const bool is_first_call = !std::exchange(ended_, true);
  if (is_first_call && !has_view() && !output_->cursor().empty())
    host_->run_until(has_view, host_->now() + kLongestWaitForAView);
  const Group* group = output_->close();
  if (is_first_call) let_nodes_note_hold();
  return group;
}

void Subscriber::log_problem(std::string_view otherwise) {
  constexpr Duration kLookInterval = 200ms;
  if (host_->now() < next_look_for_problems_) return;
  next_look_for_problems_ = host_->now() + kLookInterval;
  std::string problem = output_->problem();
  if (problem.empty()) problem = otherwise;
  if (problem != std::exchange(logged_problem_, problem) && !problem.empty()) host_->log(Severity::warning, problem);
}

void Subscriber::interrupt() {
  interrupted_ = true;
  host_->post([] {});
}

}  // namespace framealign
