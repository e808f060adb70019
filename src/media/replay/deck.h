#pragma once

#include <deque>

#include "media/pictures/picture_encoder.h"
#include "media/replay/playhead.h"

namespace framealign::media {

// One channel's replay machine. It decodes whatever it is told to show, and encodes a picture for each slot on air.
// An order takes effect only once its first picture is ready, and what was on air goes on until then.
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
  };

  explicit Deck(Host& host) : host_(host), work_timer_(host.make_timer([this] { work(); })) {}
  Result<> open(const OpenReader& open_reader);

  void order(ChannelOrder order, Done done);
  Shot show(const Slot& slot);

  // Readers can go back to the live camera's own frames only at a keyframe, so the deck shows its pictures until then.
  void take_live(const std::string& camera, std::vector<Entry> frames);
  void rest();  // they have gone back

 private:
  struct Pending {
    ChannelOrder order;
    Done done;
    MachineTime deadline;
    std::optional<Playhead> playhead;  // that would replace the present one
  };

  void work_soon() { work_timer_->set(host_.now()); }
  void work();
  std::vector<Playhead*> playheads();
  bool needs_live_soon() const;
  std::optional<OrRefusal<>> carry_out(Pending& pending);  // empty while it must wait
  std::optional<OrRefusal<>> move_playhead(Pending& pending);
  void begin_excerpt(size_t number, Playhead playhead, bool plays);
  void prepare_excerpt_after(size_t number);
  void end_excerpt();
  void go_live();
  Sight live_sight(const Slot& slot);
  Result<Entry> encode(const Sight& sight, const Slot& slot);
  ChannelState state() const;

  Host& host_;
  std::unique_ptr<Timer> work_timer_;
  std::unique_ptr<LedgerReader> reader_;
  std::unique_ptr<TapeLoader> loader_;
  std::deque<Pending> pending_;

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
