#include "show/encoder.h"

namespace framealign::rig {
namespace {

constexpr FrameRate kRate{Encoder::kFramesPerSecond, 1};
constexpr uint64_t kTicksPerFrame = 1800;
constexpr uint64_t kFramesPerAnchor = 25;

}  // namespace

Encoder::Encoder(Machine& machine, std::string camera, Options options)
    : host_(machine.computer.start_process()),
      camera_(std::move(camera)),
      options_(options),
      timer_(host_.make_timer([this] { hand_over(); })) {}

Duration Encoder::place_in_take(const Frame& frame) {
  const std::string text(text_of(frame.payload.view()));
  return kRate.period() * std::stoll(text.substr(text.rfind(' ')));
}

void Encoder::connect() {
  link_ = host_.connect({"agent.sock"}, *this);
  wire::send(*link_, Hello{.purpose = Purpose::encode, .name = camera_});
}

void Encoder::begin_take(Duration ago) {
  connect();
  start_ = host_.now() - ago;
  frames_ = 0;
  wire::send(*link_, OpenCamera{.name = camera_, .rate = kRate});
  timer_->set(start_ + options_.buffering);
}

void Encoder::begin_run() {
  start_ += kRate.period() * frames_;
  frames_ = 0;
  wire::send(*link_, OpenCamera{.name = camera_, .rate = kRate});
}

void Encoder::end_take() {
  timer_->cancel();
  wire::send(*link_, CloseCamera{});
}

void Encoder::end_still() {
  frames_ = static_cast<uint64_t>((host_.now() - start_) / kRate.period()) / options_.gop * options_.gop + options_.gop;
  timer_->set(start_ + kRate.period() * frames_ + options_.buffering);
}

void Encoder::fall_silent(bool may_hold) {
  const MachineTime last = start_ + kRate.period() * (frames_ - 1);
  if (may_hold) wire::send(*link_, expected_.emplace(ExpectFrames{camera_, last, last + options_.buffering}));
  wire::send(*link_, CloseCamera{});
}

void Encoder::say_it_is_still() { wire::send(*link_, ExpectFrames{.camera = camera_, .is_still = true}); }

void Encoder::wait_at_a_new_agent() {
  connect();
  if (expected_) wire::send(*link_, *expected_);
  has_a_new_agent_ = true;
}

void Encoder::go_on_after_silence(uint64_t held) {
  OpenCamera camera{.name = camera_, .rate = kRate, .continues = true};
  if (has_a_new_agent_) std::tie(camera.follows, camera.sent_through) = std::tie(taken.back(), greatest_pts_);
  wire::send(*link_, camera);
  const uint64_t lead = options_.b_frames > 0 ? 1 : 0;
  wire::send(*link_, Anchor{.ticks = (frames_ + lead) * kTicksPerFrame, .time = start_ + kRate.period() * frames_});
  for (; held > 0; --held) hand_over();
  wire::send(*link_, ExpectFrames{camera_});
  end_still();
}

void Encoder::go_on_after_a_loss() {
  frames_ += frames_ % options_.gop == 0 ? 1 : 0;
  wire::send(*link_, OpenCamera{.name = camera_,
                                .rate = kRate,
                                .continues = true,
                                .follows = OpenCamera::kAfterLoss,
                                .pts_is_a_clock = true});
  wire::send(*link_, Anchor{.ticks = frames_ * kTicksPerFrame, .time = start_ + kRate.period() * frames_});
}

void Encoder::go_on_at_a_new_agent() {
  connect();
  wire::send(*link_, OpenCamera{.name = camera_, .rate = kRate, .follows = taken.back(), .pts_is_a_clock = true});
  start_ += (host_.now() - start_) / kRate.period() * kRate.period() - kRate.period() * frames_;
  const uint64_t lead = options_.b_frames > 0 ? 1 : 0;
  wire::send(*link_, Anchor{.ticks = (frames_ + lead) * kTicksPerFrame, .time = start_ + kRate.period() * frames_});
  timer_->set(start_ + kRate.period() * frames_ + options_.buffering);
}

// One bundle at a time, with its last frame first.
void Encoder::hand_over() {
  const bool is_alone = options_.has_open_gops ? frames_ == 0 : frames_ % options_.gop == 0;
  const uint64_t size = is_alone ? 1 : options_.b_frames + 1;
  for (uint64_t place = std::exchange(sent_of_bundle_, 0); place < size; ++place) send_frame(place, size);
  frames_ += size;
  timer_->set(start_ + kRate.period() * frames_ + options_.buffering);
}

void Encoder::hand_over_only_the_reference() {
  if (frames_ % options_.gop == 0) hand_over_one();
  send_frame(sent_of_bundle_++, options_.b_frames + 1);
}

void Encoder::send_frame(uint64_t place, uint64_t bundle_size) {
  const uint64_t lead = options_.b_frames > 0 ? 1 : 0;
  const uint64_t index = frames_ + place;
  const uint64_t seq = frames_ + (place + bundle_size - 1) % bundle_size;
  const bool key = seq % options_.gop == 0;
  greatest_pts_ = std::max(greatest_pts_, (seq + lead) * kTicksPerFrame);
  if (options_.has_anchors && index % kFramesPerAnchor == 0)
    wire::send(*link_, Anchor{.ticks = (index + lead) * kTicksPerFrame, .time = start_ + kRate.period() * index});
  const Bytes payload = Bytes::stand_in(bytes_of(fmt::format("{} {}", camera_, seq)), options_.frame_bytes);
  wire::send(*link_,
             EncodedFrame{0, seq, (seq + lead) * kTicksPerFrame, index * kTicksPerFrame, key, hash_of(payload.view()),
                          options_.basis, options_.error},
             payload);
}

void Encoder::on_message(Message& message) {
  const auto understood =
      wire::dispatch<Welcome, CameraState, FrameTaken, FramesSaved>(message, [this]<class T>(const T& body) {
        if constexpr (std::is_same_v<T, FrameTaken>) {
          const Position frame{body.run, body.seq};
          taken.insert(std::ranges::upper_bound(taken, frame), frame);
        }
        if constexpr (std::is_same_v<T, FramesSaved>) saved += body.end - body.first;
        return Result<>();
      });
  invariant(understood.has_value());
}

Fates::Fates(const std::vector<Group>& groups, const std::vector<Position>& frames) {
  std::multiset<Position> members;
  std::multiset<Position> kept;
  std::vector<Gap> gaps;
  for (const Group& group : groups) {
    for (const Frame& frame : group.frames) members.insert({frame.header.run, frame.header.seq});
    for (const Frame& frame : group.unaligned) kept.insert({frame.header.run, frame.header.seq});
    gaps.insert(gaps.end(), group.gaps.begin(), group.gaps.end());
  }
  blanket_gaps = static_cast<size_t>(std::ranges::count(gaps, Gap::kLaterRuns, &Gap::run));
  for (const Position frame : frames) {
    size_t mentions = members.count(frame);
    for (const Gap& gap : gaps) {
      if (gap.run != frame.run || frame.index < gap.first_seq || gap.last_seq < frame.index) continue;
      ++mentions;
      reasons.insert(gap.reason);
    }
    if (mentions != 1) {
      ++(mentions == 0 ? unmentioned : repeated);
    } else if (members.contains(frame)) {
      ++released;
    } else {
      ++(kept.contains(frame) ? unaligned : only_named);
    }
  }
}

}  // namespace framealign::rig
