// No key can use up what all operators share.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "replay/made_backend.h"

namespace framealign::control {
namespace {

class Shares : public testing::Test {
 protected:
  // Until it is refused.
  size_t take_all(const Identity& key, const std::string& path, const std::string& body) {
    size_t taken = 0;
    while (backend_.ask(key, "POST", path, body).status < 300) ++taken;
    return taken;
  }

  void expect_shares_of(size_t size, const std::string& path, const std::string& body) {
    EXPECT_EQ(take_all(guest_, path, body), size / 2);
    EXPECT_THAT(backend_.ask(guest_, "POST", path, body).body, testing::HasSubstr("its share"));
    EXPECT_EQ(take_all(coach_, path, body), size / 4);
    EXPECT_EQ(take_all(Identity{}, path, body), size / 4) << "a cluster without keys has no shares";
  }

  MadeBackend backend_;
  Identity guest_{"guest", Role::output, {"red*"}};
  Identity coach_{"coach", Role::output};
};

constexpr const char* kSpan = R"({"name": "a", "cameras": ["red"], "in": -2, "out": -1})";

TEST_F(Shares, OfMarks) { expect_shares_of(Mark::kMost, "marks", kSpan); }
TEST_F(Shares, OfPlaylists) { expect_shares_of(Playlist::kMost, "playlists", R"({"name": "a"})"); }
TEST_F(Shares, OfClips) { expect_shares_of(1024, "clips", kSpan); }

TEST_F(Shares, OfDownloadsLastOnlyWhileTheyDo) {
  const std::string id = nlohmann::json::parse(backend_.ask(guest_, "POST", "clips", kSpan).body)["id"];
  while (backend_.clips().clips().begin()->second.state == Clip::State::cutting) std::this_thread::yield();
  const auto download = [&](const Identity& key) {
    return backend_.ask(key, "GET", "clips/" + id + "/files/red.mp4", "");
  };
  std::vector<WebResponse> under_way;
  while (under_way.emplace_back(download(guest_)).status == 200) {
  }
  EXPECT_EQ(under_way.back().status, 503);
  EXPECT_EQ(under_way.size(), 32 + 1);
  EXPECT_EQ(download(coach_).status, 200);
  under_way.clear();
  EXPECT_EQ(download(guest_).status, 200);
}

}  // namespace
}  // namespace framealign::control
