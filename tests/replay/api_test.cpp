#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "apps/multiview/site.h"
#include "apps/web/password.h"
#include "replay/made_backend.h"

namespace framealign::control {
namespace {

using nlohmann::json;
using testing::StartsWith;

class Api : public testing::Test {
 protected:
  json ask(const std::string& method, const std::string& path, const std::string& body = "") {
    const WebResponse response = backend_.ask(anna_, method, path, body);
    EXPECT_LT(response.status, 300) << response.body;
    return json::parse(response.body);
  }

  void expect_refusal(const Identity& key, int status, const std::string& words, const std::string& request,
                      const std::string& body = "") {
    SCOPED_TRACE(request + " " + body.substr(0, 200));
    const auto before = backend_.everything();
    const size_t space = request.find(' ');
    const WebResponse response = backend_.ask(key, request.substr(0, space), request.substr(space + 1), body);
    EXPECT_EQ(response.status, status);
    EXPECT_THAT(json::parse(response.body).value("error", ""), StartsWith(words));
    EXPECT_TRUE(backend_.everything() == before);
  }

  MadeBackend backend_;
  Identity anna_{"anna", Role::output};
  Identity coach_{"coach", Role::output, {"red*"}};
  std::string goal_ = ask("POST", "marks", R"({"name": "goal", "cameras": ["blue", "red"], "in": -5})")["id"];
};

TEST_F(Api, BadInputIsNamedAndChangesNothing) {
  const std::string cue = "POST channels/replay/cue";
  for (const auto& [words, request, body] : std::vector<std::array<std::string, 3>>{
           {"the body is not JSON", cue, R"({"camera": )"},
           {"the body is not JSON", cue, R"({"speed": 1e999})"},
           {"the body is nested", cue, std::string(60'000, '[')},
           {"a JSON object was expected", cue, "[]"},
           {"camera: it is missing", cue, ""},
           {"camera: it must be a string", cue, R"({"camera": 7, "at": -1})"},
           {"sped: there is no such field", cue, R"({"camera": "red", "at": -1, "sped": 1})"},
           {"at: it is missing", cue, R"({"camera": "red"})"},
           {"at: give seconds before live", cue, R"({"camera": "red", "at": 5})"},
           {"at: give seconds before live", cue, R"({"camera": "red", "at": -1e12})"},
           {"speed: a mark or a span plays only", cue, R"({"camera": "red", "at": -2, "out": -1, "speed": -1})"},
           {"at: ", cue, R"({"camera": "red", "at": "25:00:00"})"},
           {"at: the rate of blue", cue, R"({"camera": "blue", "at": "08:00:00:01"})"},
           {"at: that moment has yet to come", cue, R"({"camera": "red", "at": 18446744073709551615})"},
           {"out: it is before", cue, R"({"camera": "red", "at": -1, "out": -2})"},
           {"speed: ", cue, R"({"camera": "red", "at": -1, "speed": 0})"},
           {"then: ", cue, R"({"camera": "red", "at": -1, "then": "stop"})"},
           {"play: ", cue, R"({"camera": "red", "at": -1, "play": 1})"},
           {"at: it cannot go with mark", cue, R"({"mark": "0", "at": -1})"},
           {"frames: ", "POST channels/replay/step", R"({"frames": 1.5})"},
           {"frames: ", "POST channels/replay/step", R"({"frames": 4294967297})"},
           {"speed: ", "POST channels/replay/play", R"({"speed": -5})"},
           {"speed: this request takes no", "POST channels/replay/pause", R"({"speed": 1})"},
           {"the path has a %", "GET channels/a%4", ""},
           {"name: ", "PATCH marks/" + goal_, R"({"name": "two\nlines"})"},
           {"out: ", "PATCH marks/" + goal_, R"({"name": "offside", "out": -6})"},
           {"cameras: red is named twice", "PATCH marks/" + goal_, R"({"cameras": ["red", "red"]})"},
           {"cameras: ", "POST marks", R"({"name": "a", "cameras": [], "in": -1})"},
           {"cameras: ", "POST clips", R"({"cameras": [], "in": -2, "out": -1})"},
           {"out: a clip is at most", "POST clips", R"({"cameras": ["red"], "in": -4000, "out": -1})"},
           {"speed: ", "POST playlists", R"({"name": "a", "items": [{"speed": -1, "mark": ")" + goal_ + "\"}]}"}})
    expect_refusal(anna_, 400, words, request, body);
  expect_refusal(anna_, 404, "camera: no camera is called green", cue, R"({"camera": "green", "at": -1})");
  expect_refusal(anna_, 404, "mark: ", cue, R"({"mark": "7"})");
  expect_refusal(anna_, 404, "clip: ", "GET clips/..%2F../files/x");
  expect_refusal(anna_, 404, "there is nothing at", "GET channels/");
  expect_refusal(anna_, 405, "/api/v1/marks takes only GET, POST", "DELETE marks");
  expect_refusal(anna_, 409, "out: ", "POST marks", R"({"name": "a", "cameras": ["red"], "in": -300, "out": -200})");
}

TEST_F(Api, AMomentIsSecondsBeforeLiveAnInstantOrATimecode) {
  const json goal = ask("PATCH", "marks/" + goal_, R"({"cameras": ["red"]})");
  for (const json& at : {json(-5), goal["in"], json(goal["in"].get<double>()), goal["in_timecode"]}) {
    ask("POST", "channels/a%2Fb%20c/cue", json{{"camera", "red"}, {"at", at}}.dump());
    const Duration into_frame = backend_.requests.back().order.excerpts.at(0).in - (MadeBackend::kLive - 5s);
    EXPECT_TRUE(into_frame >= 0ns && into_frame < 10ms) << at;
    EXPECT_EQ(backend_.requests.back().channel, "a/b c");
  }
}

TEST_F(Api, AKeySeesOnlyItsCamerasAndChangesNothingThatHasOthers) {
  const std::string secret = ask("POST", "marks", R"({"name": "plan", "cameras": ["blue"], "in": -9})")["id"];
  const json marks = json::parse(backend_.ask(coach_, "GET", "marks", "").body)["marks"];
  ASSERT_EQ(marks.size(), 1);
  EXPECT_EQ(marks[0]["cameras"], json::array({"red"}));
  EXPECT_EQ(json::parse(backend_.ask(coach_, "GET", "cameras", "").body)["cameras"].size(), 1);
  expect_refusal(coach_, 404, "mark: ", "GET marks/" + secret);
  expect_refusal(coach_, 403, "the key \"coach\" does not cover", "DELETE marks/" + goal_);
  expect_refusal(coach_, 403, "the key \"coach\" does not cover", "POST clips",
                 R"({"cameras": ["blue"], "in": -2, "out": -1})");
  expect_refusal({"guest", Role::viewer}, 403, "the key \"guest\" may only look", "POST playlists", R"({"name": "a"})");
  expect_refusal({"boss", Role::admin}, 403, "the key \"boss\" may not watch", "POST clips",
                 json{{"mark", goal_}}.dump());
  expect_refusal({"rack", Role::agent}, 403, "the key \"rack\" may not use", "GET playlists");
}

TEST_F(Api, APlaylistPlaysItsMarksAsTheyNowAreAndKeepsThemFromDeletion) {
  const json items = json::array({{{"mark", goal_}}, {{"mark", goal_}, {"camera", "red"}, {"speed", 0.5}}});
  const std::string best = ask("POST", "playlists", json{{"name", "best"}, {"items", items}}.dump())["id"];
  ask("PATCH", "marks/" + goal_, R"({"in": -3})");
  ask("POST", "channels/replay/cue", json{{"playlist", best}}.dump());
  const ClusterTime live = MadeBackend::kLive;
  EXPECT_THAT(backend_.requests.back().order.excerpts,
              testing::ElementsAre(testing::FieldsAre("blue", live - 3s, live, 1),
                                   testing::FieldsAre("red", live - 3s, live, 0.5)));
  expect_refusal(anna_, 409, "the playlist \"best\" has this mark", "DELETE marks/" + goal_);
}

TEST_F(Api, AnEditOfAPlaylistThatHasChangedSinceIsRefused) {
  const json read = ask("POST", "playlists", R"({"name": "best"})");
  const std::string path = "playlists/" + read["id"].get<std::string>();
  const json added = ask("POST", path + "/items", json{{"mark", goal_}}.dump());
  expect_refusal(anna_, 409, "revision: ", "PATCH " + path,
                 json{{"items", json::array()}, {"revision", read["revision"]}}.dump());
  EXPECT_TRUE(
      ask("PATCH", path, json{{"items", json::array()}, {"revision", added["revision"]}}.dump())["items"].empty());
}

TEST_F(Api, ANarrowKeyLeavesOthersPlaylistsAloneAndHearsOfNoOtherCamera) {
  const auto playlist_of = [&](const json& cameras) -> std::string {
    json items = json::array();
    for (const json& camera : cameras) items.push_back({{"mark", goal_}, {"camera", camera}});
    return ask("POST", "playlists", json{{"name", "best"}, {"items", items}}.dump())["id"];
  };
  for (const json& cameras : {json::array(), json::array({"red"})})
    expect_refusal(coach_, 403, "the key \"coach\" covers only some", "DELETE playlists/" + playlist_of(cameras));
  const json own = json::parse(backend_.ask(coach_, "POST", "playlists", R"({"name": "drills"})").body);
  EXPECT_EQ(backend_.ask(coach_, "DELETE", "playlists/" + own["id"].get<std::string>(), "").status, 200);

  const Identity guest{"guest", Role::output, {"blue", "replay"}};
  const std::string cue = json{{"playlist", playlist_of(json::array({"blue", "red"}))}}.dump();
  expect_refusal(guest, 403, "the key \"guest\" does not cover all", "POST channels/replay/cue", cue);
  backend_.problem = "red gives no live picture";
  EXPECT_EQ(ask("GET", "channels/replay")["problem"], backend_.problem);
  for (const auto& [method, path] :
       {std::pair<std::string, std::string>("DELETE", "marks/" + goal_), {"GET", "channels/replay"}, {"GET", "routes"}})
    EXPECT_THAT(backend_.ask(guest, method, path, "").body, testing::Not(testing::HasSubstr("red"))) << path;
}

TEST(ApiSite, ItTakesNeitherARevokedKeyNorAnotherSitesPage) {
  const Issuer issuer = Issuer::for_new_cluster();
  const Key key = issuer.issue({"anna", Role::output}).value();
  multiview::Shelf shelf{
      .live_edge = ClusterTime(1h), .directory = std::make_shared<Directory>(), .view = std::make_shared<View>()};
  multiview::Site site(shelf, {issuer.authority(), true}, [](const auto&... /*call*/) { return WebResponse{}; });
  WebRequest request{.path = "/api/v1/marks", .host = "localhost"};
  EXPECT_EQ(site.answer(request).status, 401);
  request.from_own_user = true;
  EXPECT_EQ(site.answer(request).status, 200);
  request.from_another_site = true;
  EXPECT_EQ(site.answer(request).status, 403);
  request = {.path = request.path, .password = page_password(key)};
  EXPECT_EQ(site.answer(request).status, 200);
  shelf.revoked.insert(key.grant.id());
  EXPECT_EQ(site.answer(request).status, 403);
}

}  // namespace
}  // namespace framealign::control
