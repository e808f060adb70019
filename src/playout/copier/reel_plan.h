#pragma once

#include <optional>
#include <span>
#include <vector>

#include "playout/copier/survey.h"

namespace framealign {

// Decides which of a camera's pieces may be handed on now, and into which reel. It decides nothing about what is kept.
//
// Pictures never pass a hole that may yet be filled, since those in the hole could then be decoded only by writing
// some twice. Their reel stays at the hole, and what lies behind goes into another, from its first keyframe.
// Sound needs nothing before it, and goes wherever the pictures of its time went.
class ReelPlan {
 public:
  static constexpr size_t kNewReel = SIZE_MAX;

  // `passes_holes` is for files that will never be continued. The arguments must outlive the plan.
  ReelPlan(const std::string& camera, const std::vector<Reel>& reels, std::span<const Piece> pieces, bool passes_holes);

  bool is_picture(const Piece& piece) const { return *piece.log == camera_; }
  // That can be decoded only once a hole before it is filled.
  bool is_behind_a_hole(const Piece& piece) const { return place_of(piece).is_behind_a_hole; }
  // Of a piece that is here: its entries up to this time may go, from the one of time `first` on.
  std::optional<ClusterTime> may_go_through(const Piece& piece, ClusterTime first) const;
  size_t reel_for_picture(const Piece& piece, const EntryHeader& first) const;
  size_t reel_for_sound(const Piece& piece, const EntryHeader& header, Sink& sink) const;
  bool follows_on(const Piece& piece, const EntryHeader& header, const Reel& reel) const;
  ClusterTime awaits_nothing_before(size_t reel) const;

  // Whether it is to be expected soon, so that it is worth holding up the camera's later frames for.
  static bool is_coming(const Piece& piece);

 private:
  struct Place {
    std::optional<size_t> reel;  // that it continues
    bool is_behind_a_hole = false;
  };

  const Place& place_of(const Piece& piece) const { return places_[static_cast<size_t>(&piece - pieces_.data())]; }
  bool is_passed(const Piece& piece) const;
  Place find_place(const Piece& piece) const;
  std::optional<size_t> reel_at(const Piece& piece, Position limit) const;
  const Piece* waiting_in(size_t reel, const std::string& log) const;
  bool waits_for_another_source(size_t reel, const Piece& sound) const;
  bool holds_up(const Piece& awaited, const Piece& piece) const;

  const std::string& camera_;
  const std::vector<Reel>& reels_;
  std::span<const Piece> pieces_;
  bool passes_holes_;
  std::vector<Place> places_;
};

}  // namespace framealign
