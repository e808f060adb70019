#include "apps/multiview/site.h"

#include <gtest/gtest.h>

#include "apps/multiview/timing.h"
#include "apps/web/password.h"

namespace framealign::multiview {
namespace {

std::string plan_of(const std::string& session, const std::string& feeds = "") {
  return fmt::format(R"({{"session": "{}", "until": 0, "feeds": [{}]}})", session, feeds);
}

class MultiviewSite : public ::testing::Test {
 protected:
  Key issue(Role role) const { return issuer.issue({"desk", role}).value(); }

  WebResponse ask(const Key& key, const std::string& plan, bool post = false) {
    return site.answer({.path = post ? "/plan" : "/stream",
                        .password = page_password(key),
                        .method = post ? "POST" : "GET",
                        .page_says = plan});
  }

  Issuer issuer = Issuer::for_new_cluster();
  Key desk = issue(Role::output);
  Shelf shelf;
  Site site{shelf, {.authority = issuer.authority()}};
};

TEST_F(MultiviewSite, OnlyAValidKeyThatMayWatchGetsAStream) {
  EXPECT_TRUE(ask(desk, plan_of("a")).endless_body);
  for (const Role role : {Role::viewer, Role::admin, Role::agent})
    EXPECT_EQ(ask(issue(role), plan_of("a")).status, 403);
  EXPECT_EQ(ask(Issuer::for_new_cluster().issue({"desk", Role::output}).value(), plan_of("a")).status, 403);
  shelf.revoked.insert(desk.grant.id());
  EXPECT_EQ(ask(desk, plan_of("a")).status, 403);
  EXPECT_EQ(site.answer({.path = "/", .host = "gateway", .could_be_overheard = true}).location, "https://gateway/");
}

TEST_F(MultiviewSite, OnlyItsOwnUserOnLoopbackNeedsNoPassword) {
  WebRequest request{.path = "/stream", .host = "localhost:8480", .from_own_user = true, .page_says = plan_of("a")};
  EXPECT_EQ(site.answer(request).status, 403);
  Site local(shelf, {.authority = issuer.authority(), .open_to_own_user = true});
  EXPECT_EQ(local.answer(request).status, 200);
  request.host = "example.com:8480";
  EXPECT_EQ(local.answer(request).status, 403);
  request.host = "localhost:8480";
  request.from_own_user = false;
  EXPECT_EQ(local.answer(request).status, 403);
}

TEST_F(MultiviewSite, ASessionBelongsToItsKeyAndEndsWithItsStream) {
  WebResponse stream = ask(desk, plan_of("a"));
  EXPECT_EQ(ask(desk, plan_of("a"), true).status, 200);
  EXPECT_EQ(ask(issue(Role::output), plan_of("a"), true).status, 404);
  stream = {};
  EXPECT_EQ(ask(desk, plan_of("a"), true).status, 404);
}

TEST_F(MultiviewSite, OneKeyCannotTakeEveryPlace) {
  std::vector<WebResponse> streams(kMaxViewersPerKey);
  for (size_t count = 0; count < streams.size(); ++count) streams[count] = ask(desk, plan_of(std::to_string(count)));
  EXPECT_EQ(streams.back().status, 200);
  EXPECT_EQ(ask(desk, plan_of("more")).status, 503);
  EXPECT_EQ(ask(issue(Role::output), plan_of("more")).status, 200);
}

TEST_F(MultiviewSite, ABadPlanIsRefused) {
  const auto feed = [](const auto& id, const char* camera = "a") {
    return fmt::format(R"({{"id": {}, "camera": "{}", "full": true, "from": 1e300}})", id, camera);
  };
  std::string many = feed(1);
  for (size_t id = 2; id <= kMaxFeeds; ++id) many += "," + feed(id);
  EXPECT_EQ(ask(desk, plan_of("a", many)).status, 200);
  for (const std::string& feeds : {many + "," + feed(99), feed(0), feed("1e30"), feed(1) + "," + feed(1), feed(1, ""),
                                   std::string("3"), std::string(20'000, '[')}) {
    EXPECT_EQ(ask(desk, plan_of("a", feeds)).status, 400) << feeds;
  }
  EXPECT_EQ(ask(desk, "").status, 400);
}

}  // namespace
}  // namespace framealign::multiview
