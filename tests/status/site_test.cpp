#include "apps/status/render/site.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include "apps/status/survey/printable.h"
#include "apps/web/certificate.h"
#include "apps/web/password.h"
#include "io/failing_accept.h"
#include "io/harness.h"
#include "status/made_up_show.h"

namespace framealign {
namespace {

using namespace framealign::testing;
using ::testing::HasSubstr;

bool is_never_revoked(const KeyId& /*key*/) { return false; }

class SiteTest : public ::testing::Test {
 protected:
  void serve(std::optional<SiteLock> lock = {}, const Certificate& certificate = {}) {
    site.emplace("node1", std::move(lock));
    site->show(show.step());
    server =
        WebServer::start(
            {"127.0.0.1", 0}, [this](const WebRequest& request) { return site->answer(request); }, certificate.context)
            .value();
  }

  httplib::Response get(const std::string& path, const httplib::Headers& headers = {}) const {
    const httplib::Result result = httplib::Client("127.0.0.1", server->port()).Get(path, headers);
    return result ? *result : httplib::Response();
  }

  int status_with(const Key& key) const {
    return get("/metrics", {httplib::make_basic_authentication_header("me", page_password(key))}).status;
  }

  MadeUpShow show;
  std::optional<Site> site;
  std::unique_ptr<WebServer> server;
};

TEST_F(SiteTest, NamesStayTextInJsonAndMetrics) {
  const std::string name = R"(a"} 1\ <b>é)";
  show.agents[0].cameras[0].name = name;
  show.agents[0].cameras[1].name = "broken\xff";
  serve();
  EXPECT_EQ(nlohmann::json::parse(get("/status.json").body)["cameras"][0]["name"], name);
  const std::string metrics = get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr(R"(framealign_camera_on_air{camera="a\"} 1\\ <b>é",machine="pc-0"} 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(camera="broken\\xff")"));
}

TEST(Printable, NamesThatDifferOnlyInBytesThatAreNotUtf8KeepARowEach) {
  MadeUpShow show(1);
  show.agents[0].cameras[0].name = "caf\xe8";
  show.agents[0].cameras[1].name = "caf\xe9";
  for (CameraReport& camera : show.agents[0].cameras) make_printable(camera.name);
  EXPECT_EQ(show.step(2).cameras.size(), MadeUpShow::kCamerasPerMachine);
}

TEST(Printable, WhatPeersSayCannotSteerATerminal) {
  NodeReport report{.agents = {MadeUpShow::made_up_agent(0)}, .outputs = {{.name = "é\u009b2J\xff\xed\xa0\x80"}}};
  report.agents[0].cameras[0].reason = "a\033[2J\nNo problems.";
  make_printable(report);
  EXPECT_EQ(report.agents[0].cameras[0].reason, "a\uFFFD[2J\uFFFDNo problems.");
  EXPECT_EQ(report.outputs[0].name, "é\uFFFD2J\\xff\\xed\\xa0\\x80");
}

TEST_F(SiteTest, ADrainingNodeIsHealthyButNotReady) {
  serve();
  EXPECT_EQ(get("/readyz").status, 200);
  show.nodes[0].draining = true;
  site->show(show.step());
  EXPECT_EQ(get("/readyz").status, 503);
  EXPECT_EQ(get("/healthz").status, 200);
}

TEST_F(SiteTest, WithoutAKeyOnlyLoopbackNamesAreAnswered) {
  serve();
  EXPECT_EQ(get("/", {{"Host", "localhost"}}).status, 200);
  EXPECT_EQ(get("/", {{"Host", "[::1]:8400"}}).status, 200);
  EXPECT_EQ(get("/status.json", {{"Host", "127.0.0.1.example.com:8400"}}).status, 403);
}

TEST_F(SiteTest, ALockedSiteOpensOnlyToAViewersUnrevokedKey) {
  const Issuer issuer = Issuer::for_new_cluster();
  const Key viewer = issuer.issue({"desk", Role::viewer}).value();
  std::atomic<bool> revoked = false;
  serve(SiteLock{issuer.authority(), [&](const KeyId& key) { return revoked && key == viewer.grant.id(); }});

  EXPECT_EQ(get("/").status, 401);
  EXPECT_EQ(get("/status.json", {{"Authorization", "Basic !"}}).status, 401);
  EXPECT_EQ(get("/healthz").status, 200);
  EXPECT_EQ(status_with(viewer), 200);
  EXPECT_EQ(get("/metrics", {{"Authorization", "Bearer " + page_password(viewer)}}).status, 200);
  EXPECT_EQ(status_with(issuer.issue({"pc", Role::agent}).value()), 401);
  EXPECT_EQ(status_with(Issuer::for_new_cluster().issue({"desk", Role::viewer}).value()), 401);

  revoked = true;
  EXPECT_EQ(status_with(viewer), 401);
  const httplib::Headers from_page{{"Authorization", "Bearer " + page_password(viewer)}, {"Framealign-Page", "1"}};
  EXPECT_EQ(get("/status.json", from_page).status, 403);
}

TEST_F(SiteTest, TheSchemeOfAnAuthorizationMayBeInLowerCase) {
  const Issuer issuer = Issuer::for_new_cluster();
  serve(SiteLock{issuer.authority(), is_never_revoked});
  auto header =
      httplib::make_basic_authentication_header("me", page_password(issuer.issue({"desk", Role::viewer}).value()));
  header.second[0] = 'b';
  EXPECT_EQ(get("/metrics", {header}).status, 200);
}

