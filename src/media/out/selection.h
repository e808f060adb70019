#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/subscriber.h"
#include "media/common/rough_mark.h"
#include "media/out/served_archive.h"

namespace framealign::media {

inline constexpr Duration kSoundShowsWithin = 300ms;  // of its camera's pictures, if it has any
// An output has no room to ask thousands of cameras for all the sound that they might have. Those after so many are
// asked for one track, and for others by Feed::expect().
inline constexpr size_t kCamerasAskedForAllSound = 512;

// Which cameras serve, record or clip takes, and from which cluster.
struct Selection {
  std::vector<std::string> cameras;
  bool with_sound = true;
  OutputOptions output;  // with its name, nodes and clock
  HostOptions host;
  std::shared_ptr<ServedArchive> archive;  // if those two lead to one, in place of a cluster

  struct Place {
    size_t camera = 0;
    size_t track = 0;

    Place for_format(uint32_t format) const;  // sound that is named as a camera must not take the place of a picture
  };
  // Of every name to subscribe to. Fails for a bad or repeated name.
  Result<std::map<std::string, Place>> places() const;
  Identity identity() const;                                  // of its key
  bool selects(const std::string& camera) const;              // by name or by pattern
  bool has_with_its_picture(const std::string& sound) const;  // so a file of its own would only take it from there
};

// A subscriber to a selection, until SIGINT or SIGTERM.
class Feed {
 public:
  // `options` starts as the selection's own.
  // It asks for the tracks in `absent` only once it is told to expect them.
  static Result<std::unique_ptr<Feed>> open(const Selection& selection, OutputOptions options,
                                            const std::set<std::string>& absent = {});

  // Null after a short wait, so that the caller can look about. It logs what keeps frames from coming.
  const Group* next();
  // Stops asking for the sound that has not come so far. A complete output waits some seconds
  // for a camera that does not exist, in case its first frames are still in an encoder.
  void drop_absent_sound();
  // This camera exists. If it is sound that was dropped as absent, it is asked for again, and owed from `since`.
  Result<> expect(const std::string& name, ClusterTime since);
  uint32_t rough_ms(const std::string& camera) const;  // 0 unless it is rough
  bool stopping() const { return signals_caught_ > 0; }
  bool stopping_at_once() const { return signals_caught_ > 1; }
  Selection::Place place_of(const Camera& camera) const { return places_.at(camera.name); }
  void wait_until(MachineTime time);  // without taking a group
  void log_problem() { subscriber_->log_problem(); }
  Output& output() { return subscriber_->output(); }
  RealHost& host() { return subscriber_->host(); }

 private:
  bool asks_at_once(const std::string& name, Selection::Place place);
  void note_roughness(const Frame& frame);

  std::map<std::string, Selection::Place> places_;
  std::unique_ptr<Subscriber> subscriber_;
  std::unique_ptr<WatchHandle> signals_;
  std::set<std::string, std::less<>> unheard_;
  std::set<std::string> absent_;
  std::map<std::string, RoughMark> rough_;
  int signals_caught_ = 0;
};

}  // namespace framealign::media
