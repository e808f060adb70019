#include "base/core/limits.h"
#include "base/wire/marks.h"
#include "io/harness.h"
#include "media/router/name_budget.h"
#include "media/router/route_desk.h"
#include "media/router/srt_port.h"
#include "platform/io/envelope.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

struct Caller final : Link::Handler {
  void on_message(Message& /*message*/) override {}
  void on_closed(const std::string& /*reason*/) override { is_closed = true; }

  bool is_closed = false;
};

TEST(RouteDesk, GathersNoMessageThatIsFarLargerThanARequest) {
  const auto host = must(RealHost::create());
  const Doorkeeper doorkeeper({}, {"*"});
  int requests = 0;
  const auto handle = [&](const Identity& /*caller*/, const Route& /*route*/, const RouteDesk::Answer& answer) {
    ++requests;
    answer(RouteAnswer{});
  };
  RouteDesk desk(*host, handle, {}, doorkeeper);
  const Address address = free_address();
  must(desk.listen(address));
  for (const size_t padding : {0, 1 << 20}) {
    Caller caller;
    const auto link = host->connect(address, caller);
    wire::send(*link, Hello{.purpose = Purpose::control, .name = "guest"});
    wire::send(*link, RouteRequest{}, Bytes::adopt(std::vector<std::byte>(padding)));
    ASSERT_TRUE(host->run_until([&] { return caller.is_closed; }, host->now() + kPatience));
    EXPECT_EQ(requests, 1);
  }
}

TEST(RouteDesk, TakesACueOfTheLongestPlaylistForAKeyWithManyPatterns) {
  const auto host = must(RealHost::create());
  const Doorkeeper doorkeeper({}, {"*"});
  size_t items = 0;
  const auto obey = [&](const Identity& /*caller*/, const ChannelRequest& request, const RouteDesk::Report& report) {
    items = request.order.excerpts.size();
    report(ChannelAnswer{});
  };
  RouteDesk desk(*host, {}, obey, doorkeeper);
  const Address address = free_address();
  must(desk.listen(address));
  const std::string name(kMaxNameBytes, 'n');
  const ChannelOrder cue{ChannelOrder::Verb::cue, std::vector(Playlist::kMostItems, Excerpt{name})};
  // A message is measured against the limit only if it comes in pieces, as it does over any network.
  const Descriptor caller = raw_connection(address);
  const auto send_in_pieces = [&]<class Request>(const Request& request) {
    const std::vector<std::byte> body = wire::encode(request);
    const std::array envelope{io::Envelope(static_cast<uint8_t>(Request::kType), body.size(), 0)};
    raw_send(caller, std::as_bytes(std::span(envelope)));
    host->run_until(host->now() + 50ms);
    raw_send(caller, body);
  };
  send_in_pieces(Hello{.purpose = Purpose::control, .name = "desk"});
  send_in_pieces(ChannelRequest{name, cue, name, Role::output, std::vector(64, name)});
  ASSERT_TRUE(host->run_until([&] { return items > 0; }, host->now() + kPatience));
  EXPECT_EQ(items, Playlist::kMostItems);
}

TEST(NameBudget, MadeUpNamesLeaveRoomForCamerasThatExist) {
  NameBudget names;
  const std::vector<std::string> saved{"booth.audio", "stage"};
  size_t admitted = 0;
  for (int number = 0; number < 2000; ++number) admitted += names.admits(fmt::format("red-{}", number), saved) ? 1 : 0;
  EXPECT_EQ(admitted, NameBudget::kOnTrust);
  for (const char* camera : {"red-0", "booth", "stage"}) EXPECT_TRUE(names.admits(camera, saved)) << camera;
}

int send_buffer_of(int socket) {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(socket, SOL_SOCKET, SO_SNDBUF, &bytes, &size);
  return bytes;
}

TEST(SrtPort, EachLaneHasRoomForAnInterfacesWholeQueue) {
  constexpr int kQueueBytes = 4 << 20;
  const Descriptor roomy = new_socket(SOCK_DGRAM);  // as far as this kernel allows
  setsockopt(roomy.get(), SOL_SOCKET, SO_SNDBUF, &kQueueBytes, sizeof kQueueBytes);
  const Endpoint at{.kind = Endpoint::Kind::srt, .address = free_address()};
  const auto port = must(SrtPort::open(at, [](std::string_view /*stream_id*/) { return std::nullopt; }));
  int lanes = 0;
  for (int socket = 0; socket < FD_SETSIZE; ++socket) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
    if (address.sin_family != AF_INET || ntohs(address.sin_port) != at.address.port) continue;
    ++lanes;
    EXPECT_GE(send_buffer_of(socket), send_buffer_of(roomy.get()));
  }
  EXPECT_GT(lanes, 1);
}

}  // namespace
}  // namespace framealign::media
