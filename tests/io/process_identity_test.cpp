#include "platform/io/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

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

}  // namespace
}  // namespace framealign::io
