#pragma once

#include <deque>
#include <vector>

#include "media/framing/loss_watch.h"
#include "media/framing/packet.h"

namespace framealign::media {

// A frame or a field, in decode order.
struct CutPicture {
  std::vector<std::byte> bytes;
  std::optional<Timing> timing;  // MPEG-TS need not stamp every one
  Arrival arrival;
  bool after_loss = false;
  bool may_follow_loss = false;  // of whole pictures, which only the next tables can tell
  bool may_be_damaged = false;
  bool needs_others = false;  // as its sender says
};

// Finds where pictures end, with libavcodec's parser, and which stamp is whose. Only the start of the next picture
// proves that one has ended, so it holds each until then.
class PictureCutter {
 public:
  // With `trust_habit`, it does not hold a picture if the sender has long paused only between pictures.
  PictureCutter(Codec codec, bool trust_habit);

  void add(const Piece& piece, std::vector<CutPicture>& out);
  // Nothing more comes for now. It gives up the picture that it holds, if that seems whole.
  void pause(std::vector<CutPicture>& out);
  void finish(std::vector<CutPicture>& out);  // the same, but otherwise that picture is lost

 private:
  // A piece, by its place in `held_`.
  struct Mark {
    ptrdiff_t start = 0;
    ptrdiff_t end = 0;
    std::optional<Timing> timing;
    Arrival arrival;
    Piece::End how_it_ends = Piece::End::unknown;

    bool ends_sending() const { return how_it_ends != Piece::End::unknown; }
  };

  void add_proven(const Piece& piece, std::vector<CutPicture>& out);
  void parse_from(size_t start, std::vector<CutPicture>& out);
  ptrdiff_t snap_to_piece(ptrdiff_t end) const;
  void cut(ptrdiff_t end, std::vector<CutPicture>& out);
  void take_stamp(ptrdiff_t first, ptrdiff_t slice, ptrdiff_t end, CutPicture& picture);
  void learn_habit(ptrdiff_t slice, ptrdiff_t end);
  int slices_sent_apart(ptrdiff_t slice, ptrdiff_t end) const;
  bool seems_whole() const;
  void cut_rest(std::vector<CutPicture>& out);
  void start_afresh();

  Codec codec_;
  bool trust_habit_;
  Owned<AVCodecContext> context_;
  Owned<AVCodecParserContext> parser_;
  std::vector<std::byte> held_;
  std::deque<Mark> marks_;
  ptrdiff_t parsed_ = 0;  // where in `held_` the parser's next picture starts
  std::optional<std::pair<TimelineTime, TimelineTime>> last_stamp_;  // PTS and DTS, since a burst may share a PTS
  int pictures_ = 0;                                                 // up to what makes a habit
  bool untidy_ = false;                                              // the sender has not paused at a picture's end
  int splits_ = 0;                       // its pauses within pictures, up to what makes a habit
  ptrdiff_t least_split_ = PTRDIFF_MAX;  // the pieces before those
  ptrdiff_t greatest_split_ = 0;
  ptrdiff_t largest_picture_ = 0;
  int slices_apart_ = 0;             // if every picture has had as many
  std::optional<int> usual_slices_;  // of proven pictures; zero once they have differed
  LossWatch losses_;
  bool may_hide_loss_ = false;
  bool lost_ = false;
};

}  // namespace framealign::media
