#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/cursor_file.h"
#include "client/group_text.h"
#include "client/publisher.h"
#include "client/subscriber.h"
#include "io/harness.h"
#include "playout/output/cursor.h"

namespace framealign {
namespace {

using namespace framealign::testing;
using ::testing::HasSubstr;

std::string scratch_path(std::string_view name) { return ::testing::TempDir() + fmt::format("{}-{}", name, getpid()); }

// Listens, and reads nothing unless the test runs its loop.
struct Deaf {
  explicit Deaf(const Address& at) : listener(host->listen(at, [](auto) { return nullptr; }).value()) {}
  std::unique_ptr<RealHost> host = RealHost::create().value();
  std::unique_ptr<Listener> listener;
};

TEST(Subscriber, ATimeoutOrAnInterruptEndsTheWait) {
  const Address node{scratch_path("node")};
  const Deaf deaf(node);
  const auto subscriber = Subscriber::open({.nodes = {node}, .cameras = {"cam"}}).value();
  EXPECT_EQ(subscriber->next(10ms), nullptr);
  EXPECT_THAT(subscriber->output().problem(), HasSubstr("node"));

  subscriber->interrupt();
  EXPECT_EQ(subscriber->next(Duration::max()), nullptr);
  const std::jthread other([&] { subscriber->interrupt(); });
  EXPECT_EQ(subscriber->next(Duration::max()), nullptr);
}

TEST(Publisher, GivesUpAnAgentThatDoesNotReadAndDoesNotCallThatSaved) {
  const Address agent{scratch_path("agent")};
  const Deaf deaf(agent);
  const auto publisher = Publisher::open({.agent = agent, .max_queued_bytes = size_t{4} << 20}).value();
  const Publisher::Slot camera = publisher->add_camera({.name = "cam"}).value();
  const Bytes megabyte = Bytes::adopt(std::vector<std::byte>(size_t{1} << 20));
  EXPECT_FALSE(publisher->send(camera, {.key = false}, megabyte).value());

  uint64_t sent = 0;
  while (sent < 100 && publisher->send(camera, {sent, sent, true}, megabyte).value()) ++sent;
  EXPECT_LT(sent, 100U);
  EXPECT_THAT(publisher->problem(), HasSubstr("stopped reading"));
  EXPECT_FALSE(publisher->finish(0s));
}

TEST(Publisher, AClosedCamerasUnansweredFramesAreNotCalledSaved) {
  const Address agent{scratch_path("agent")};
  const Deaf deaf(agent);
  const auto publisher = Publisher::open({.agent = agent}).value();
  const Publisher::Slot first = publisher->add_camera({.name = "first"}).value();
  ASSERT_TRUE(publisher->send(first, {.key = true}, Bytes::copy_of(bytes_of("frame"))).value());
  ASSERT_TRUE(publisher->close_camera(first));
  ASSERT_TRUE(publisher->add_camera({.name = "second"}));
  EXPECT_FALSE(publisher->finish(0s));
}

TEST(Publisher, FramesThatTheNextAgentHasNotTakenAreNotCalledSaved) {
  const auto host = RealHost::create().value();
  Server agent(*host, {scratch_path("agent")});
  const auto publisher = Publisher::open({.agent = agent.address}).value();
  const std::vector hosts{host.get(), &publisher->host()};
  const Publisher::Slot camera = publisher->add_camera({.name = "cam"}).value();
  const Bytes frame = Bytes::copy_of(bytes_of("frame"));
  ASSERT_TRUE(publisher->send(camera, {.key = true}, frame).value());
  ASSERT_TRUE(run_until(hosts, [&] { return agent.peers.size() == 1; }));
  wire::send(*agent.peers.front().link, FrameTaken{.slot = camera, .tag = 1});
  wire::send(*agent.peers.front().link, FramesSaved{.first = 0, .end = 1});
  agent.peers.front().link.reset();

  ASSERT_TRUE(run_until(hosts, [&] { return agent.peers.size() == 2; }));
  EXPECT_EQ(publisher->counts().saved, 1U);
  EXPECT_FALSE(publisher->send(camera, {1, 1, false}, frame).value());
  EXPECT_FALSE(publisher->finish(0s));
}

std::vector<std::byte> cursor_at(uint64_t group, size_t cameras = 0) {
  Cursor cursor{.next_group = group, .delay = kDefaultDelay};
  cursor.tracks.resize(cameras, {.camera = "cam"});
  return encode_cursor(cursor);
}

TEST(CursorFile, IsEmptyAtFirstAndThenHoldsTheLastCursor) {
  const TempFolder folder;
  CursorFile file(folder / "cursor");
  EXPECT_TRUE(file.load().value().empty());
  for (const auto& cursor : {cursor_at(1, 2), cursor_at(2, 1), cursor_at(3)}) ASSERT_TRUE(file.save(cursor));
  EXPECT_EQ(file.load().value(), cursor_at(3));
  ASSERT_TRUE(file.close());
  EXPECT_EQ(file.load().value(), cursor_at(3));

  std::ofstream(folder / "cursor").close();  // must not pass for a fresh start
  EXPECT_THAT(file.load().error(), HasSubstr("not a framealign cursor"));
  EXPECT_THAT(CursorFile(folder / "none/cursor").save(cursor_at(1)).error(), HasSubstr("cannot write"));
}

TEST(CursorFile, OneThatAPowerLossToreGivesWayToTheSyncedOne) {
  const TempFolder folder;
  ASSERT_TRUE(CursorFile(folder / "cursor").save(cursor_at(1)));
  std::filesystem::resize_file(folder / "cursor", 0);
  EXPECT_EQ(CursorFile(folder / "cursor").load().value(), cursor_at(1));

  std::filesystem::remove(folder / "cursor");
  EXPECT_TRUE(CursorFile(folder / "cursor").load().value().empty());
}

TEST(CursorFile, OneThatAPowerLossSetBackGivesWayButOneThatAUserPutBackDoesNot) {
  const TempFolder folder;
  CursorFile file(folder / "cursor");
  ASSERT_TRUE(write_private_file(folder / "cursor.synced", framealign::text_of(cursor_at(9)), IfExists::fail));
  const auto load_with = [&](uint64_t group, Duration age) {
    EXPECT_TRUE(write_private_file(folder / "cursor", framealign::text_of(cursor_at(group)), IfExists::replace));
    std::filesystem::last_write_time(folder / "cursor", std::filesystem::file_time_type::clock::now() - age);
    return file.load().value();
  };
  constexpr Duration kBeforeThisBoot = std::chrono::years(20);
  EXPECT_EQ(load_with(5, kBeforeThisBoot), cursor_at(9));
  EXPECT_EQ(load_with(10, kBeforeThisBoot), cursor_at(10));
  EXPECT_EQ(load_with(5, 0s), cursor_at(5));
}

TEST(GroupText, TellsOfFramesMarksAndGaps) {
  const Camera quoted{"a\"b"};
  const Camera slow{"slow"};
  const Group group{.number = 7,
                    .frames = {{&quoted, {.run = (RunId{1} << 60) + 1, .seq = 5, .key = true}}},
                    .gaps = {{&slow, 3, 10, Gap::kToEndOfRun, GapReason::source_ended}},
                    .late = {&slow}};
  EXPECT_EQ(as_text(group, View{}),
            "- 7 late: slow\n- 7 gap: slow#10 to the end of its run, source_ended\n- 7 within 0.00 ms: a\"b#5K\n");
  const auto line = nlohmann::json::parse(as_json_line(group, View{}));
  EXPECT_EQ(line["frames"][0]["camera"], "a\"b");
  EXPECT_EQ(line["frames"][0]["run"], "1152921504606846977");
  EXPECT_TRUE(line["gaps"][0]["last_seq"].is_null());
  EXPECT_FALSE(is_heartbeat(group));
  EXPECT_TRUE(is_heartbeat({}));
}

}  // namespace
}  // namespace framealign
