#include "platform/io/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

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

bool has_twins(const std::string& flags, const std::string& address, const std::string& assigned = "0") {
  const testing::TempFolder root;
  const std::filesystem::path card = root / "sys/class/net/eth0";
  std::filesystem::create_directories(card / (address.empty() ? "" : "device"));
  std::filesystem::create_directories(root / "proc");
  std::ofstream(root / "proc/cpuinfo") << "processor\t: 0\n" << flags << '\n';
  std::ofstream(card / "address") << address << '\n';
  std::ofstream(card / "addr_assign_type") << assigned << '\n';
  return may_have_twins(root / "");
}

TEST(ProcessIdentity, OnlyBareMetalWithItsMakersAddressHasNoTwin) {
  const std::string metal = "flags\t\t: fpu sse2";
  const std::string burnt_in = "3c:ec:ef:00:00:01";
  EXPECT_FALSE(has_twins(metal, burnt_in));
  EXPECT_TRUE(has_twins(metal + " hypervisor avx", burnt_in));
  EXPECT_TRUE(has_twins("Features\t: fp asimd", burnt_in));
  EXPECT_TRUE(has_twins(metal, "52:54:00:00:00:01"));
  EXPECT_TRUE(has_twins(metal, burnt_in, "3"));
  EXPECT_TRUE(has_twins(metal, ""));
}

}  // namespace
}  // namespace framealign::io
