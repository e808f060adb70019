#pragma once

#include <deque>
#include <set>

#include "media/framing/sound_framer.h"
#include "media/in/picture_track.h"
#include "media/timing/sound_timer.h"

namespace framealign::media {

// Carries one stock encoder's stream to the agent. It shares nothing, so a process can run many, each on a thread with
// a publisher of its own.
class Ingest final : private PieceSink {
 public:
  // Fails if the input's address cannot be used. `publisher` must outlive it.
  static Result<std::unique_ptr<Ingest>> open(IngestOptions options, Publisher& publisher);
  Ingest(IngestOptions options, Publisher& publisher);

  // Until the input ends, or `keep_going` says no. It then hands over all that it holds.
  Result<> run(const KeepWaiting& keep_going);
  // From within `keep_going`. The declared delay counts only for its difference from the first.
  void trim(Duration offset, std::optional<Duration> declared_delay);

 private:
  struct SoundTrack {
    TrackOutlet outlet;
    std::optional<SoundFramer> framer;
    MachineTime last_piece{};
  };

  void add(const Piece& piece) override;
  void refuse(size_t track, const std::string& cause) override;
  void remark(const std::string& text) override;
  void note_connected() override { pictures_.note_encoder_alive(); }
  void note_writer(bool is_there) override { pictures_.note_encoder_gone(!is_there); }
  void note_cipher(bool hides_changes) override;
  void note_path(const PathFacts& path) override {
    if (options_.timing.declared_delay) options_.path.note_connection(path);
  }
  void note_backlog() override;
  void note_silence() override;
  void end_of_stream() override;

  SoundTrack* sound_track(size_t track);
  void add_sound(const Piece& piece, SoundTrack& track);
  void send_sound(MachineTime now);
  void end_sound();
  void close_sound();  // its timeline may go on
  void tend();
  void advise();
  void note(Result<> result);

  IngestOptions options_;
  Publisher& publisher_;
  Host& host_;
  std::unique_ptr<Input> input_;
  StampReader stamps_;
  PictureTrack pictures_;
  std::deque<SoundTrack> sounds_;
  std::optional<SoundTimer> sound_timer_;
  std::optional<MachineTime> sound_since_;  // with no piece of a picture
  bool sound_is_alone_ = false;
  std::set<std::string> remarks_;
  MachineTime next_tend_{};
  MachineTime next_report_{};
  bool advised_ = false;
  Result<> outcome_;
};

}  // namespace framealign::media
