#pragma once

#include <deque>

#include "media/framing/parameter_sets.h"
#include "media/framing/picture_cutter.h"
#include "media/framing/stamp_filler.h"

namespace framealign::media {

// Makes one track's pieces into frames that are whole, stamped, and know whether they are keyframes. A pair of fields
// is one frame.
class PictureFramer {
 public:
  PictureFramer(Codec codec, bool trust_habit);

  void add(const Piece& piece, std::deque<Packet>& out);
  void pause(std::deque<Packet>& out);   // nothing more comes for now
  void finish(std::deque<Packet>& out);  // or ever

  Codec codec() const { return codec_; }
  bool has_parameter_sets() const { return sets_.usable(); }

 private:
  void await_tables(const Piece& piece, std::vector<CutPicture>& pictures);
  void take(std::vector<CutPicture> pictures, std::deque<Packet>& out);
  bool is_key(const PictureHead& head, const CutPicture& picture);
  void release_first_field(std::deque<Packet>& out);

  Codec codec_;
  PictureCutter cutter_;
  PictureParser parser_;
  ParameterSets sets_;
  SeiTimeReader sei_{codec_};
  StampFiller filler_;
  std::vector<CutPicture> unproved_;  // since a pause that may have been an outage
  MachineTime middle_of_pause_{};
  MachineTime last_arrival_{};
  std::optional<StampFiller::Frame> first_field_;
  int64_t since_marked_key_ = 0;
  int64_t longest_gop_ = 0;
  int64_t marked_keys_ = 0;
  bool lost_ = false;
};

}  // namespace framealign::media
