#pragma once

#include <deque>

#include "media/pictures/picture_encoder.h"
#include "media/replay/playhead.h"
#include "media/replay/stance.h"

namespace framealign::media {

// One channel's replay machine. It decodes whatever it is told to show, and encodes a picture for each slot on air.
// An order takes effect only once its first picture is ready, and what was on air goes on until then.
// In a pair of routers, an order becomes a stance, and both decks take that up at one slot.
class Deck {
 public:
  using OpenReader = std::function<Result<std::unique_ptr<LedgerReader>>(std::function<void()> on_change)>;
  using Done = std::function<void(OrRefusal<ChannelState>)>;

  struct Slot {
    ClusterTime time{};
    FrameRate rate;
    bool is_watched = true;  // otherwise nothing is encoded
  };
  struct Shot {
    ChannelState state;
    std::string camera;  // whose picture it is
    std::optional<Entry> picture;
    std::vector<SoundFrame> sounds;
    bool follows_a_cut = false;
    bool awaits_a_stance = false;
  };
  struct Partner {
    std::function<void(const Stance&)> tell;      // the other router
    std::function<void(const Stance&)> on_ready;  // the deck needs every slot from that one's first, unless it is live
  };

  explicit Deck(Host& host) : host_(host), work_timer_(host.make_timer([this] { work(); })) {}
  Result<> open(const OpenReader& open_reader);

  void order(ChannelOrder order, Done done);
  Shot show(const Slot& slot);

  void pair_up(Partner partner, uint64_t version) { pair_ = {std::move(partner), {version}}; }  // before all else
  // Before each order and stance of a pair: what was due `at` that time, and the live camera's rate if it has one.
  void note_air(ClusterTime air, MachineTime at, std::optional<FrameRate> rate);
  void adopt(const Stance& stance, std::optional<Playhead> prepared = {});  // unless it has a later one

  // Readers can go back to the live camera's own frames only at a keyframe, so the deck shows its pictures until then.
  void take_live(const std::string& camera, std::vector<Entry> frames);
  void rest();  // they have gone back

 private:
  struct Pending {
    ChannelOrder order;
    Done done;
    MachineTime deadline;
    std::optional<Playhead> playhead;  // that would replace the present one
    std::optional<MachineTime> began;  // this and the next are for a pair
    uint64_t version = 0;              // of its stance, once it has one
  };
  struct Coming {
    Stance stance;
    std::optional<Playhead> playhead;  // unless the present one will do
    bool is_ready = false;
  };
  struct Pair {
    Partner partner;
    Stance stance;
    std::optional<Coming> coming;
    Duration air_offset{};
    std::optional<FrameRate> live_rate;
    bool is_on_air = false;  // it is being asked for every slot

    uint64_t latest() const { return coming ? coming->stance.version : stance.version; }
  };

  void work_soon() { work_timer_->set(host_.now()); }
  void work();
  std::vector<Playhead*> playheads();
  bool needs_live_soon() const;
  std::optional<OrRefusal<>> carry_out(Pending& pending);  // empty while it must wait
  std::optional<OrRefusal<>> check_and_prepare(Pending& pending);
  std::optional<OrRefusal<>> prepare_playhead(Pending& pending);
  void apply(Pending& pending);
  bool is_stepping() const { return !pending_.empty() && pending_.front().order.verb == ChannelOrder::Verb::step; }
  bool advance(const Slot& slot);  // whether it has moved
  void begin_excerpt(size_t number, Playhead playhead, bool plays);
  void prepare_excerpt_after(size_t number);
  bool end_excerpt();  // false while the next is not ready
  void go_live();
  Sight live_sight(const Slot& slot);
  Result<Entry> encode(const Sight& sight, const Slot& slot);
  ChannelState state() const;

  // These are in deck_pair.cpp.
  ClusterTime air_now() const;
  std::optional<OrRefusal<>> agree_on(Pending& pending);
  Stance stance_after(Pending& pending);
  void prepare_coming_stance();
  void take_up_coming_stance();
  bool keep_to_stance(const Slot& slot);
  bool move_on_if_over(const Slot& slot);

  Host& host_;
  std::unique_ptr<Timer> work_timer_;
  std::unique_ptr<LedgerReader> reader_;
  std::unique_ptr<TapeLoader> loader_;
  std::deque<Pending> pending_;
  std::optional<Pair> pair_;

  std::string left_out_;  // the last item of this cue that was, and why
  ChannelOrder cue_;
  size_t excerpt_ = 0;
  std::optional<Playhead> playhead_;  // none while it is live
  size_t next_excerpt_ = 0;
  std::optional<Playhead> next_;
  bool is_fresh_ = false;  // the playhead's picture has yet to go on air

  std::optional<Angle> live_;
  std::optional<Entry> live_keyframe_;  // the stream takes its codec and size
  ClusterTime air_{};

  Sight shown_;
  std::string shown_camera_;
  std::unique_ptr<PictureEncoder> encoder_;
};

}  // namespace framealign::media
