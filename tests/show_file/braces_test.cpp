#include "apps/show/braces.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "apps/show/blocks.h"
#include "apps/show/planner.h"
#include "io/harness.h"

namespace framealign::show {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::vector<std::string> names_of(std::string_view pattern) {
  std::vector<std::string> names;
  const std::vector<Spelling> spellings = spell_out(pattern).value();
  std::ranges::transform(spellings, std::back_inserter(names), &Spelling::name);
  return names;
}

TEST(Braces, SpellOutAsTheShellDoes) {
  EXPECT_THAT(names_of("wide"), ElementsAre("wide"));
  EXPECT_THAT(names_of("p{09..10}-{a,b}"), ElementsAre("p09-a", "p09-b", "p10-a", "p10-b"));
  EXPECT_THAT(names_of("{9..10}"), ElementsAre("9", "10"));
  EXPECT_THAT(names_of("{0..1}"), ElementsAre("0", "1"));
  EXPECT_THAT(names_of("cam{,-spare}"), ElementsAre("cam", "cam-spare"));
}

TEST(Braces, ThatCouldMeanSomethingElseAreRefused) {
  for (const char* pattern : {"a{1..", "a}", "{a,{b,c}}", "{}", "{1-4}", "{4..1}", "{a..c}", "{-1..1}", "{1..9..2}",
                              "{a, b}", "{1..3,7}", "{0..4294967295}", "{1..999}{1..999}"}) {
    EXPECT_FALSE(spell_out(pattern)) << pattern;
  }
}

const Fillings kFillings{{"p07-face", {"07", "face"}}, "pc-07", 5002};

TEST(Braces, AreFilledInWithANamesParts) {
  EXPECT_EQ(fill_in("rtsp://10.0.1.{1+100}:{port}/{2}/{1}/{name}/{machine}", kFillings).value(),
            "rtsp://10.0.1.107:5002/face/07/p07-face/pc-07");
  for (const char* text : {"{nmae}", "{3}", "{0}", "{2+1}", "{name"}) EXPECT_FALSE(fill_in(text, kFillings)) << text;
  EXPECT_THAT(fill_in("{port}", {}).error(), HasSubstr("first_port"));
}

TEST(Braces, InACommandLeaveTheShellsOwnAndLetNoNameRun) {
  EXPECT_EQ(fill_in_command("f() { x ${1} %{name} {a,b} {2}; }", kFillings).value(),
            "f() { x ${1} %{name} {a,b} face; }");
  for (const char* name : {"a;b", "$(b)", "a b", "a'"}) EXPECT_FALSE(fill_in_command("x {name}", {{name}})) << name;
}

TEST(Secrets, AreLeftOutOfEveryUrl) {
  EXPECT_EQ(without_secrets("cannot open rtsp://admin:p/a@ss@cam:554/main: refused"),
            "cannot open rtsp://cam:554 refused");
  EXPECT_EQ(without_secrets("srt://h:9?passphrase=word rtmp://h/live/key"), "srt://h:9 rtmp://h");
  EXPECT_EQ(without_secrets("srt://h:9?passphrase=wo@rd rtsp://a:wo?rd@h"), "srt:// rtsp://");
}

TEST(Roll, ChangesOnlyForTheMachineWhosePartHasChangedAndNeverWithAPassword) {
  Plan plan{
      .tasks = {{.name = "a", .machine = "one", .words = {"--from=rtsp://u:old@h"}}, {.name = "b", .machine = "two"}}};
  const ShowRoll before = plan.roll();
  plan.tasks[0].words = {"--from=rtsp://u:new@h"};
  plan.tasks[1].words = {"--offset-ms=4"};
  EXPECT_EQ(plan.roll().parts.at(0).digest, before.parts.at(0).digest);
  EXPECT_NE(plan.roll().parts.at(1).digest, before.parts.at(1).digest);
}

TEST(Plan, OneThatEndsWithItsTasksOpens) {
  // As 19e255a8 stored it: a time, and one task of a machine "m" whose other fields are empty.
  std::string stored(8, '\0');
  stored += std::string("\1\0\0\0\1\0\0\0c\1\0\0\0m", 14) + std::string(22, '\0');
  const std::optional<Plan> plan = wire::decode<Plan>(bytes_of(stored));
  ASSERT_TRUE(plan);
  EXPECT_EQ(plan.value_or(Plan{}).tasks.at(0).machine, "m");
}

TEST(Roll, KeepsTheMachinesOfAShowThatHasEnded) {
  std::vector<Member> members(2);
  for (Member& member : members) member.runner = Runner::agent;
  members[0].off = true;
  EXPECT_FALSE(has_ended(members));
  members[1].off = true;
  EXPECT_TRUE(has_ended(members));
  const ShowRoll roll = Plan{.finishing_machines = {"one", "one"}}.roll();
  ASSERT_EQ(roll.parts.size(), 1);
  EXPECT_EQ(roll.parts[0].machine, "one");
}

TEST(Roll, KeepsAMachineWhoseCamerasAloneAreOff) {
  const testing::TempFolder folder;
  std::ofstream(folder / "show.toml") << R"(
    camera = [{name = "wide", machine = "booth", run = "library"}, {name = "close", machine = "stage", off = true}])";
  const ShowRoll roll = make_plan(folder / "show.toml").value().roll();
  ASSERT_EQ(roll.parts.size(), 2);
  EXPECT_EQ(roll.parts[1], (ShowPart{"stage", Runner::agent}));
}

