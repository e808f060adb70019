#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/cursor_file.h"
#include "client/group_text.h"
#include "client/publisher.h"
#include "client/subscriber.h"

namespace framealign {
namespace {

using testing::HasSubstr;

std::string scratch_path(std::string_view name) { return testing::TempDir() + fmt::format("{}-{}", name, getpid()); }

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

TEST(CursorFile, IsEmptyAtFirstAndThenHoldsTheLastCursor) {
  const std::string file = scratch_path("cursor");
  EXPECT_TRUE(load_cursor(file).value().empty());
  ASSERT_TRUE(save_cursor(file, bytes_of("a longer one")));
  ASSERT_TRUE(save_cursor(file, bytes_of("last")));
  EXPECT_TRUE(std::ranges::equal(load_cursor(file).value(), bytes_of("last")));

  std::ofstream(file).close();  // must not pass for a fresh start
  EXPECT_THAT(load_cursor(file).error(), HasSubstr("not a cursor file"));
  std::filesystem::remove(file);
  EXPECT_THAT(save_cursor(file + "/none", bytes_of("x")).error(), HasSubstr("cannot write"));
}

TEST(GroupText, TellsOfFramesMarksAndGaps) {
  const Camera quoted{"a\"b"};
  const Camera slow{"slow"};
  const Group group{.number = 7,
                    .frames = {{&quoted, {.run = (RunId{1} << 60) + 1, .seq = 5, .key = true}}},
                    .gaps = {{&slow, 3, 10, Gap::kToEndOfRun, GapReason::source_ended}},
                    .late = {&slow}};
  EXPECT_EQ(as_text(group, {}),
            "- 7 late: slow\n- 7 gap: slow#10 to the end of its run, source_ended\n- 7 within 0.00 ms: a\"b#5K\n");
  const auto line = nlohmann::json::parse(as_json_line(group, {}));
  EXPECT_EQ(line["frames"][0]["camera"], "a\"b");
  EXPECT_EQ(line["frames"][0]["run"], "1152921504606846977");
  EXPECT_TRUE(line["gaps"][0]["last_seq"].is_null());
  EXPECT_FALSE(is_heartbeat(group));
  EXPECT_TRUE(is_heartbeat({}));
}

}  // namespace
}  // namespace framealign
