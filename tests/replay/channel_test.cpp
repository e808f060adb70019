#include <gmock/gmock.h>

#include "media/common/video_syntax.h"
#include "media/router/replay_mixer.h"
#include "replay/numbered_ledger.h"
#include "testbed/world/world.h"

// A channel in virtual time, with real codecs. Its reader is libavcodec, which stops at any error.
namespace framealign::media {
namespace {

using numbered::Encoding;
using numbered::instant_of;
using testing::Each;
using testing::HasSubstr;
using Verb = ChannelOrder::Verb;
using Ending = ChannelOrder::Ending;

constexpr Duration kPeriod = numbered::kRate.period();
constexpr Duration kDelay = 500ms;
constexpr int kFrames = 1000;
constexpr int kSide = 0x1000;  // the tag of the second camera's pictures

std::vector<int> run_of(int first, int last, int times = 1, int step = 1) {
  std::vector<int> numbers;
  for (int number = first; number != last + step; number += step) numbers.insert(numbers.end(), times, number);
  return numbers;
}

std::vector<int> operator+(std::vector<int> first, const std::vector<int>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// Everything crosses to the deck and back in 3 ms.
class SlowLine final : public DeckLine {
 public:
  SlowLine(Host& host, const numbered::History& history)
      : deck_(host), crossing_(host, 3ms, [this] {
          for (const auto& work : std::exchange(posted_, {})) work();
        }) {
    const auto open = [&](std::function<void()> on_change) { return open_ledger(host, history, std::move(on_change)); };
    invariant(deck_.open(open).has_value());
  }
  void post(std::function<void(Deck&)> work) override {
    post_back([this, work] { work(deck_); });
  }
  void post_back(std::function<void()> work) override { posted_.push_back(std::move(work)); }

 private:
  Deck deck_;
  std::vector<std::function<void()>> posted_;
  Ticker crossing_;
};

class ReplayChannel : public testing::Test {
 protected:
  explicit ReplayChannel(const Encoding& encoding = {"plain", Codec::h264, "keyint=40:bframes=0"},
                         std::function<void(const Stance&)> tell_partner = {})
      : tell_partner_(std::move(tell_partner)) {
    history_.tracks = {
        {"main", numbered::pictures(encoding, kFrames, 0)},
        {"side",
         numbered::pictures({"other", Codec::h264, "keyint=25:bframes=0:colormatrix=bt470bg", 128}, kFrames, kSide)},
        {"main.audio", numbered::sound(kFrames)}};
    reader_.reset(avcodec_alloc_context3(avcodec_find_decoder(id_of(encoding.codec))));
    reader_->err_recognition = AV_EF_EXPLODE;
    invariant(avcodec_open2(reader_.get(), reader_->codec, nullptr) == 0);
    world_.run_for(8s);
  }

  ~ReplayChannel() override {
    for (size_t slot = 0; slot < slots_.size(); ++slot) {
      if (slots_[slot] == instant_of(static_cast<int>(slot))) continue;
      ADD_FAILURE() << "slot " << slot << " has no picture of its own";
      break;
    }
    for (size_t each = 1; each < heard_.size(); ++each) {
      const Duration step = heard_[each].header.capture - heard_[each - 1].header.capture;
      EXPECT_TRUE(step > 23ms && step < 48ms) << "sound moves by " << to_ms(step) << " ms at its frame " << each;
    }
  }

  ClusterTime air() const { return instant_of(0) + (host_.now() - began_); }

  // As a splicer gives them: each frame when it is due, or when a B-frame needs it.
  void give_live_frames() {
    Group group{.instant = air()};
    for (auto& [camera, next] : live_) {
      const std::vector<Entry>& entries = history_.tracks.at(camera.name);
      for (uint64_t index = next; index < entries[next].header.bundle_end(); ++index) {
        for (; entries[index].header.instant <= air() && next <= index; ++next)
          group.to_decode.push_back({&camera, entries[next].header, entries[next].payload});
      }
    }
    if (!group.to_decode.empty()) mixer_.take_live("main", group);
  }

  void read(const std::string& /*camera*/, const Group& group) {
    for (const Frame& frame : group.to_decode) {
      if (is_sound(frame.header.format)) {
        heard_.push_back({frame.header, frame.payload});
        continue;
      }
      is_untouched_ = frame.header.run == numbered::kRun;
      const Owned<AVPacket> packet = packet_of(frame.payload.view());
      packet->pts = to_ns(frame.header.instant);
      // A stream's batcher would mark the link as broken.
      if (reader_->codec_id == AV_CODEC_ID_HEVC && std::exchange(last_run_, frame.header.run) != frame.header.run)
        std::ranges::copy(hevc_with_broken_link(frame.payload.view()), reinterpret_cast<std::byte*>(packet->data));
      ASSERT_EQ(avcodec_send_packet(reader_.get(), packet.get()), 0);
      for (const Owned<AVFrame> picture(av_frame_alloc()); avcodec_receive_frame(reader_.get(), picture.get()) == 0;) {
        ASSERT_EQ(picture->width, 64);
        seen_.push_back(numbered::number_in(*picture));
        colours_[seen_.back() >= kSide ? "side" : "main"].insert(picture->colorspace);
        slots_.emplace_back(Duration(picture->pts));
      }
    }
  }

  OrRefusal<ChannelState> order(const ChannelOrder& order) {
    std::optional<OrRefusal<ChannelState>> outcome;
    mixer_.order(order, "main", [&](const OrRefusal<ChannelState>& answer) { outcome = answer; });
    world_.run_until([&] { return outcome.has_value(); }, 10s);
    return outcome.value();
  }

  // Until it has been live again for a moment: the pictures that were not the live camera's for their slots.
  std::vector<int> replayed() {
    EXPECT_TRUE(world_.run_until([this] { return mixer_.state().mode == ChannelState::Mode::live; }, 8s));
    world_.run_for(200ms);
    std::vector<int> numbers;
    for (; checked_ < seen_.size(); ++checked_) {
      if (instant_of(seen_[checked_]) != slots_[checked_]) numbers.push_back(seen_[checked_]);
    }
    return numbers;
  }

  int picture_after(const ChannelOrder& change) {
    const OrRefusal<ChannelState> state = order(change);
    EXPECT_TRUE(state) << state.error().reason;
    world_.run_for(120ms);
    EXPECT_EQ(state.value_or(ChannelState{}).at, instant_of(seen_.back() % kSide));
    return seen_.back();
  }

  sim::World world_{1};
  Host& host_ = world_.add_computer("router").start_process();
  MachineTime began_ = host_.now();
  numbered::History history_{.now = [this] { return air() + kDelay; }};
  std::vector<std::pair<Camera, uint64_t>> live_{{{"main"}, 0}, {{"main.audio"}, 0}};
  View view_;
  std::function<void(const Stance&)> tell_partner_;
  ReplayMixer mixer_{host_,
                     {[this] { return std::make_unique<SlowLine>(host_, history_); }, [this] { return air(); },
                      [this]() -> const View& { return view_; }, [] { return true; },
                      std::bind_front(&ReplayChannel::read, this), tell_partner_}};
  Ticker splicer_{host_, 1ms, [this] { give_live_frames(); }};
  Owned<AVCodecContext> reader_;
  RunId last_run_ = 0;
  std::vector<int> seen_;
  std::vector<ClusterTime> slots_;
  std::map<std::string, std::set<AVColorSpace>> colours_;
  std::vector<Entry> heard_;
  size_t checked_ = 0;
  bool is_untouched_ = false;  // the last frame was the live camera's own
};

class AnyGop : public testing::WithParamInterface<Encoding>, public ReplayChannel {
 protected:
  AnyGop() : ReplayChannel(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(ReplayChannel, AnyGop,
                         testing::Values(Encoding{"Pyramid", Codec::h264, "keyint=47:bframes=3"},
                                         Encoding{"Open", Codec::h264, "keyint=32:bframes=3:open-gop=1"},
                                         Encoding{"Refresh", Codec::h264, "keyint=30:bframes=0:intra-refresh=1:ref=1"},
                                         Encoding{"OneKeyframe", Codec::h264, "keyint=infinite:bframes=1"},
                                         Encoding{"OpenHevc", Codec::hevc, "keyint=32:bframes=3:repeat-headers=1"}),
                         [](const auto& info) { return info.param.name; });

TEST_P(AnyGop, InAndOutPointsAreExactAndLiveFollowsAtOnce) {
  for (int in = 252; in < 262; ++in) {
    ASSERT_TRUE(
        order({Verb::cue,
               {{"main", instant_of(in), instant_of(in + 6)}, {"side", instant_of(in), instant_of(in + 6), 0.5}},
               true}));
    ASSERT_EQ(replayed(), run_of(in, in + 6) + run_of(kSide + in, kSide + in + 6, 2));
  }
}

TEST_P(AnyGop, ItPlaysBackwardThroughKeyframesAndStopsAtTheStart) {
  ASSERT_TRUE(order({Verb::cue, {{"main", instant_of(230), ClusterTime::max(), -1}}, true}));
  world_.run_for(5s);
  EXPECT_EQ(mixer_.state().mode, ChannelState::Mode::paused);
  ASSERT_TRUE(order({Verb::live}));
  const std::vector<int> numbers = replayed();
  EXPECT_EQ(numbers, run_of(230, 1, 1, -1) + run_of(0, 0, static_cast<int>(numbers.size()) - 230));
}

TEST_F(ReplayChannel, ReadersGetTheLiveCamerasOwnFramesAgainFromItsNextKeyframe) {
  EXPECT_EQ(picture_after({Verb::cue, {{"side", instant_of(7) + 19ms}}}), kSide + 7);
  EXPECT_FALSE(is_untouched_);
  ASSERT_TRUE(order({Verb::live}));
  world_.run_for(42 * kPeriod);
  EXPECT_TRUE(is_untouched_);
}

class HighDefinitionChannel : public ReplayChannel {
 protected:
  HighDefinitionChannel() : ReplayChannel({"tagged", Codec::h264, "keyint=40:bframes=0:colormatrix=bt709"}) {}
};

TEST_F(HighDefinitionChannel, EachAngleKeepsItsOwnColours) {
  const auto excerpt_of = [](const char* camera) { return Excerpt{camera, instant_of(60), instant_of(70)}; };
  ASSERT_TRUE(order({Verb::cue, {excerpt_of("main"), excerpt_of("side")}, true}));
  EXPECT_EQ(replayed(), run_of(60, 70) + run_of(kSide + 60, kSide + 70));
  EXPECT_THAT(colours_["main"], testing::ElementsAre(AVCOL_SPC_BT709));
  EXPECT_THAT(colours_["side"], testing::ElementsAre(AVCOL_SPC_BT470BG));
}

TEST_F(ReplayChannel, ACueLateInAKeyframesPeriodPlaysAtAnySpeed) {
  for (const int times : {1, 2, 4}) {
    const Excerpt excerpt{"main", instant_of(80) + 19ms, instant_of(90), 1.0 / times};
    ASSERT_TRUE(order({Verb::cue, {excerpt, excerpt}, true}));
    ASSERT_EQ(replayed(), run_of(80, 90, times) + run_of(80, 90, times));
  }
}

TEST_P(AnyGop, NoRunOfOrdersMakesItStandStillOrShowAnotherPictureThanItSays) {
  const std::array speeds{-4.0, -1.0, -0.3, 0.25, 0.5, 1.0, 1.0, 3.0};
  for (int turn = 0; turn < 70; ++turn) {
    const auto draw = [this](uint64_t limit) { return static_cast<int>(host_.random() % limit); };
    const std::string camera = draw(2) == 0 ? "main" : "side";
    const double speed = speeds.at(static_cast<size_t>(draw(speeds.size())));
    const Excerpt excerpt{camera, instant_of(150) + draw(3'000'000) * 1us, ClusterTime::max(), speed};
    const std::array<ChannelOrder, 5> orders{{{Verb::cue, {excerpt}, true},
                                              {.verb = Verb::play, .speed = speed},
                                              {.verb = Verb::angle, .camera = camera},
                                              {.verb = Verb::step, .frames = (2 * draw(30)) - 29},
                                              {Verb::pause}}};
    const OrRefusal<ChannelState> before =
        order(orders.at(turn % 3 == 0 ? 0 : static_cast<size_t>(draw(orders.size()))));
    ASSERT_TRUE(before) << turn << ": " << before.error().reason;
    const bool plays = before->mode == ChannelState::Mode::playing;
    const auto has_moved = [&] { return mixer_.state().at != before->at; };
    ASSERT_EQ(world_.run_until(has_moved, plays ? 250ms : 30ms), plays) << turn;
    const ChannelState now = mixer_.state();
    const auto said = static_cast<int>((now.at - instant_of(0)) / kPeriod) + (now.camera == "side" ? kSide : 0);
    ASSERT_TRUE(world_.run_until([&] { return seen_.back() == said; }, 150ms)) << turn;
  }
}

TEST_F(ReplayChannel, ItPausesStepsAndChangesAngleOnTheExposure) {
  const int paused = picture_after({Verb::pause});
  EXPECT_NEAR(paused, 400, 1);
  EXPECT_EQ(picture_after({.verb = Verb::step, .frames = -1}), paused - 1);
  EXPECT_EQ(picture_after({.verb = Verb::step, .frames = -380}), paused - 381);
  EXPECT_EQ(picture_after({.verb = Verb::angle, .camera = "side"}), kSide + paused - 381);
  EXPECT_EQ(picture_after({.verb = Verb::step, .frames = 390}), kSide + paused + 9);
}

TEST_F(ReplayChannel, AChangeOfAngleInPlayRepeatsAndSkipsNothingThoughTheNodesAreSlow) {
  ASSERT_TRUE(order({Verb::cue, {{"main", instant_of(10), instant_of(300)}}, true}));
  world_.run_for(500ms);
  history_.answers_in = 70ms;
  ASSERT_TRUE(order({.verb = Verb::angle, .camera = "side"}));
  world_.run_for(2s);
  history_.answers_in = 400ms;
  const std::vector<int> numbers = replayed();
  const int cut = *std::ranges::find_if(numbers, [](int number) { return number > kSide; });
  EXPECT_EQ(numbers, run_of(10, cut - kSide - 1) + run_of(cut, kSide + 300));
}

TEST_F(ReplayChannel, AFastPlayStillEndsOnItsOutPointAndCanHoldOrLoop) {
  ASSERT_TRUE(order({Verb::cue, {{"main", instant_of(10), instant_of(20), 4}}, true}));
  EXPECT_THAT(replayed(), testing::ElementsAre(10, 14, 18, 20));
  ASSERT_TRUE(order({Verb::cue, {{"main", instant_of(10), instant_of(12)}}, true, Ending::hold}));
  world_.run_for(1s);
  EXPECT_EQ(seen_.back(), 12);
  ASSERT_TRUE(order({Verb::cue, {{"main", instant_of(30), instant_of(39)}}, true, Ending::loop}));
  world_.run_until([this] { return std::ranges::count(seen_, 39) == 4; }, 2s);
  EXPECT_EQ(std::vector(seen_.end() - 30, seen_.end()), run_of(30, 39) + run_of(30, 39) + run_of(30, 39));
}

TEST_F(ReplayChannel, AFastPlayThatCatchesUpWithLiveSlowsDown) {
  ASSERT_TRUE(order({Verb::cue, {{"side", instant_of(300), ClusterTime::max(), 4}}, true}));
  world_.run_for(3s);
  EXPECT_EQ(mixer_.state().speed, 1);
  EXPECT_EQ(std::vector(seen_.end() - 50, seen_.end()), run_of(seen_.back() - 49, seen_.back()));
}

TEST_F(ReplayChannel, ItHasTheCamerasSoundInStepAtFullSpeedAndOtherwiseSilence) {
  const auto heard_after = [this](double speed) {
    const size_t first = heard_.size();
    EXPECT_TRUE(order({Verb::cue, {{"main", instant_of(60), instant_of(119), speed}}, true}));
    const auto start = static_cast<int>(seen_.size());
    replayed();
    const auto slot = static_cast<int>(std::find(seen_.begin() + start, seen_.end(), 60) - seen_.begin());
    std::vector<Duration> errors;
    for (const Entry& sound : std::span(heard_).subspan(first)) {
      for (const Entry& old : std::span(history_.tracks.at("main.audio")).first(200)) {
        if (std::ranges::equal(old.payload.view(), sound.payload.view()))
          errors.push_back((sound.header.capture - instant_of(slot)) - (old.header.capture - instant_of(60)));
      }
    }
    return errors;
  };
  EXPECT_THAT(heard_after(1), testing::AllOf(testing::SizeIs(testing::Ge(48)), Each(0ns)));
  EXPECT_THAT(heard_after(0.5), testing::IsEmpty());
}

TEST_F(ReplayChannel, ARefusedCueSaysThatAnArchiveIsSilent) {
  history_.lost["side"] = {numbered::kRun, 60, 65};
  const auto refusal = [this] { return order({Verb::cue, {{"side", instant_of(62)}}}).error().reason; };
  history_.silent_archives = {"iso"};
  EXPECT_THAT(refusal(), HasSubstr("an archive that may have it does not answer"));
  history_.silent_archives.clear();
  EXPECT_THAT(refusal(), HasSubstr("it was lost"));
}

TEST_F(ReplayChannel, AHoleIsRefusedAsACueAndHeldThroughInPlay) {
  history_.lost["side"] = {numbered::kRun, 60, 65};
  for (const int number : {62, 70, -100}) {
    const OrRefusal<ChannelState> cued = order({Verb::cue, {{"side", instant_of(number)}}});
    ASSERT_FALSE(cued);
    EXPECT_THAT(cued.error().reason, HasSubstr("side has no picture then"));
  }
  EXPECT_TRUE(is_untouched_);
  ASSERT_TRUE(order({Verb::cue,
                     {{"side", instant_of(50), instant_of(80)},
                      {"side", instant_of(61), instant_of(63)},
                      {"main", instant_of(5), instant_of(6)}},
                     true}));
  ASSERT_TRUE(world_.run_until([this] { return mixer_.state().excerpt == 2; }, 8s));
  EXPECT_THAT(mixer_.state().problem, HasSubstr("item 2 of a replay is left out"));
  std::vector<int> numbers = replayed();
  std::erase(numbers, kSide + 80);  // it stays while the second item is passed over
  EXPECT_EQ(numbers, run_of(kSide + 50, kSide + 59) + run_of(kSide + 59, kSide + 59, 15) +
                         run_of(kSide + 75, kSide + 79) + run_of(5, 6));
}

TEST_F(ReplayChannel, GoingLiveNeverWaitsForNodesThatDoNotAnswer) {
  ASSERT_TRUE(order({Verb::cue, {{"side", instant_of(50)}}}));
  history_.answers_in = 1h;
  std::optional<Refusal::Kind> refused;
  mixer_.order({Verb::cue, {{"side", instant_of(9)}}}, "main",
               [&](const auto& outcome) { refused = outcome.error().kind; });
  world_.run_for(1s);
  const MachineTime asked_at = host_.now();
  ASSERT_TRUE(order({Verb::live}));
  EXPECT_LT(host_.now() - asked_at, 2 * kPeriod);
  EXPECT_EQ(refused, Refusal::Kind::conflict);
  EXPECT_THAT(replayed(), Each(kSide + 50));
  EXPECT_EQ(order({Verb::cue, {{"side", instant_of(9)}}}).error().kind, Refusal::Kind::unavailable);
}

// One router of a pair, in a world of its own.
class PairedChannel : public ReplayChannel {
 public:
  explicit PairedChannel(const Encoding& encoding)
      : ReplayChannel(encoding, [this](const Stance& stance) { told.emplace_back(air(), stance); }) {}

  // From where the two have got to: the picture in each slot.
  std::vector<int> seen_since(size_t slot) const { return {seen_.begin() + static_cast<ptrdiff_t>(slot), seen_.end()}; }
  void pass_news_to(PairedChannel& other) {
    for (; !told.empty() && air() >= told.front().first + 25ms; told.pop_front()) {
      last_told = told.front().second;
      EXPECT_TRUE(last_told.well_formed());
      if (other.is_running) other.mixer_.adopt(last_told);
    }
  }

  using ReplayChannel::history_;
  using ReplayChannel::mixer_;
  using ReplayChannel::seen_;
  using ReplayChannel::world_;
  std::deque<std::pair<ClusterTime, Stance>> told;
  Stance last_told;
  bool is_running = true;

 private:
  void TestBody() override {}
};

class PairOfChannels : public testing::TestWithParam<Encoding> {
 protected:
  void run_for(Duration span) {
    for (; span > 0ns; span -= 1ms) {
      for (PairedChannel* each : {&one_, &other_}) each->world_.run_for(1ms);
      one_.pass_news_to(other_);
      other_.pass_news_to(one_);
    }
  }
  void order(PairedChannel& channel, const ChannelOrder& order, Duration then = 200ms) {
    std::optional<OrRefusal<ChannelState>> outcome;
    channel.mixer_.order(order, "main", [&](const OrRefusal<ChannelState>& answer) { outcome = answer; });
    for (int waited = 0; !outcome && waited < 1000; ++waited) run_for(1ms);
    ASSERT_TRUE(outcome) << "it takes over a second";
    ASSERT_TRUE(*outcome) << outcome->error().reason;
    run_for(then);
  }
  void expect_the_same_since(size_t slot) const {
    std::vector<int> first = one_.seen_since(slot);
    std::vector<int> second = other_.seen_since(slot);
    ASSERT_NEAR(first.size(), second.size(), 4);
    first.resize(std::min(first.size(), second.size()));
    second.resize(first.size());
    EXPECT_EQ(first, second);
  }
  static std::vector<int> of_the_side(std::vector<int> pictures) {
    std::erase_if(pictures, [](int number) { return number < kSide; });
    return pictures;
  }

  PairedChannel one_{GetParam()};
  PairedChannel other_{GetParam()};
  const size_t start_ = one_.seen_.size();
  const ChannelOrder playlist_{
      Verb::cue, {{"side", instant_of(60), instant_of(85), 0.5}, {"side", instant_of(20), instant_of(45), 4}}, true};
};

INSTANTIATE_TEST_SUITE_P(ReplayChannel, PairOfChannels,
                         testing::Values(Encoding{"Plain", Codec::h264, "keyint=40:bframes=0"},
                                         Encoding{"Pyramid", Codec::h264, "keyint=47:bframes=3"}),
                         [](const auto& info) { return info.param.name; });

TEST_P(PairOfChannels, BothShowEachPictureOfAPlaylistInOneSlot) {
  order(one_, playlist_, 3s);
  expect_the_same_since(start_);
  std::vector<int> replay = of_the_side(other_.seen_since(start_));
  const std::vector<int> asked =
      run_of(kSide + 60, kSide + 85, 2) + run_of(kSide + 20, kSide + 44, 1, 4) + std::vector{kSide + 45};
  ASSERT_NEAR(replay.size(), asked.size(), GetParam().name == "Plain" ? 0 : 3) << "a bundle of B-frames stays whole";
  replay.erase(replay.begin(), replay.end() - static_cast<ptrdiff_t>(asked.size()));
  EXPECT_EQ(replay, asked);
  EXPECT_EQ(other_.mixer_.state().mode, ChannelState::Mode::live);
}

TEST_P(PairOfChannels, EitherTakesAnyOrder) {
  order(one_, {Verb::cue, {{"side", instant_of(100) + 7ms}}});
  order(other_, {.verb = Verb::step, .frames = -30});
  EXPECT_EQ(one_.seen_.back(), kSide + 70);
  order(one_, {.verb = Verb::play, .speed = 0.25});
  order(other_, {.verb = Verb::angle, .camera = "main"});
  order(one_, {.verb = Verb::speed, .speed = 2});
  order(other_, {Verb::pause});
  order(one_, {.verb = Verb::step, .frames = 1});
  order(other_, {Verb::cue, {{"side", instant_of(10), instant_of(14)}}, true, Ending::hold}, 400ms);
  EXPECT_EQ(one_.seen_.back(), kSide + 14);
  order(one_, {.verb = Verb::play, .speed = -1}, 600ms);
  EXPECT_EQ(other_.mixer_.state().mode, ChannelState::Mode::paused);
  EXPECT_EQ(other_.seen_.back(), kSide);
  order(other_, {Verb::live}, 1s);
  order(one_, {Verb::pause});
  expect_the_same_since(start_);
}

TEST_P(PairOfChannels, OneThatStartsInTheMiddleOfALoopFallsIntoStep) {
  other_.is_running = false;
  ChannelOrder loop = playlist_;
  loop.ending = Ending::loop;
  order(one_, loop, 1700ms);
  other_.is_running = true;
  other_.mixer_.adopt(one_.last_told);
  EXPECT_FALSE(other_.mixer_.is_in_step());
  run_for(300ms);
  EXPECT_TRUE(other_.mixer_.is_in_step());
  const size_t joined = other_.seen_.size();
  run_for(3s);
  expect_the_same_since(joined);
}

TEST_P(PairOfChannels, OneWhoseNodesAreSlowCatchesUpAndHoldsUpNobody) {
  other_.history_.answers_in = 150ms;
  order(one_, {Verb::cue, {{"side", instant_of(60), instant_of(120), 0.5}}, true}, 1s);
  const size_t caught_up = other_.seen_.size();
  run_for(2s);
  expect_the_same_since(caught_up);
  EXPECT_THAT(run_of(kSide + 61, kSide + 120, 2), testing::IsSubsetOf(one_.seen_since(start_)));
}

TEST_P(PairOfChannels, OfTwoOrdersAtOnceOneIsRefusedAndBothObeyTheOther) {
  std::vector<int> obeyed;
  for (const auto& [channel, number] : {std::pair(&one_, 30), std::pair(&other_, 50)}) {
    channel->mixer_.order({Verb::cue, {{"side", instant_of(number)}}}, "main",
                          [&, number = number](const auto& answer) {
                            if (answer) obeyed.push_back(kSide + number);
                          });
    run_for(5ms);
  }
  run_for(1s);
  EXPECT_THAT(obeyed, testing::ElementsAre(one_.seen_.back()));
  expect_the_same_since(start_);
}

}  // namespace
}  // namespace framealign::media