TEST_F(SiteTest, OnlyAnAdminDismissesAndOnlyFromThePage) {
  show.add_output("desk").silence = 5s;
  const Issuer issuer = Issuer::for_new_cluster();
  serve(SiteLock{issuer.authority(), is_never_revoked});
  const std::string path = "/" + dismissal_path(show.step().problems.at(0));
  const auto post = [&](const std::string& where, Role role, const std::string& header) {
    const std::string password = page_password(issuer.issue({"desk", role}).value());
    return httplib::Client("127.0.0.1", server->port())
        .Post(where, {{"Authorization", "Bearer " + password}, {header, "1"}}, "", "")
        ->status;
  };
  EXPECT_EQ(post(path, Role::viewer, "Framealign-Page"), 403);
  EXPECT_EQ(post(path, Role::admin, "Other"), 403);
  EXPECT_EQ(post("/dismiss/0", Role::admin, "Framealign-Page"), 404);
  EXPECT_EQ(post("/metrics", Role::admin, "Framealign-Page"), 405);
  EXPECT_TRUE(site->take_dismissals().empty());
  EXPECT_EQ(post(path, Role::admin, "Framealign-Page"), 200);
  EXPECT_THAT(site->take_dismissals(), ::testing::ElementsAre("desk"));
}

TEST_F(SiteTest, AnotherMachineIsAskedForThePasswordOnlyOverTls) {
  const TempFolder folder;
  const Issuer issuer = Issuer::for_new_cluster();
  const Certificate certificate =
      must(Certificate::load_or_make(folder / "status.pem", {"127.0.0.1", "node1.example"}));
  EXPECT_EQ(must(Certificate::load_or_make(folder / "status.pem", {})).fingerprint, certificate.fingerprint);
  serve(SiteLock{issuer.authority(), is_never_revoked}, certificate);
  const std::string password = page_password(issuer.issue({"desk", Role::viewer}).value());
  const std::string address = fmt::format("127.0.0.1:{}", server->port());
  const auto from_afar = [&](const std::string& scheme, const std::string& path, const std::string& token) {
    httplib::Client client(scheme + address);
    client.set_interface("127.0.0.2");
    client.set_ca_cert_path(folder / "status.pem");
    client.set_bearer_token_auth(token);
    return client.Get(path).value();
  };

  EXPECT_EQ(from_afar("http://", "/metrics", "").get_header_value("Location"), "https://" + address + "/metrics");
  EXPECT_EQ(from_afar("http://", "/metrics", password).status, 308);
  EXPECT_EQ(from_afar("http://", "/readyz", "").status, 200);
  EXPECT_EQ(from_afar("https://", "/metrics", "").status, 401);
  EXPECT_THAT(from_afar("https://", "/metrics", password).body, HasSubstr("framealign_node_up"));
  EXPECT_EQ(get("/", {{"Authorization", "Bearer " + password}}).status, 200);  // as through a tunnel

  must(write_private_file(folder / "status.pem", "nonsense", IfExists::replace));
  EXPECT_THAT(Certificate::load_or_make(folder / "status.pem", {}).error(), HasSubstr("needs a certificate"));
}

TEST_F(SiteTest, OnLoopbackOnlyTheNodesOwnUserNeedsNoPassword) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  serve();
  as_another_user([&] { EXPECT_EQ(get("/").status, 403); });
  server.reset();
  const Issuer issuer = Issuer::for_new_cluster();
  serve(SiteLock{.authority = issuer.authority(), .is_revoked = is_never_revoked, .open_to_own_user = true});
  EXPECT_EQ(get("/").status, 200);
  as_another_user([&] {
    EXPECT_EQ(get("/").status, 401);
    EXPECT_EQ(status_with(issuer.issue({"desk", Role::viewer}).value()), 200);
  });
}

TEST_F(SiteTest, AConnectionThatFailedWhileItWaitedStopsNothing) {
  serve();
  next_accept_error = ECONNABORTED;
  EXPECT_NE(get("/healthz").status, 200);
  EXPECT_EQ(get("/healthz").status, 200);
}

TEST_F(SiteTest, OversizedAndOddRequestsHarmNothing) {
  serve();
  httplib::Headers many;
  for (int count = 0; count < 100; ++count) many.emplace("Filler", std::string(4000, 'x'));
  EXPECT_NE(get("/", many).status, 200);
  EXPECT_EQ(get("/healthz", {{"Range", "bytes=0-999999"}}).body, "ok\n");
  EXPECT_EQ(get("/../etc/passwd").status, 404);
  EXPECT_EQ(get("/").status, 200);
}

TEST_F(SiteTest, IdleConnectionsHoldUpNoRequest) {
  serve();
  asio::io_context context;
  std::vector<asio::ip::tcp::socket> idle;
  for (int count = 0; count < 600; ++count) {
    idle.emplace_back(context).connect({asio::ip::address_v4::loopback(), server->port()});
    if (count % 2 == 0) idle.back().send(asio::buffer("GET /", 5));
  }
  httplib::Client client("127.0.0.1", server->port());
  client.set_read_timeout(30s);  // in turn, eight at a time, they took 75 s
  const httplib::Result result = client.Get("/");
  EXPECT_EQ(result ? result->status : 0, 200);
}

TEST_F(SiteTest, WhatTheShowFileExpectsAndHasNotStartedIsCounted) {
  show.nodes[0].roll = {show.time_of_day(), {{"truck", Runner::gateway}, {"stage", Runner::agent}}};
  serve();
  EXPECT_THAT(get("/metrics").body, HasSubstr("\nframealign_not_running 2\n"));
}

TEST_F(SiteTest, APortInUseIsAnError) {
  serve();
  EXPECT_THAT(WebServer::start({"127.0.0.1", server->port()}, {}).error(), HasSubstr("in use"));
}

}  // namespace
}  // namespace framealign
