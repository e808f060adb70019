#include <deque>
#include <utility>

#include "agent/capture/tick_counter.h"
#include "base/files/descriptor.h"
#include "media/in/input.h"
#include "media/in/rtp.h"

namespace framealign::media {
namespace {

constexpr int kTimestampBits = 32;
constexpr int64_t kSecondsFrom1900To1970 = 2'208'988'800;
constexpr Duration kFirstReportWithin = 7s;  // GStreamer's can take 3 s, and then they come about every 5 s
constexpr size_t kMaxWaitingBytes = size_t{256} << 20;
constexpr std::string_view kNoReports =
    "no RTCP sender reports come on the next port up; send them there, or declare the encoder's delay";

// GStreamer can put its pipeline's clock in the NTP fields. Anything else is a time of day, which wraps in 2036.
Stamp stamp_of(const SenderReport& report) {
  const Duration since_boot = std::chrono::seconds(report.ntp_seconds) + report.ntp_fraction;
  if (std::chrono::abs(since_boot - read_clock(SenderClock::monotonic)) < 24h) {
    return {.clock = SenderClock::monotonic, .reading = since_boot};
  }
  const int64_t now = read_clock(SenderClock::wall) / 1s;
  const auto ahead = static_cast<int32_t>(report.ntp_seconds - static_cast<uint32_t>(now + kSecondsFrom1900To1970));
  return {.reading = std::chrono::seconds(now + ahead) + report.ntp_fraction};
}

class RtpInput final : public Input {
 public:
  RtpInput(Descriptor media, Descriptor control, Codec codec, bool expect_reports, Host& host, KeepWaiting keep_waiting)
      : media_(std::move(media)),
        control_(std::move(control)),
        codec_(codec),
        expect_reports_(expect_reports),
        host_(host),
        keep_waiting_(std::move(keep_waiting)),
        assembler_(codec) {}

  Result<std::optional<Packet>> next() override {
    while (frames_.empty() || awaits_report()) {
      if (media_.readable_within(kInputPollInterval)) {
        if (!receive(media_) && ++datagrams_ % kDatagramsBetweenPolls != 0) continue;
      }
      if (control_.readable_within(0ms)) receive(control_);
      if (!keep_waiting_()) return std::nullopt;
    }
    auto [frame, arrival] = std::move(frames_.front());
    frames_.pop_front();
    waiting_bytes_ -= frame.bytes.size();
    return Packet{.codec = codec_,
                  .payload = Bytes::adopt(std::move(frame.bytes)),
                  .pts = counter_.unwrap(frame.ticks),
                  .stamp = stamp_for(frame),
                  .arrival = arrival,
                  .after_loss = frame.after_loss};
  }

 private:
  static constexpr unsigned kDatagramsBetweenPolls = 1024;

  // Whether it completed a frame.
  bool receive(const Descriptor& socket) {
    const ByteView datagram(buffer_.data(), socket.read(buffer_).value_or(0));
    if (const auto report = SenderReport::parse(datagram)) report_ = report;
    if (&socket != &media_) return false;
    std::vector<RtpFrame> done = assembler_.add(datagram);
    for (RtpFrame& frame : done) {
      const MachineTime now = host_.now();
      if (std::exchange(source_, frame.source) != frame.source) source_since_ = now;
      waiting_bytes_ += frame.bytes.size();
      frames_.emplace_back(std::move(frame), now);
    }
    return !done.empty();
  }

  bool reported(uint32_t source) const { return report_ && report_->source == source; }

  bool awaits_report() const {
    const uint32_t source = frames_.front().first.source;
    return expect_reports_ && source == source_ && !reported(source) && waiting_bytes_ < kMaxWaitingBytes &&
           host_.now() - source_since_ < kFirstReportWithin;
  }

  Stamp stamp_for(const RtpFrame& frame) const {
    if (!reported(frame.source)) return {.fault = kNoReports};
    Stamp stamp = stamp_of(*report_);
    stamp.reading += counter_.between(report_->ticks, frame.ticks);
    return stamp;
  }

  Descriptor media_;
  Descriptor control_;
  Codec codec_;
  bool expect_reports_;
  Host& host_;
  KeepWaiting keep_waiting_;
  RtpAssembler assembler_;
  TickCounter counter_{kVideoTicksPerSecond, kTimestampBits};
  std::vector<std::byte> buffer_{kLargestDatagram};
  unsigned datagrams_ = 0;
  std::deque<std::pair<RtpFrame, MachineTime>> frames_;
  size_t waiting_bytes_ = 0;
  std::optional<uint32_t> source_;
  MachineTime source_since_{};
  std::optional<SenderReport> report_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtp(const Endpoint& from, Codec codec, bool expect_reports, Host& host,
                                        KeepWaiting keep_waiting) {
  if (from.address.port == UINT16_MAX) return failure("RTP needs the next port up for its sender reports");
  Result<Descriptor> media = listen_udp(from.address, host);
  if (!media) return tl::unexpected(media.error());
  const Address reports{from.address.host, static_cast<uint16_t>(from.address.port + 1)};
  return listen_udp(reports, host).map([&](Descriptor&& control) -> std::unique_ptr<Input> {
    return std::make_unique<RtpInput>(std::move(*media), std::move(control), codec, expect_reports, host,
                                      std::move(keep_waiting));
  });
}

}  // namespace framealign::media
