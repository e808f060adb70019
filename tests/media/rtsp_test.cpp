#include <gmock/gmock.h>

#include "io/harness.h"
#include "media/transport/rtsp_session.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

constexpr std::string_view kDescription =
    "v=0\r\nm=audio 0 RTP/AVP 97\r\na=control:rtsp://camera/sound\r\nm=application 0 RTP/AVP 107\r\n"
    "m=video 0 RTP/AVP 96\r\na=control:track1\r\n";

RtspMessage challenges(const std::vector<std::string>& offered) {
  RtspMessage refusal{.status = 401};
  for (const std::string& challenge : offered) refusal.headers.emplace("www-authenticate", challenge);
  return refusal;
}

// The answers were worked out with Python's hashlib.
TEST(RtspLogin, TriesTheStrongestDigestFirstAndNeverBasicBesideIt) {
  const RtspMessage refusal = challenges({R"(Basic realm="a, b", Digest realm="a, b", nonce="n1")",
                                          R"(Digest realm="a, b", qop="auth,auth-int", nonce="n2", algorithm=SHA-256)",
                                          R"(Digest realm="a, b", nonce="n3", algorithm=unknown)"});
  RtspLogin login("admin:p%40ss:%", 7);
  EXPECT_EQ(login.authorization("PLAY", "rtsp://camera/"), "");
  ASSERT_TRUE(login.try_again(refusal));
  EXPECT_THAT(
      login.authorization("PLAY", "rtsp://camera/"),
      AllOf(HasSubstr("f8b954a7f13966cf9241b41b65bca8f2e073676029e15feb22b6c963b35c54e4"), HasSubstr("nc=00000001")));
  EXPECT_THAT(login.authorization("PLAY", "rtsp://camera/"), HasSubstr("nc=00000002"));
  ASSERT_TRUE(login.try_again(refusal));
  EXPECT_THAT(login.authorization("PLAY", "rtsp://camera/"),
              AllOf(HasSubstr("ffcd1b95fc4c4e3bdfe6fb28d6c981ad"), Not(HasSubstr("qop"))));
  EXPECT_FALSE(login.try_again(refusal));
}

TEST(RtspLogin, TakesANewNonceAtAnyTime) {
  RtspLogin login("a:b", 7);
  for (const std::string nonce : {"one", "two", "three", "four", "five", "six"}) {
    ASSERT_TRUE(login.try_again(challenges({"Digest realm=r, nonce=" + nonce})));
    EXPECT_THAT(login.authorization("PLAY", "rtsp://camera/"), HasSubstr(nonce));
    login.note_accepted();
  }
}

class RtspSessionTest : public ::testing::Test {
 protected:
  // A byte at a time.
  Result<> send(std::string_view text) {
    for (size_t at = 0; at < text.size(); ++at) {
      if (auto added = session_.add(bytes_of(text.substr(at, 1)), now_); !added) return added;
    }
    return {};
  }

  void answer(const std::string& request, const std::string& headers = "", std::string_view body = "") {
    EXPECT_THAT(session_.take_output(), StartsWith(request));
    must(send(fmt::format("RTSP/1.0 200 OK\r\n{}content-length: {}\r\n\r\n{}", headers, body.size(), body)));
  }

  void play() {
    answer("OPTIONS rtsp://camera:554/main ", "Public: PLAY, GET_PARAMETER\r\n");
    answer("DESCRIBE", "Content-Base: rtsp://camera/main?x=1\r\n", kDescription);
    answer("SETUP rtsp://camera/main?x=1/track1 ", "Session: abc;timeout=30\r\nTransport: TCP;interleaved=4-5\r\n");
    answer("SETUP rtsp://camera/sound ", "Session: abc\r\n");
    answer("PLAY rtsp://camera/main?x=1 ");
    ASSERT_EQ(session_.state(), RtspSession::State::playing);
  }

  MachineTime now_{1h};
  RtspSession session_{must(Endpoint::parse("rtsp://a:b@camera/main", {})), 7};
};

TEST_F(RtspSessionTest, TracksAreFoundByTheLocationIfThereIsNoBase) {
  answer("OPTIONS");
  answer("DESCRIBE", "Content-Location: rtsp://camera/elsewhere\r\n", kDescription);
  answer("SETUP rtsp://camera/elsewhere/track1 ");
}

TEST_F(RtspSessionTest, PacketsComeByTheChannelsThatTheCameraChose) {
  play();
  must(send(std::string_view("$\4\0\2hi\r\n$\3\0\1x$\11\0\0", 17)));
  const std::deque<RtspSession::Datagram>& got = session_.datagrams();
  ASSERT_EQ(got.size(), 2);
  EXPECT_EQ(std::tuple(got[0].track, framealign::text_of(got[0].bytes), got[0].is_report), std::tuple(0, "hi", false));
  EXPECT_EQ(std::tuple(got[1].track, framealign::text_of(got[1].bytes), got[1].is_report), std::tuple(1, "x", true));
}

TEST_F(RtspSessionTest, ASilentSessionIsKeptAliveForAsLongAsTheCameraKnowsIt) {
  play();
  for (int round = 0; round < 100; ++round) {
    session_.tend(now_ += 9s);
    EXPECT_EQ(session_.take_output(), "");
    session_.tend(now_ += 1s);
    answer("GET_PARAMETER");
  }
  session_.tend(now_ += 10s);
  EXPECT_THAT(session_.take_output(), HasSubstr("Session: abc\r\n"));
  must(send("RTSP/1.0 501 Not Implemented\r\n\r\n"));
  session_.tend(now_);
  EXPECT_THAT(session_.take_output(), StartsWith("OPTIONS"));
  EXPECT_THAT(send("RTSP/1.0 454 Session Not Found\r\n\r\n").error(), HasSubstr("454"));
}

TEST_F(RtspSessionTest, AWrongPasswordIsTriedOnce) {
  constexpr std::string_view kRefusal = "RTSP/1.0 401 No\r\nWWW-Authenticate: Basic realm=x\r\n\r\n";
  must(send(kRefusal));
  EXPECT_THAT(session_.take_output(), HasSubstr("Authorization: Basic YTpi\r\n"));
  EXPECT_THAT(send(kRefusal).error(), HasSubstr("401 Unauthorized"));
}

TEST_F(RtspSessionTest, AWebServerIsNoCamera) {
  EXPECT_THAT(send("HTTP/1.1 400 Bad\r\n").error(), HasSubstr("not RTSP"));
}

}  // namespace
}  // namespace framealign::media
