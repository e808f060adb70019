#include "media/out/served_archive.h"

#include <asio/ip/udp.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <thread>

#include "platform/io/names.h"
#include "platform/objects/open_store.h"
#include "playout/archive/archive_server.h"

namespace framealign::media {
namespace {

constexpr size_t kReadsAtOnce = 32;  // each mostly waits for a disk or a server
constexpr int kPortsToTry = 20;
constexpr uint16_t kFirstPrivatePort = 49152;
constexpr Duration kTimeToJoin = 5s;

Result<std::string> own_address_toward(const std::vector<Address>& nodes) {
  asio::io_context context;
  for (const Address& node : nodes) {
    const Result<io::IpAddresses> addresses = io::resolve_now(node.host);
    if (!addresses) continue;
    asio::error_code error;
    asio::ip::udp::socket socket(context);
    std::ignore = socket.connect({addresses->front(), node.port}, error);  // it sends nothing
    const asio::ip::udp::endpoint own = error ? asio::ip::udp::endpoint() : socket.local_endpoint(error);
    if (!error) return own.address().to_string();
  }
  return failure("this machine has no route to any node");
}

class Served final : public ServedArchive {
 public:
  explicit Served(std::unique_ptr<RealHost> host) : host_(std::move(host)) {}
  Served(const Served&) = delete;
  Served& operator=(const Served&) = delete;

  ~Served() override {
    stop_.request_stop();
    host_->stop();
    if (loop_.joinable()) loop_.join();
    if (server_) server_->withdraw();
    readers_.stop();
    readers_.join();
  }

  // A port of zero stands for any.
  Result<Address> start(const std::string& recording, ArchiveServerOptions options) {
    const auto name_damage = [this](const std::string& sentence) {
      host_->post([this, sentence] { host_->log(Severity::error, sentence); });
    };
    const auto archive =
        archive_store_of(recording, stop_.get_token()).and_then([&](std::shared_ptr<ObjectStore>&& store) {
          return Archive::open(std::move(store), name_damage);
        });
    if (!archive) return tl::unexpected(archive.error());
    if (options.nodes.empty() && (*archive)->snapshot()->newest == ClusterTime{})
      return failure("the archive of {} has no frames", recording);
    const Offload offload = [this](const auto& work) { asio::post(readers_, [this, work] { host_->post(work()); }); };
    const bool takes_any_port = options.listen.port == 0;
    for (int tries = 1; !server_; ++tries) {
      if (takes_any_port) options.listen.port = static_cast<uint16_t>(host_->random() | kFirstPrivatePort);
      auto started = ArchiveServer::start(*host_, *archive, offload, options);
      if (!started && (!takes_any_port || tries == kPortsToTry)) return tl::unexpected(started.error());
      if (started) server_ = std::move(*started);
    }
    if (!options.nodes.empty()) host_->log(Severity::info, "the archive is served at " + options.listen.text());
    loop_ = std::thread([this] { run(); });
    return options.listen;
  }

 private:
  void run() {
    std::string problem;
    const Ticker look(*host_, kTimeToJoin, [&] {
      if (std::exchange(problem, server_->problem()) != server_->problem() && !problem.empty())
        host_->log(Severity::warning, "readers do not hear of the archive: " + problem);
    });
    host_->run();
  }

  std::unique_ptr<RealHost> host_;
  std::stop_source stop_;
  asio::thread_pool readers_{kReadsAtOnce};
  std::unique_ptr<ArchiveServer> server_;
  std::thread loop_;
};

Result<std::unique_ptr<ServedArchive>> serve(const std::string& recording, HostOptions host_options,
                                             ArchiveServerOptions& options) {
  host_options.coalesce = {};
  host_options.punctual = false;
  return RealHost::create(std::move(host_options)).and_then([&](std::unique_ptr<RealHost>&& host) {
    auto served = std::make_unique<Served>(std::move(host));
    return served->start(recording, options).map([&](const Address& address) -> std::unique_ptr<ServedArchive> {
      options.listen = address;
      return std::move(served);
    });
  });
}

}  // namespace

Result<std::shared_ptr<ObjectStore>> archive_store_of(const std::string& recording, const std::stop_token& stop) {
  return open_store(std::filesystem::path(recording) / "archive", stop);
}

Result<std::unique_ptr<ServedArchive>> ServedArchive::to_cluster(const std::string& recording,
                                                                 const ToCluster& options) {
  const auto any_port_of = [](const std::string& host) { return Address{host}; };
  return (options.listen ? *options.listen : own_address_toward(options.nodes).map(any_port_of))
      .and_then([&](const Address& listen) {
        ArchiveServerOptions server{options.name, listen, options.nodes};
        return serve(recording, options.host, server);
      });
}

Result<std::unique_ptr<ServedArchive>> ServedArchive::in_place_of(const std::string& recording, HostOptions& host,
                                                                  std::vector<Address>& nodes) {
  // Nobody else has a key of this issuer, so the machine's other users cannot read through the port.
  host.key = Issuer::for_new_cluster().issue({"archive", Role::node}).value();
  ArchiveServerOptions server{.listen = {"127.0.0.1"}};
  auto served = serve(recording, host, server);
  nodes = {server.listen};
  return served;
}

}  // namespace framealign::media
