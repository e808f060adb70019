#include "node/server/control_session.h"

#include "base/core/camera_choice.h"
#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxRequestBytes = size_t{1} << 20;
static_assert(KeepLogbook::kMaxBytes < kMaxRequestBytes);
constexpr size_t kMaxQueuedViewBytes = size_t{1} << 20;

}  // namespace

ControlSession::ControlSession(Node& node, Conductor& conductor, std::optional<Repair>& repair, ReportBoard& board,
                               HoldDesk& holds, Link& link, const Hello& hello)
    : node_(node),
      conductor_(conductor),
      repair_(repair),
      board_(board),
      link_(link),
      catalog_(holds.catalog(), link),
      hold_(holds, link, [&conductor] { return conductor.enrolment().charter.protocol; }),
      name_(hello.name),
      instance_(hello.instance),
      peer_host_(Address::parse(link.peer_address()).value_or(Address{}).host),
      knows_marks_(hello.has(Feature::archives)) {}

Result<> ControlSession::on_message(Message& message) {
  hold_.note_heard();
  if (hold_.handles(message)) return hold_.on_message(message);  // the catalog limits the size of these two
  if (CatalogPort::handles(message)) return catalog_.on_message(message);
  if (message.body.size() > kMaxRequestBytes) return failure("a report has at most {} bytes", kMaxRequestBytes);
  return wire::dispatch<Heartbeat, FollowView, PhaseReport, AgentReport, OutputReport, ShowReport, RelayReport,
                        ListCameras, StatusRequest, KeepLogbook, Dismiss, Command, PutOnAir, CatchUpRequest,
                        RecalledMembers>(message, [this](auto& body) { return handle(body); });
}

Result<> ControlSession::check() {
  hold_.check();
  return {};
}

void ControlSession::offer_view(ByteView encoded_view) {
  if (following_ && link_.queued_bytes() < kMaxQueuedViewBytes) {
    link_.send(static_cast<uint8_t>(View::kType), encoded_view, {});
  }
}

Result<> ControlSession::require(Action action, std::string_view what) const {
  return link_.peer().may(action) ? Result<>() : failure("this key may not {}", what);
}

Result<> ControlSession::handle(const Heartbeat& heartbeat) {
  wire::send(link_, heartbeat);
  return {};
}

Result<> ControlSession::handle(const FollowView& request) {
  following_ = request.follow;
  offer_view(wire::encode(conductor_.view()));
  return {};
}

Result<> ControlSession::handle(const PhaseReport& report) {
  if (report.cameras.size() > kMaxCamerasPerAgent)
    return failure("an agent has at most {} cameras", kMaxCamerasPerAgent);
  return require(Action::publish, "publish").map([&] {
    conductor_.on_phase_report(instance_, report, link_.peer().key_id);
  });
}

// A guest could otherwise keep the cluster from ever being ready.
Result<> ControlSession::handle(const RecalledMembers& recalled) {
  if (link_.peer().may(Action::publish) && key_covers(link_.peer().cameras, {"*"}))
    conductor_.recall_members(recalled.members);
  return {};
}

template <class Report>
Result<> ControlSession::post(Report& report) {
  report.instance = instance_;
  report.process.host = peer_host_;
  report.process.key_cameras = link_.peer().cameras;
  board_.post(std::move(report));
  return handle(Heartbeat{});
}

Result<> ControlSession::handle(AgentReport& report) {
  return require(Action::publish, "publish").and_then([&] { return post(report); });
}

Result<> ControlSession::handle(OutputReport& report) {
  // Such an output is refused, and says so itself. Status would blame the network.
  if (!report.complete && link_.peer().least_delay > 0ns) return {};
  report.priority = link_.peer().allowed_priority(report.priority);
  return require(Action::watch_the_past, "watch").and_then([&] { return post(report); });
}

Result<> ControlSession::handle(ShowReport& report) {
  const Action needed = report.runner == Runner::agent ? Action::publish : Action::watch_the_past;
  report.roll.key_cameras = link_.peer().cameras;
  return require(needed, "run that part of a show").and_then([&] { return post(report); });
}

Result<> ControlSession::handle(RelayReport& report) {
  return require(Action::act_as_node, "act as a relay").and_then([&] { return post(report); });
}

Result<> ControlSession::handle(const ListCameras& request) {
  return require(Action::watch_the_past, "watch").map([&] {
    CameraList list = node_.cameras_since(request.since);
    std::erase_if(list.names, [&](const std::string& name) { return !link_.peer().may(Action::watch_the_past, name); });
    wire::send(link_, list);
  });
}

Result<> ControlSession::handle(const StatusRequest& request) {
  return require(Action::view_status, "see the status").and_then([&]() -> Result<> {
    NodeReport report = node_.report();
    if (request.with_logbook) board_.add_logbook_to(report);
    if (!knows_marks_)
      std::erase_if(report.holds, [](const HoldStanding& each) { return each.state == HoldState::marked; });
    if (wire::encoded_size(report) > kMaxBodyBytes) return failure("the status is too large to send");
    wire::send(link_, report);
    return {};
  });
}

Result<> ControlSession::handle(KeepLogbook& kept) {
  return require(Action::act_as_node, "act as a node").map([&] { board_.post(std::move(kept)); });
}

// A node passes on what an admin dismisses on its page.
Result<> ControlSession::handle(const Dismiss& request) {
  for (const std::string& name : request.names) {
    if (auto valid = check_name(name); !valid) return valid;
  }
  const Action needed = link_.peer().may(Action::act_as_node) ? Action::act_as_node : Action::administer;
  return require(needed, "dismiss problems").map([&] {
    board_.dismiss(request.names, node_.time_of_day());
    catalog_.catalog().dismiss_refused(request.names);
    wire::send(link_, CommandDone{});
  });
}

Result<> ControlSession::handle(const CatchUpRequest& /*request*/) {
  return require(Action::act_as_node, "act as a node").map([&] {
    wire::send(link_, repair_ ? repair_->answer_newcomer(name_, instance_) : CatchUpAnswer{.has_read_its_ring = false});
  });
}

Result<> ControlSession::handle(const PutOnAir& request) {
  return require(Action::administer, "choose a camera's source").map([&] {
    wire::send(link_, CommandDone{node_.put_on_air(request) ? "" : "that source does not stand by at this node"});
  });
}

Result<> ControlSession::handle(const Command& command) {
  return require(Action::administer, "give commands").map([&] {
    Result<> outcome;
    if (command.kind == CommandKind::drain) {
      node_.drain(Departure::for_good);
    } else if (command.kind == CommandKind::promote) {
      outcome = conductor_.promote();
    } else if (command.kind == CommandKind::commit_upgrade) {
      outcome = conductor_.raise_protocol();
    } else if (command.kind == CommandKind::begin) {
      conductor_.allow_founding();
    } else {
      outcome = failure("this node does not know that command");
    }
    wire::send(link_, CommandDone{outcome ? std::string() : outcome.error()});
  });
}

}  // namespace framealign
