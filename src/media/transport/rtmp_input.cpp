#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <cstdarg>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "media/transport/flv_reader.h"
#include "media/transport/inputs.h"
#include "media/transport/tcp_round_trip.h"

namespace framealign::media {
namespace {

// A new caller replaces one that has been silent this long, and is turned away if the old one goes on.
constexpr Duration kReplacedAfter = 1s;
constexpr Duration kSessionSilentAfter = 5s;

// libavformat's RTMP listener takes any caller, and logs the path that it gave only where that differs from its own.
// So it listens at a path that is nobody's.
constexpr std::string_view kNobodysPath = "/\x01/\x01";

struct CallersPath {
  std::optional<std::string> application;
  std::optional<std::string> stream_key;
};

thread_local CallersPath heard_path;

void watch_log_for_paths() {
  static std::once_flag once;
  std::call_once(once, av_log_set_callback, [](void* source, int level, const char* format, va_list arguments) {
    if (std::string_view(format).starts_with("Unexpected stream %s")) {
      heard_path.stream_key = va_arg(arguments, const char*);
    } else if (std::string_view(format).starts_with("App field don't match up: %s")) {
      heard_path.application = va_arg(arguments, const char*);
    } else {
      av_log_default_callback(source, level, format, arguments);
    }
  });
}

// False at the stream's end.
bool read_more(AVIOContext& stream, size_t size, std::vector<std::byte>& onto) {
  onto.resize(onto.size() + size);
  const auto wanted = static_cast<int>(size);
  return avio_read(&stream, reinterpret_cast<unsigned char*>(onto.data() + onto.size() - size), wanted) == wanted;
}

bool read_tag(AVIOContext& stream, std::vector<std::byte>& tag) {
  tag.clear();
  return read_more(stream, FlvReader::kTagHeaderBytes, tag) &&
         read_more(stream, FlvReader::size_of_tag(tag) - tag.size(), tag);
}

// libavformat does not say which socket it has accepted.
std::optional<int> connection_at(const Address& ours, int other_than = -1) {
  constexpr int kMostDescriptors = 1024;
  for (int handle = 0; handle < kMostDescriptors; ++handle) {
    asio::ip::tcp::endpoint end;
    auto size = static_cast<socklen_t>(end.capacity());
    if (handle == other_than || ::getsockname(handle, end.data(), &size) != 0 || end.data()->sa_family == AF_UNIX)
      continue;
    if (end.port() == ours.port && ::getpeername(handle, end.data(), &size) == 0) return handle;
  }
  return std::nullopt;
}

// libavformat reads each RTMP chunk with four system calls, and announces chunks of 128 bytes, which ffmpeg then sends.
// This is Set Chunk Size, for 65,536. All that libavformat writes after its handshake fits one chunk of either size.
void announce_large_chunks(int connection) {
  constexpr std::array<uint8_t, 16> kMessage{2, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 0, 0, 1, 0, 0};
  ::send(connection, kMessage.data(), kMessage.size(), MSG_NOSIGNAL);
}

// Silence may be a still picture, so only the kernel can tell that the encoder's machine has gone.
void probe_while_silent(int connection) {
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(connection, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 2 * kSessionSilentAfter / 1ms);
}

// Encoders call us. libavformat stops listening once it has a caller, so the next call is awaited on another thread.
class RtmpInput final : public Input {
 public:
  RtmpInput(Endpoint from, PieceSink& sink, Host& host) : from_(std::move(from)), sink_(sink), host_(host) {
    watch_log_for_paths();
  }

  ~RtmpInput() override { stopping_ = true; }

  Result<> run(const KeepWaiting& keep_waiting) override {
    while (keep_waiting()) {
      answer(caller_ ? 0s : kInputPollInterval);
      if (!caller_) continue;
      if (caller_->cannot_listen()) return check(caller_->code, "listen at " + from_.url());
      read(*std::exchange(caller_, {}), keep_waiting);
      connection_ = -1;
    }
    return {};
  }

 private:
  struct Call {
    KeepWaiting keep_waiting;
    Owned<AVIOContext> stream;  // of FLV
    int code = 0;
    CallersPath path;

