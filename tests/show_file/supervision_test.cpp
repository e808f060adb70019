#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "apps/cli/reload.h"
#include "base/files/descriptor.h"
#include "base/wire/codec.h"

namespace framealign::cli {
namespace {

// The test is the supervisor, and its end of the socket stays open throughout.
struct Supervision : testing::Test {
  Supervision() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
    ours = Descriptor(ends[0]);
    its = Descriptor(ends[1]);
    const std::vector<std::byte> words = wire::encode(std::vector<std::string>{"--camera=door"});
    EXPECT_GT(send(ours.get(), words.data(), words.size(), 0), 0);
  }

  static bool holds_in_a_child(const std::function<bool()>& claim) {
    const pid_t child = fork();
    if (child == 0) _exit(claim() ? 0 : 1);
    int status = -1;
    waitpid(child, &status, 0);
    return status == 0;
  }

  bool starts() const {
    dup2(its.get(), STDIN_FILENO);
    try {
      return !become_supervised().empty();
    } catch (const CLI::ValidationError&) {
      return false;
    }
  }

  Descriptor ours;
  Descriptor its;
};

TEST_F(Supervision, TheSupervisorsChildStarts) {
  EXPECT_TRUE(holds_in_a_child([this] { return starts(); }));
}

// A killed process hands its children on before its last thread has closed its sockets.
TEST_F(Supervision, ACommandThatHasAnotherParentByNowDoesNotStart) {
  EXPECT_TRUE(holds_in_a_child([this] { return holds_in_a_child([this] { return !starts(); }); }));
}

}  // namespace
}  // namespace framealign::cli
