#include <poll.h>

#include <algorithm>
#include <array>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/rtp_stream.h"
#include "media/transport/rtsp_call.h"
#include "media/transport/tcp_round_trip.h"

namespace framealign::media {
namespace {

constexpr Duration kCallAgainAfter = 1s;
constexpr Duration kSilentAfter = 5s;
constexpr Duration kLongestPatience = 20s;
constexpr Duration kDeadAfter = 60s;
constexpr Duration kConnectingPoll = 5ms;

bool has_packets(RtspCall& call) {
  return !std::ranges::all_of(call.session().datagrams(), &RtspSession::Datagram::is_report);
}

// A camera that we call. Silence may be a still picture or a session that hangs, so a second call is made beside the
// first. It takes over only if it brings packets that the first does not.
class RtspInput final : public Input {
 public:
  RtspInput(const InputOptions& options, PieceSink& sink, Host& host)
      : from_(options.from),
        reads_reports_(options.expect_reports && options.trust_any_host),
        sink_(sink),
        host_(host),
        transport_stream_(options.program, sink, host) {}

  Result<> run(const KeepWaiting& keep_waiting) override {
    transport_stream_.run([&] {
      await_bytes();
      if (playing_) read();
      if (!playing_ || host_.now() - packet_at_ > kSilentAfter) {
        dial();
      } else {
        dialling_.reset();
        was_turned_away_ = false;
      }
      const bool going_on = keep_waiting();
      for (RtpStream& stream : streams_) stream.tend(going_on ? host_.now() : MachineTime::max());
      return going_on;
    });
    return {};
  }

 private:
  void await_bytes() const {
    std::array<pollfd, 2> watched{{{.fd = playing_ ? playing_->handle() : -1, .events = POLLIN},
                                   {.fd = dialling_ ? dialling_->handle() : -1, .events = POLLIN}}};
    const bool is_connecting = dialling_ && dialling_->handle() < 0;
    ::poll(watched.data(), watched.size(),
           static_cast<int>((is_connecting ? kConnectingPoll : kInputPollInterval) / 1ms));
  }

  void read() {
    const Result<> advanced = playing_->advance();
    for (const RtspSession::Datagram& datagram : std::exchange(playing_->session().datagrams(), {})) {
      if (datagram.is_report && RtpHeader::parse(datagram.bytes)) continue;
      streams_[datagram.track].add(datagram.bytes, datagram.arrival);
      if (!datagram.is_report) packet_at_ = datagram.arrival;
    }
    // Some cameras never answer while they play. Hanging up on those helps only if they take one session at a time.
    const bool should_answer = playing_->session().has_answered_keep_alive() || was_turned_away_;
    if (!advanced || (should_answer && host_.now() - playing_->heard_at() > kDeadAfter)) stop_playing();
  }

  void stop_playing() {
    for (RtpStream& stream : streams_) stream.tend(MachineTime::max());
    last_counter_ = streams_.front().counter();
    streams_.clear();
    playing_.reset();
    transport_stream_.note_loss();
    sink_.end_of_stream();
    next_call_ = host_.now() + kCallAgainAfter;
  }

  void dial() {
    const MachineTime now = host_.now();
    if (!dialling_ && now < next_call_) return;
    if (!dialling_) {
      dialling_ = std::make_unique<RtspCall>(from_, host_);
      dialled_at_ = now;
    }
    if (const Result<> advanced = dialling_->advance(); !advanced) {
      was_turned_away_ = true;
      return give_up_call(advanced.error());
    }
    if (has_packets(*dialling_)) {
      if (!playing_ || now > dialling_->session().datagrams().front().arrival + kCallAgainAfter) start_playing();
    } else if (dialling_->session().state() == RtspSession::State::playing) {
      was_turned_away_ = false;
      if (!playing_) return start_playing();
      dialling_->session().datagrams().clear();
      if (now > dialled_at_ + patience_ + kSilentAfter) give_up_call("it sends nothing");
    } else if (now > dialling_->heard_at() + patience_) {
      // A relay may be slow to start its source, but a short call finds a camera that has restarted sooner.
      patience_ = patience_ < kLongestPatience ? 2 * patience_ : kSilentAfter;
      give_up_call("it does not answer");
    }
  }

  void give_up_call(const std::string& cause) {
    if (!playing_) sink_.refuse(0, fmt::format("cannot play {}: {}", from_.url(), cause));
    dialling_.reset();
    next_call_ = host_.now() + kCallAgainAfter;
  }

  void start_playing() {
    if (playing_) stop_playing();
    playing_ = std::move(dialling_);
    packet_at_ = host_.now();
    note_round_trip_of(playing_->handle(), sink_);  // its handshakes met no queue of its own pictures
    const std::vector<RtspSession::Track>& tracks = playing_->session().tracks();
    const bool with_pictures = tracks.front().medium.is_picture;
    for (const auto& [medium, channel] : tracks) {
      if (!channel) sink_.remark("the camera refused a track of its sound, so that is left out");
      streams_.emplace_back(RtpStream::Options{.track = streams_.size() + (with_pictures ? 0 : 1),
                                               .description = medium.description,
                                               .expect_reports = reads_reports_,
                                               .leader = streams_.empty() ? nullptr : &streams_.front(),
                                               .with_pictures = with_pictures && !medium.is_picture,
                                               .fault = reads_reports_ ? "" : kNoCaptureTimes,
                                               .counter = streams_.empty() ? last_counter_ : std::nullopt},
                            sink_, transport_stream_);
    }
  }

  Endpoint from_;
  bool reads_reports_;
  PieceSink& sink_;
  Host& host_;
  TsReader transport_stream_;
  std::unique_ptr<RtspCall> playing_;
  std::deque<RtpStream> streams_;  // one for each of its tracks
  std::optional<TickCounter> last_counter_;
  MachineTime packet_at_{};
  std::unique_ptr<RtspCall> dialling_;
  MachineTime dialled_at_{};
  MachineTime next_call_{};
  Duration patience_ = kSilentAfter;  // for each answer
  bool was_turned_away_ = false;      // the last call that was made
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtsp(const InputOptions& options, PieceSink& sink, Host& host) {
  return std::make_unique<RtspInput>(options, sink, host);
}

}  // namespace framealign::media
