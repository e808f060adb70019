#include "apps/status/status_server.h"

#include <atomic>
#include <thread>

#include "apps/status/model/logbook_file.h"
#include "apps/status/monitor.h"
#include "apps/status/render/site.h"
#include "apps/web/certificate.h"
#include "apps/web/loopback.h"

namespace framealign {
namespace {

constexpr uint64_t kLooksPerLogbook = 2;

class RunningServer final : public StatusServer {
 public:
  RunningServer(RealHost& node_host, std::unique_ptr<RealHost> own_host, const NodeOptions& node,
                std::optional<SiteLock> lock, const std::filesystem::path& folder)
      : site_(node.name, std::move(lock), node.advertise),
        pulse_(node_host, 1s, [this, &node_host] { site_.note_alive(node_host.counters()); }),
        host_(std::move(own_host)),
        node_(node.advertise) {
    if (!folder.empty()) file_.emplace(folder / "logbook");
  }

  ~RunningServer() override {
    stopping_ = true;
    host_->stop();
    if (watcher_.joinable()) watcher_.join();
  }

  Result<> listen(const Address& at, const Certificate& certificate) {
    return WebServer::start(
               at, [this](const WebRequest& request) { return site_.answer(request); }, certificate.context)
        .map([&](std::unique_ptr<WebServer>&& server) {
          description_ = certificate.describe_page({at.host, server->port()});
          const bool is_any_address = at.host == "0.0.0.0" || at.host == "::";
          const Address reached_at{is_any_address ? node_.host : at.host, server->port()};
          begin_watching(fmt::format("{}://{}/", certificate.context ? "https" : "http", reached_at.text()));
          server_ = std::move(server);
        });
  }

  Result<> listen_on_second_network(const Address& at, const Certificate& certificate) {
    return WebServer::start(at, std::bind_front(&Site::answer, &site_), certificate.context)
        .map([this](std::unique_ptr<WebServer>&& server) { second_server_ = std::move(server); });
  }

  void begin_watching(std::string page) {
    watcher_ = std::thread([this, page = std::move(page)] { watch(page); });
  }

  std::string description() const override { return description_; }

 private:
  void watch(const std::string& page) {
    run_in_background();
    Monitor monitor(*host_, {node_}, file_ ? file_->read() : std::nullopt);
    monitor.hand_over_logbook(node_, page);  // so that no other page takes an older disk for the last word
    for (uint64_t looks = 0; !stopping_; ++looks) {
      site_.show(monitor.look());
      if (looks % kLooksPerLogbook == 0) {
        monitor.hand_over_logbook(node_, page);
        if (auto logbook = file_ ? monitor.logbook_to_store() : std::nullopt) file_->write(std::move(*logbook));
      }
      if (const auto names = site_.take_dismissals(); !names.empty()) monitor.dismiss(names);
    }
  }

  Site site_;
  Ticker pulse_;
  std::unique_ptr<WebServer> server_;
  std::unique_ptr<WebServer> second_server_;
  std::string description_ = "off";
  std::unique_ptr<RealHost> host_;
  Address node_;
  std::optional<LogbookFile> file_;
  std::atomic<bool> stopping_ = false;
  std::thread watcher_;
};

Result<std::optional<Key>> key_in(const HostOptions& options) {
  if (options.key || options.key_file.empty()) return options.key;
  return Key::load(options.key_file);
}

}  // namespace

Result<std::unique_ptr<StatusServer>> StatusServer::start(RealHost& node_host, const HostOptions& host_options,
                                                          const NodeOptions& node, const std::optional<Address>& listen,
                                                          const std::filesystem::path& folder) {
  const Result<std::optional<Key>> key = key_in(host_options);
  if (!key) return tl::unexpected(key.error());
  std::optional<SiteLock> lock;
  const bool on_loopback = !listen || is_loopback_name(listen->host);
  if (*key && (*key)->is_node())
    lock = SiteLock{(*key)->authority, std::bind_front(&RealHost::is_revoked, &node_host), on_loopback};
  if (!on_loopback && !lock)
    return failure("a status page on {} needs keys; make them with `framealign init`", listen->host);
  const Result<Certificate> certificate =
      on_loopback ? Certificate()
                  : Certificate::load_or_make(folder / "status.pem", {node.advertise.host, listen->host,
                                                                      node.second_listen.value_or(*listen).host});
  if (!certificate) return tl::unexpected(certificate.error());
  auto own_host =
      RealHost::create({.key = *key, .encrypt = host_options.encrypt, .logger = [](Severity, std::string_view) {}});
  if (!own_host) return tl::unexpected(own_host.error());
  auto server = std::make_unique<RunningServer>(node_host, std::move(*own_host), node, std::move(lock), folder);
  if (!listen) {
    server->begin_watching({});
    return server;
  }
  if (node.second_listen && listen->host == node.listen.host && listen->host != node.second_listen->host) {
    const Result<> served = server->listen_on_second_network({node.second_listen->host, listen->port}, *certificate);
    if (!served) return tl::unexpected(served.error());
  }
  return server->listen(*listen, *certificate).map([&]() -> std::unique_ptr<StatusServer> {
    return std::move(server);
  });
}

}  // namespace framealign