TEST(Roll, HasTheCamerasThatEachMachinesKeyMustCover) {
  const testing::TempFolder folder;
  std::ofstream(folder / "show.toml") << R"(
    camera = [{name = "cam-{1..2}", machine = "booth", run = "library"}, {name = "wide", machine = "booth", run = "library"}]
    output = [{name = "switcher", machine = "truck", run = "library", cameras = ["wide"]}])";
  Plan plan = make_plan(folder / "show.toml").value();
  plan.tasks.push_back({"iso", "truck", Runner::gateway, "record", {"--", "cam-*"}});
  const ShowRoll roll = plan.roll();
  EXPECT_EQ(roll.parts.at(0).cameras, (std::vector<std::string>{"cam-1", "cam-2", "wide"}));
  EXPECT_EQ(roll.parts.at(1).cameras, (std::vector<std::string>{"cam-1", "cam-2"}));
}

TEST(Roll, ChangesWithAUrlsPathOrQueryAndSaysLittleOfThem) {
  const auto digest_of = [](const std::string& from, const std::string& encoder = "") {
    return Plan{.tasks = {{.name = "a", .words = {"--from=" + from}, .encoder = encoder}}}.roll().parts.at(0).digest;
  };
  EXPECT_NE(digest_of("rtsp://u:p@h/channel-1"), digest_of("rtsp://u:p@h/channel-2"));
  EXPECT_NE(digest_of("rtsp://h/live?channel=12"), digest_of("rtsp://h/live?channel=21"));
  EXPECT_NE(digest_of("p", "ffmpeg -i http://h/1.ts -"), digest_of("p", "ffmpeg -i http://h/2.ts -"));
  std::set<uint32_t> digests;
  for (int guess = 0; guess < 10'000; ++guess) digests.insert(digest_of(fmt::format("rtmp://h/live/{}", guess)));
  EXPECT_LE(digests.size(), 256);
}

TEST(Plan, FindsTheCamerasThatARecordingsPatternMatchesAndItsKeyDoesNotCover) {
  const Task recording{.name = "cam-iso", .runner = Runner::gateway, .words = {"--to=iso", "--", "cam-*", "cam-3"}};
  const Plan plan{.tasks = {{.name = "cam-1"}, {.name = "cam-2"}, {.name = "cam-3"}, {.name = "other"}, recording}};
  EXPECT_EQ(uncovered_cameras(plan, recording, {.role = Role::output, .cameras = {"cam-1"}}),
            std::vector<std::string>{"cam-2"});
  EXPECT_TRUE(uncovered_cameras(plan, recording, {.role = Role::output}).empty());
}

}  // namespace
}  // namespace framealign::show
