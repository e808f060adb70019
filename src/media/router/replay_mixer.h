#pragma once

#include "base/core/lifetime.h"
#include "media/replay/deck_line.h"
#include "media/router/splicer.h"

namespace framealign::media {

// Stands between a destination's splicer and its readers. It passes the live camera's own frames, or else puts its
// deck's on the same beat, so that readers get one stream whose stamps never jump.
class ReplayMixer {
 public:
  struct Surroundings {
    std::function<Result<std::unique_ptr<DeckLine>>()> start_deck;  // at the first order
    std::function<std::optional<ClusterTime>()> air_time;           // the instant that is due just now
    std::function<const View&()> view;
    std::function<bool()> has_readers;
    Splicer::Emit emit;
    std::function<void(const Stance&)> tell_partner;  // null unless its router is one of a pair
  };

  ReplayMixer(Host& host, Surroundings surroundings);

  void take_live(const std::string& camera, const Group& frames);
  void order(ChannelOrder order, const std::string& live_camera, Deck::Done done);
  bool adopt(const Stance& stance);                                // false if it cannot just now
  bool is_in_step() const { return host_.now() >= joins_until_; }  // with the first of those, or it has given up
  const ChannelState& state() const { return state_; }

 private:
  enum class Phase : uint8_t {
    passing,    // the live camera's own frames
    leaving,    // those still, to the end of their bundle
    showing,    // the deck's frames, which are of the live camera once the replay is over
    returning,  // those still, up to a live keyframe that is in hand
  };

  OrRefusal<ClusterTime> get_deck_ready();  // returns the instant that is due
  void make_way_for(const Stance& stance);
  void take_live_picture(const Frame& frame, Group& passed);
  void keep_for_deck(const Frame& frame);
  void pass(const Frame& frame, Group& passed);
  void add_sound(size_t track, const Frame& sound, Group& group);
  void follow(const ChannelState& state);
  void leave_live(FrameRate replays_rate);
  void begin_showing();
  void return_if_ready();
  ClusterTime next_slot() const;
  void ask_for_due_slots();
  void put_on_air(ClusterTime slot, const Deck::Shot& shot);
  const Camera& track_of_camera(const std::string& camera, size_t track);

  Host& host_;
  Surroundings around_;
  Phase phase_ = Phase::passing;
  ChannelState state_;

  std::string live_camera_;
  std::vector<Entry> live_gops_;  // while passing: what the deck would need to decode the live camera
  size_t live_bytes_ = 0;
  std::optional<EntryHeader> live_keyframe_;
  bool is_inside_bundle_ = false;
  SlotPicker slots_;

  uint64_t idle_version_ = 0;  // of the last stance that needed no deck
  MachineTime joins_until_ = MachineTime::min();
  std::optional<ClusterTime> due_;  // the first slot of the stance that its deck has ready

  FrameRate rate_;
  ClusterTime last_slot_{};  // that has been passed, or asked of the deck
  size_t slots_at_deck_ = 0;
  uint64_t frames_shown_ = 0;
  Group held_;                              // while returning: the live frames from that keyframe on
  std::optional<EntryHeader> returned_at_;  // and that keyframe

  std::array<std::optional<SilenceFiller>, kMaxTracks> sounds_;  // of the tracks that readers have
  std::array<bool, kMaxTracks> is_replayed_{};                   // its last sound was not the live camera's
  std::array<Camera, kMaxTracks> tracks_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  std::unique_ptr<DeckLine> deck_;
};

}  // namespace framealign::media