    bool cannot_listen() const {
      return code == AVERROR(EADDRINUSE) || code == AVERROR(EADDRNOTAVAIL) || code == AVERROR(EACCES);
    }
  };

  std::unique_ptr<Call> await_call() const {
    auto call = std::make_unique<Call>();
    call->keep_waiting = [this, alone_at = std::chrono::steady_clock::now(), came_second = false]() mutable {
      const auto now = std::chrono::steady_clock::now();
      if (!connection_at(from_.address, connection_)) {
        alone_at = now;
        came_second = connection_ >= 0;
      }
      // Nothing listens during a handshake, and an encoder whose stream has just ended will call again.
      return !stopping_ && now - alone_at < (came_second && connection_ < 0 ? kReplacedAfter : kSessionSilentAfter);
    };
    const AVIOInterruptCB interrupt = interrupt_from(call->keep_waiting);
    AVIOContext* stream = nullptr;
    call->code = avio_open2(&stream, (from_.url() + std::string(kNobodysPath)).c_str(), AVIO_FLAG_READ, &interrupt,
                            Dictionary({{"rtmp_listen", "1"}, {"protocol_whitelist", "rtmp,tcp"}}).get());
    call->stream.reset(stream);
    call->path = std::exchange(heard_path, {});
    if (call->code < 0) std::this_thread::sleep_for(kInputPollInterval);
    return call;
  }

  void answer(Duration wait) {
    if (caller_) return;
    if (!ringing_.valid()) ringing_ = std::async(std::launch::async, &RtmpInput::await_call, this);
    if (ringing_.wait_for(wait) != std::future_status::ready) return;
    std::unique_ptr<Call> call = ringing_.get();
    if ((call->code >= 0 || call->path.stream_key) && !admits(call->path)) {
      sink_.remark("an encoder with the wrong stream key was turned away");
    } else if (call->code >= 0 || call->cannot_listen()) {
      caller_ = std::move(call);
      called_at_ = host_.now();
    }
  }

  // The key is the path's last part. Where that is its only part, encoders send it as the application's name.
  bool admits(const CallersPath& caller) const {
    const size_t last_slash = from_.path.rfind('/');
    const std::string key = from_.path.substr(last_slash + 1);
    return key.empty() || caller.stream_key == key || (last_slash == 0 && caller.application == key);
  }

  void read(Call& call, const KeepWaiting& keep_waiting) {
    connection_ = connection_at(from_.address).value_or(-1);  // the only one, since nothing listened meanwhile
    announce_large_chunks(connection_);
    probe_while_silent(connection_);
    note_round_trip_of(connection_, sink_);
    MachineTime heard_at = host_.now();
    const auto has_rival = [this] { return caller_ && caller_->code >= 0; };
    call.keep_waiting = [&] {
      answer(0s);
      return keep_waiting() && !(has_rival() && host_.now() - heard_at > kReplacedAfter);
    };
    FlvReader reader(sink_);
    std::vector<std::byte> tag;
    const bool has_header = read_more(*call.stream, FlvReader::kFileHeaderBytes, tag);
    while (has_header && call.keep_waiting() && read_tag(*call.stream, tag)) {
      heard_at = host_.now();
      reader.add(tag, heard_at);
      if (!has_rival() || heard_at - called_at_ < kReplacedAfter) continue;
      sink_.remark("a second encoder called while the first was sending, and was turned away");
      caller_.reset();
    }
    sink_.end_of_stream();
    call.keep_waiting = [] { return false; };
  }

  Endpoint from_;
  PieceSink& sink_;
  Host& host_;
  std::atomic<bool> stopping_ = false;
  std::atomic<int> connection_ = -1;  // that is being read
  std::unique_ptr<Call> caller_;
  MachineTime called_at_{};
  std::future<std::unique_ptr<Call>> ringing_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtmp(const InputOptions& options, PieceSink& sink, Host& host) {
  return std::make_unique<RtmpInput>(options.from, sink, host);
}

}  // namespace framealign::media
