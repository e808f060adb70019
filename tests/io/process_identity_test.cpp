#include "platform/io/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>

#include "base/files/descriptor.h"
#include "io/harness.h"

namespace framealign::io {
namespace {

TEST(ProcessIdentity, OnlyAProcessThatIsGoneFromThisNamespaceHasEnded) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  uint64_t id = process_id();
  if (child == 0) {
    if (write(ends[1], &id, sizeof id) > 0) raise(SIGSTOP);
    _exit(0);
  }
  EXPECT_EQ(read(ends[0], &id, sizeof id), sizeof id);
  EXPECT_NE(id, process_id());
  EXPECT_FALSE(has_ended(id));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(has_ended(id));
  EXPECT_FALSE(has_ended(id ^ (uint64_t{1} << 40))) << "that is of another namespace";
  EXPECT_FALSE(has_ended(0));
  for (const int end : ends) close(end);
}

TEST(ProcessIdentity, ABootIsKnownByWhatTheKernelCallsIt) {
  std::string name;
  ASSERT_TRUE(std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), name));
  EXPECT_EQ(RealHost::create({}).value()->boot_id(), hash_of(bytes_of(name + '\n')));
}

TEST(ProcessIdentity, ACardsAddressCanBeRead) {
  EXPECT_EQ(read_file("/sys/class/net/lo/address"), "00:00:00:00:00:00\n");
}

using Files = std::map<std::string, std::string>;

// Its id, and whether it may have twins.
std::pair<uint64_t, bool> identity_of(const std::string& flags, const std::string& address, Files files) {
  const testing::TempFolder root;
  const std::string card = "sys/class/net/eth0/";
  files.insert({{"proc/cpuinfo", "processor\t: 0\n" + flags}, {card + "address", address}});
  files.emplace(card + "addr_assign_type", "0");
  if (!address.empty()) files.emplace(card + "device/vendor", "");
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }
  return {machine_id(root / ""), may_have_twins(root / "")};
}

bool has_twins(const std::string& flags, const std::string& address, Files files = {}) {
  return identity_of(flags, address, std::move(files)).second;
}

TEST(ProcessIdentity, OnlyBareMetalWithItsMakersAddressHasNoTwin) {
  const std::string metal = "flags\t\t: fpu sse2";
  const std::string burnt_in = "3c:ec:ef:00:00:01";
  EXPECT_FALSE(has_twins(metal, burnt_in));
  EXPECT_TRUE(has_twins(metal + " hypervisor avx", burnt_in));
  EXPECT_TRUE(has_twins("Features\t: fp asimd", burnt_in));
  EXPECT_TRUE(has_twins(metal, "52:54:00:00:00:01"));
  EXPECT_TRUE(has_twins(metal, burnt_in, {{"sys/class/net/eth0/addr_assign_type", "3"}}));
  EXPECT_TRUE(has_twins(metal, ""));
}

TEST(ProcessIdentity, ABoardThatIsNotX86IsBareMetalIfItsFirmwareGivesASerialNumber) {
  const std::string arm = "Features\t: fp asimd";
  Files tree{{"sys/firmware/devicetree/base/serial-number", "10000000a1b2c3d4"}};
  EXPECT_FALSE(has_twins(arm, "dc:a6:32:00:00:01", tree));
  EXPECT_TRUE(has_twins(arm, "52:54:00:00:00:01", tree));
  tree["sys/firmware/devicetree/base/hypervisor/compatible"] = "xen,xen";
  EXPECT_TRUE(has_twins(arm, "dc:a6:32:00:00:01", tree));
}

TEST(ProcessIdentity, ACloudInstanceHasNoTwinSinceItsClonesHaveOtherIds) {
  const auto instance = [](const std::string& vendor, const std::string& tag) {
    return identity_of("flags\t\t: fpu hypervisor", "02:00:00:00:00:01",
                       {{"sys/class/dmi/id/sys_vendor", vendor}, {"sys/class/dmi/id/board_asset_tag", tag}});
  };
  EXPECT_FALSE(instance("Amazon EC2", "i-01").second);
  EXPECT_EQ(instance("Amazon EC2", "i-01"), instance("Amazon EC2", "i-01"));
  EXPECT_NE(instance("Amazon EC2", "i-01").first, instance("Amazon EC2", "i-02").first);
  EXPECT_TRUE(instance("Amazon EC2", "Amazon EC2").second);
  EXPECT_TRUE(instance("QEMU", "i-01").second);
}

}  // namespace
}  // namespace framealign::io
