#include "apps/settings/settings.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "apps/settings/resolve.h"
#include "support/checkout.h"

namespace framealign {
namespace {

using testing::HasSubstr;

constexpr auto kThreeSeats = R"(
[[seats]]
name = "c"
address = "10.0.0.3:7400"
[[seats]]
name = "a"
address = "10.0.0.1:7400"
[[seats]]
name = "b"
address = "10.0.0.2:7400"
)";

std::filesystem::path scratch_file() { return testing::TempDir() + fmt::format("settings-{}.toml", getpid()); }

Result<Settings> read_text(const std::string& text) {
  std::ofstream(scratch_file(), std::ios::binary) << text;
  Result<Settings> settings = read_settings(scratch_file());
  std::filesystem::remove(scratch_file());
  return settings;
}

std::string complaint_about(const std::string& text) {
  const Result<Settings> settings = read_text(text);
  return settings ? "accepted" : settings.error();
}

std::filesystem::path reference_file() { return in_checkout("packaging/framealign.toml"); }

std::string reference_text() { return (std::ostringstream() << std::ifstream(reference_file()).rdbuf()).str(); }

TEST(Settings, TheCommentedFileHoldsTheDefaults) { EXPECT_TRUE(read_settings(reference_file()).value() == Settings{}); }

TEST(Settings, ClientsLookForASeatOnBothNetworks) {
  const Settings settings = read_text(std::string(kThreeSeats) + R"(second_address = "10.1.0.2:7400")").value();
  EXPECT_THAT(node_addresses(settings), testing::Contains(Address{"10.1.0.2", 7400}));
}

TEST(Settings, ASecondAddressThatCannotWorkIsNamed) {
  const auto complaint = [](std::string_view rest) {
    return complaint_about(fmt::format("{}second_address = {}", kThreeSeats, rest));
  };
  EXPECT_THAT(complaint(R"("10.0.0.2:7401")"), testing::ContainsRegex("second_address.*on one network"));
  EXPECT_THAT(complaint(R"("10.0.0.1:7400")"), HasSubstr("on the first network for one of a and b"));
  EXPECT_THAT(complaint(R"("10.1.0.2")"), HasSubstr("is not HOST:PORT"));
  EXPECT_THAT(complaint("'10.1.0.2:7400'\n[clock]\nprobe_from = '10.0.0.9'"),
              HasSubstr("tie the clock to one network"));
}

TEST(Settings, TheCommentedFileShowsEveryKey) {
  const std::string reference = reference_text();
  for (const std::string table : {"keys", "node", "agent", "clock"}) {
    const std::string complaint = complaint_about(fmt::format("[{}]\nunheard_of = 1", table));
    const size_t start = reference.find(fmt::format("\n[{}]", table));
    const std::string section = reference.substr(start, reference.find("\n[", start + 1) - start);
    std::istringstream keys(complaint.substr(complaint.find(" are ") + 4) + ",");
    for (std::string key; keys >> key;) EXPECT_THAT(section, HasSubstr(key.substr(0, key.size() - 1) + " = "));
  }
}

TEST(Settings, AFileSavedOnWindowsMeansTheSame) {
  std::string saved = "\xEF\xBB\xBF";
  for (const char letter : std::string(kThreeSeats)) saved += letter == '\n' ? "\r\n" : std::string(1, letter);
  EXPECT_TRUE(read_text(saved).value() == read_text(kThreeSeats).value());
}

TEST(Settings, MistakesNameTheirLine) {
  EXPECT_THAT(complaint_about("[node]\n\nring_bg = 8"), HasSubstr(":3: node.ring_bg: unknown key"));
  EXPECT_THAT(complaint_about("[node]\nring_gb = \"8\""), HasSubstr(":2: node.ring_gb: must be a number"));
  EXPECT_THAT(complaint_about("[node]\nlisten = \"10.0.0.1\""), HasSubstr(":2: node.listen: \"10.0.0.1\" is not"));
  EXPECT_THAT(complaint_about("[node]\nstatus = \"on\""), HasSubstr(":2: node.status:"));
  EXPECT_THAT(complaint_about("[keys]\nnode = \"~/node.key\""), HasSubstr(":2: keys.node:"));
  EXPECT_THAT(complaint_about("log_level = \"loud\""), HasSubstr(":1: log_level:"));
}

TEST(Settings, ProbesAreMarkedAsExpeditedByDefault) {
  EXPECT_EQ(agent_options({}).clock.probes.dscp, 46);
  EXPECT_EQ(ClockOptions{}.probes.dscp, 46);
}

TEST(Settings, TheKeyThatTrustedQuietPathsIsRefusedWithItsReason) {
  EXPECT_THAT(complaint_about("[clock]\ntrust_quiet_paths = true"),
              HasSubstr(":2: clock.trust_quiet_paths: is gone, since trusting a quiet path certified wrong times"));
}

TEST(Settings, SeatsAreDistinctAndOddInNumber) {
  const std::string first = "[[seats]]\nname = \"a\"\naddress = \"h:1\"\n[[seats]]\n";
  EXPECT_THAT(complaint_about(first + "name = \"a\"\naddress = \"h:2\""), HasSubstr(":5: seats.name: another seat"));
  EXPECT_THAT(complaint_about(first + "name = \"b\"\naddress = \"h:1\""), HasSubstr(":6: seats.address: another"));
  EXPECT_THAT(complaint_about(first + "name = \"b\"\naddress = \"h:2\""), HasSubstr("1, 3 or 5 seats, not 2"));
}

TEST(Settings, RelativePathsStartAtTheFile) {
  const Settings settings = read_text("[keys]\nnode = \"node.key\"\nagent = \"/keys/agent.key\"").value();
  EXPECT_EQ(settings.keys.node, scratch_file().parent_path() / "node.key");
  EXPECT_EQ(settings.keys.agent, "/keys/agent.key");
}

TEST(AgentSetup, ProbesTakeTheirClassAndSourceFromTheSettings) {
  const DatagramOptions probes = agent_options({.clock = {.probe_dscp = 46, .probe_from = "10.1.0.7"}}).clock.probes;
  EXPECT_EQ(probes.dscp, 46);
  EXPECT_EQ(probes.bind, (Address{"10.1.0.7", 0}));
}

TEST(AgentSetup, TheClockGetsTheDeclaredRoundTrip) {
  const Settings settings = read_text("[clock]\ndeclared_asymmetry_ms = 2\ndeclared_round_trip_ms = 60.5").value();
  EXPECT_EQ(agent_options(settings).clock.declared_round_trip, 60'500us);
}

TEST(NodeSetup, ASeatGivesTheAddresses) {
  Settings settings = read_text(kThreeSeats).value();
  settings.node.name = "b";
  const NodeSetup plan = plan_node(settings).value();
  EXPECT_EQ(plan.options.listen.text(), "10.0.0.2:7400");
  EXPECT_EQ(plan.status.value().text(), "10.0.0.2:8400");
  EXPECT_EQ(plan.options.seats.front().name, "a");
}

TEST(NodeSetup, ANodeWithNoSeatNeedsAnAddressThatOthersCanReach) {
  Settings settings = read_text(kThreeSeats).value();
  settings.node.name = "d";
  EXPECT_THAT(plan_node(settings).error(), HasSubstr("one of a, b, c with --name"));
  settings.node.listen = Address{"0.0.0.0", 7400};
  EXPECT_THAT(plan_node(settings).error(), HasSubstr("--advertise"));
  settings.node.advertise = Address{"10.0.0.4", 7400};
  EXPECT_EQ(plan_node(settings).value().options.advertise.text(), "10.0.0.4:7400");
}

TEST(NodeSetup, ANameCannotLeaveTheDataFolder) {
  Settings settings;
  settings.node = {.name = "../etc", .listen = Address{"127.0.0.1", 7401}, .data = "/data"};
  EXPECT_EQ(plan_node(settings).value().folder, "/data/%2E.%2Fetc");
}

TEST(NodeSetup, TheSmallestRingThatSettingsAllowIsLargeEnough) {
  Settings settings;
  settings.node.ring_gb = kMinRingGb;
  EXPECT_GE(plan_node(settings).value().ring.at_first, kMinRingBytes);
}

TEST(NodeSetup, OnlyARingWithNoSizeGrowsAndSeatsOnOneMachineShareItsRoom) {
  Settings settings{.seats = {{"a", {"10.0.0.1", 1}}, {"b", {"10.0.0.1", 2}}, {"c", {"10.0.0.2", 1}}}};
  settings.node.name = "a";
  EXPECT_EQ(plan_node(settings).value().ring.at_most, UINT64_MAX);
  EXPECT_EQ(plan_node(settings).value().ring.sharers, 2);
  settings.node.ring_gb = 8;
  EXPECT_EQ(plan_node(settings).value().ring.at_most, 0);
}

TEST(AgentSetup, ABacklogWithNoSizeIsBoundedByMemory) {
  const auto memory = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_LE(agent_options({}).backlog.most, memory / 2);
  const BacklogLimit given = agent_options({.agent = {.backlog_mb = 4096}}).backlog;
  EXPECT_FALSE(given.exceeded_by(size_t{4096} << 20, 1h));
  EXPECT_TRUE(given.exceeded_by(size_t{4097} << 20, 1s));
}

}  // namespace
}  // namespace framealign
