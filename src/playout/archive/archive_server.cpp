#include "playout/archive/archive_server.h"

#include "base/wire/archive_notice.h"
#include "cluster/links/view_follower.h"
#include "time/clock/surely_rewound.h"

namespace framealign {

// A reader's control link. Nobody here wants its reports or its holds.
class ArchiveServer::ViewSession final : public Session {
 public:
  ViewSession(const ArchiveServer& server, Link& link) : server_(server), link_(link) {}

  Result<> on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Heartbeat::kType)) wire::send(link_, Heartbeat{});
    if (message.type == static_cast<uint8_t>(FollowView::kType)) next_view_at_ = MachineTime::min();
    return check();
  }

  Result<> check() override {
    if (const MachineTime now = server_.context_.host.now(); now >= next_view_at_) {
      wire::send(link_, server_.view_);
      next_view_at_ = now + kViewRenewal;
    }
    return {};
  }

 private:
  const ArchiveServer& server_;
  Link& link_;
  MachineTime next_view_at_ = MachineTime::max();
};

ArchiveServer::ArchiveServer(Host& host, std::shared_ptr<Archive> archive, Offload offload,
                             ArchiveServerOptions options)
    : options_(std::move(options)),
      context_{host,
               std::move(archive),
               std::move(offload),
               std::bind_front(&ArchiveServer::time_ago, this),
               std::bind_front(&ArchiveServer::note_read, this),
               options_.nodes.empty()},
      instance_(host.random()),
      probes_(host, instance_),
      sessions_(host, std::bind_front(&ArchiveServer::open_session, this)),
      upkeep_(host, Sessions::kCheckInterval, [this] { maintain(); }) {}

Result<std::unique_ptr<ArchiveServer>> ArchiveServer::start(Host& host, std::shared_ptr<Archive> archive,
                                                            Offload offload, ArchiveServerOptions options) {
  auto server = std::make_unique<ArchiveServer>(host, std::move(archive), std::move(offload), std::move(options));
  return server->sessions_.listen(server->options_.listen)
      .and_then([&](std::unique_ptr<Listener>&& listener) {
        server->listener_ = std::move(listener);
        return server->options_.nodes.empty() ? server->stand_alone() : server->join_cluster();
      })
      .map([&] { return std::move(server); });
}

Result<> ArchiveServer::stand_alone() {
  const std::shared_ptr<const Archive::Snapshot> snapshot = context_.archive->snapshot();
  view_ = snapshot->context.view;
  view_.conductor = options_.name;
  view_.members = {{options_.name, options_.listen}};
  view_.handovers.clear();
  ClusterTime end = snapshot->newest;
  if (!view_.skips.empty()) end = std::max(end, takes_over_at(view_.skips.back()));
  timebase_ = Timebase::begin_era(view_.era, std::min(view_.epoch, epoch_of(end)), context_.host.now(), end);
  const auto answer = [this](const Datagram& datagram) {
    if (is_time_message(datagram.bytes)) probes_.answer(datagram, timebase_);
  };
  return context_.host.open_datagrams({options_.listen}, answer).map([this](std::unique_ptr<DatagramSocket>&& socket) {
    probe_socket_ = std::move(socket);
  });
}

Result<> ArchiveServer::join_cluster() {
  return LedgerReader::open(context_.host, {options_.name, options_.nodes}, [] {})
      .map([this](std::unique_ptr<LedgerReader>&& reader) { cluster_ = std::move(reader); });
}

Result<std::unique_ptr<Session>> ArchiveServer::open_session(Link& link, const Hello& hello) {
  if (!link.peer().may(Action::watch_the_past)) return failure("this key may not watch");
  const bool is_for_the_view = hello.purpose == Purpose::control && !cluster_;
  if (hello.purpose != Purpose::ledger && !is_for_the_view) return failure("an archive has no live frames");
  const std::shared_ptr<const Archive::Snapshot> snapshot = context_.archive->snapshot();
  wire::send(link, Welcome{.name = options_.name,
                           .instance = instance_,
                           .disk = snapshot->context.archive,
                           .cluster = snapshot->context.cluster,
                           .version = hello.agreed_version()});
  if (is_for_the_view) return std::make_unique<ViewSession>(*this, link);
  return std::make_unique<ArchiveSession>(context_, link);
}

ClusterTime ArchiveServer::time_ago(Duration span) const {
  const std::optional<ClockReading> now = cluster_ ? cluster_->now() : std::nullopt;
  return now ? surely_rewound(cluster_->view(), now->earliest(), span) : ClusterTime{};
}

void ArchiveServer::note_read(const Result<>& outcome) {
  const bool was_failing = !std::exchange(problem_, outcome ? "" : outcome.error()).empty();
  if (!outcome && !was_failing) context_.host.log(Severity::error, "the archive cannot be read: " + problem_);
}

void ArchiveServer::maintain() {
  sessions_.check();
  if (!cluster_) return;
  announce();
  if (std::exchange(is_refreshing_, true)) return;
  auto done = lifetime_.guard([this](const Result<>& outcome) {
    is_refreshing_ = false;
    note_read(outcome);
  });
  context_.offload([archive = context_.archive, done] { return std::bind_front(done, archive->refresh()); });
}

// It has the word of its own earlier processes from the nodes, and goes above that.
void ArchiveServer::announce() {
  const std::shared_ptr<const Archive::Snapshot> snapshot = context_.archive->snapshot();
  if (snapshot->context.cluster != 0 && cluster_->continues(snapshot->context.cluster) != true) return;
  // A copy of the archive on another machine is another server.
  const RecordKey key{RecordKind::archive, hash_of(bytes_of(options_.listen.host), snapshot->context.archive)};
  const CatalogRecord word = make_record(key, cluster_->catalog().version_of(key) + 1,
                                         ArchiveNotice{options_.name, options_.listen, !is_withdrawn_});
  const auto known = cluster_->catalog().records().find(key);
  if (!std::exchange(has_announced_, true) || known == cluster_->catalog().records().end() ||
      known->second.body != word.body)
    cluster_->publish(word);
}

std::string ArchiveServer::problem() const {
  if (!cluster_) return {};
  const uint64_t own = context_.archive->snapshot()->context.cluster;
  return own != 0 && cluster_->continues(own) == false ? "the archive is from another cluster" : cluster_->problem();
}

void ArchiveServer::withdraw() {
  is_withdrawn_ = true;
  if (cluster_) announce();
}

}  // namespace framealign
