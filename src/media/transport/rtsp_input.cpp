#include <thread>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/session_reader.h"

namespace framealign::media {
namespace {

constexpr Duration kCallAgainAfter = 1s;

// A camera that we call.
class RtspInput final : public Input {
 public:
  RtspInput(Endpoint from, PieceSink& sink, Host& host) : from_(std::move(from)), sink_(sink), host_(host) {
    watch_session_log();
  }

  Result<> run(const KeepWaiting& keep_waiting) override {
    while (keep_waiting()) {
      Demuxer demuxer;
      const int code = open(demuxer, keep_waiting);
      if (!keep_waiting()) break;
      if (code >= 0) {
        read_session(demuxer, keep_waiting, sink_, host_, [] {});
      } else {
        sink_.refuse(0, check(code, "play " + from_.url()).error());
      }
      const MachineTime next_try = host_.now() + kCallAgainAfter;
      while (host_.now() < next_try && keep_waiting()) std::this_thread::sleep_for(kInputPollInterval);
    }
    return {};
  }

 private:
  // Even over TCP, a camera or a relay may leave packets out. Only the queue for reordering notices.
  int open(Demuxer& demuxer, const KeepWaiting& keep_waiting) const {
    const std::string patience = std::to_string(kSessionSilentAfter / 1us);
    const std::string login = from_.login.empty() ? "" : from_.login + '@';
    return demuxer.open_url(
        "rtsp", "rtsp://" + login + from_.address.text() + from_.path,
        {{"rtsp_transport", "tcp"}, {"reorder_queue_size", "8"}, {"timeout", patience}, {"protocol_whitelist", "tcp"}},
        keep_waiting);
  }

  Endpoint from_;
  PieceSink& sink_;
  Host& host_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtsp(const InputOptions& options, PieceSink& sink, Host& host) {
  return std::make_unique<RtspInput>(options.from, sink, host);
}

}  // namespace framealign::media
