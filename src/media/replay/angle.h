#pragma once

#include "media/replay/projector.h"
#include "playout/tape/tape_loader.h"

namespace framealign::media {

// What a camera shows at one moment. It has a picture or a problem, or else it is not known yet.
struct Sight {
  Picture picture;
  EntryHeader frame;  // of the picture
  std::string problem;

  bool is_pending() const { return !picture && problem.empty(); }
};

// One camera's pictures and sound, around a position that moves.
class Angle {
 public:
  explicit Angle(const std::string& camera);

  struct Course {
    ClusterTime position{};
    double speed = 0;  // 0 in a pause
    ClusterTime out{};
  };

  // Has the loader fetch the next span that it needs, if there is one.
  bool load(TapeLoader& loader, const View& view, const Course& course, MachineTime now);
  void take_live(Entry frame);                      // in place of that
  bool decode(ClusterTime position, double speed);  // one frame, if that is of any use

  Sight look(ClusterTime position) const;
  const std::string& camera() const { return pictures().track(); }
  const Tape& pictures() const { return *tapes_.front(); }
  const Tape& track(size_t number) const { return *tapes_.at(number); }

 private:
  using Span = std::pair<ClusterTime, ClusterTime>;

  bool knows_picture_at(ClusterTime time) const;
  bool lacks_lead_in(const Entry& frame) const;
  std::optional<Span> next_span(const View& view, const Course& course) const;

  TapeLoader::Tapes tapes_;
  Projector projector_;
  ClusterTime asked_through_{};
  MachineTime asked_at_;
};

}  // namespace framealign::media
