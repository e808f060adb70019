#include <atomic>
#include <future>
#include <thread>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/session_reader.h"

namespace framealign::media {
namespace {

constexpr Duration kCallAgainAfter = 1s;
// libavformat keeps a session alive only as packets come, and this is how long RTSP's servers then keep it.
constexpr Duration kLongestStill = 60s;
constexpr Duration kLongestCall = 20s;

// A camera that we call. Silence may be a still picture or a dead session, so a second call is made beside the first,
// on another thread. It takes over only if it brings packets that the first does not.
class RtspInput final : public Input {
 public:
  RtspInput(Endpoint from, PieceSink& sink, Host& host) : from_(std::move(from)), sink_(sink), host_(host) {
    watch_session_log();
  }

  ~RtspInput() override { stopping_ = true; }

  Result<> run(const KeepWaiting& keep_waiting) override {
    while (keep_waiting()) {
      if (const std::unique_ptr<Call> call = std::exchange(answered_, {})) {
        read(*call, keep_waiting);
      } else if (const int code = dial(kInputPollInterval); code < 0) {
        sink_.refuse(0, check(code, "play " + from_.url()).error());
      }
    }
    return {};
  }

 private:
  struct Call {
    KeepWaiting keep_waiting;
    Demuxer demuxer;
    int code = 0;
    bool has_packet = false;
  };

  // Even over TCP, a camera or a relay may leave packets out. Only the queue for reordering notices.
  std::unique_ptr<Call> call_camera(Duration patience) const {
    auto call = std::make_unique<Call>();
    const auto wait_anew = [&] {
      call->keep_waiting = [this, until = std::chrono::steady_clock::now() + patience] {
        return !stopping_ && std::chrono::steady_clock::now() < until;
      };
    };
    const std::string timeout = std::to_string(kLongestStill / 1us);
    const std::string login = from_.login.empty() ? "" : from_.login + '@';
    wait_anew();
    call->code = call->demuxer.open_url(
        "rtsp", "rtsp://" + login + from_.address.text() + from_.path,
        {{"rtsp_transport", "tcp"}, {"reorder_queue_size", "8"}, {"timeout", timeout}, {"protocol_whitelist", "tcp"}},
        call->keep_waiting);
    if (call->code < 0 && !call->keep_waiting()) call->code = AVERROR(ETIMEDOUT);
    wait_anew();
    call->has_packet = call->code >= 0 && call->demuxer.await_next();
    call->keep_waiting = [this] { return !stopping_; };
    return call;
  }

  // Gives libav's code for a call that has just ended.
  int dial(Duration wait) {
    if (!calling_.valid() && host_.now() < next_call_) {
      std::this_thread::sleep_for(wait);
      return 0;
    }
    if (!calling_.valid()) calling_ = std::async(std::launch::async, &RtspInput::call_camera, this, patience_);
    if (calling_.wait_for(wait) != std::future_status::ready) return 0;
    std::unique_ptr<Call> call = calling_.get();
    next_call_ = host_.now() + kCallAgainAfter;
    const int code = call->code;
    // A relay may be slow to start its source, but a short call finds a camera that has restarted sooner.
    if (code == AVERROR(ETIMEDOUT)) patience_ = patience_ < kLongestCall ? 2 * patience_ : kSessionSilentAfter;
    if (call->has_packet) answered_ = std::move(call);
    return code;
  }

  void read(Call& call, const KeepWaiting& keep_waiting) {
    MachineTime heard_at = host_.now();
    call.keep_waiting = [&] {
      const bool is_silent = host_.now() - heard_at > kSessionSilentAfter;
      if (!answered_ && (is_silent || calling_.valid())) dial(0s);
      if (!is_silent) answered_.reset();
      return keep_waiting() && (!answered_ || host_.now() < next_call_);
    };
    read_session(call.demuxer, call.keep_waiting, sink_, host_, [&] { heard_at = host_.now(); });
    call.keep_waiting = keep_waiting;
    next_call_ = host_.now() + kCallAgainAfter;
  }

  Endpoint from_;
  PieceSink& sink_;
  Host& host_;
  std::atomic<bool> stopping_ = false;
  MachineTime next_call_{};
  Duration patience_ = kSessionSilentAfter;  // for all of a call's answers
  std::unique_ptr<Call> answered_;
  std::future<std::unique_ptr<Call>> calling_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtsp(const InputOptions& options, PieceSink& sink, Host& host) {
  return std::make_unique<RtspInput>(options.from, sink, host);
}

}  // namespace framealign::media
