#pragma once

#include <memory>
#include <string>

#include "media/in/camera_run.h"
#include "media/in/ingest_options.h"

namespace framealign::media {

// One track's camera at the agent, run after run, and what the log says of it. A refusal is a run with no frames, so
// that the status page has its cause.
class TrackOutlet {
 public:
  TrackOutlet(Publisher& publisher, const IngestOptions& options, size_t track);

  Result<> start_run(uint32_t format, FrameRate rate, int reorder_depth, bool continues = false);
  Result<> send(TimedBundle bundle, const CameraRun* picture = nullptr);
  // After a loss. Such frames go into a run of their own, at about their times, unless the track has had none yet.
  Result<> send_undecodable(Packet frame);
  void note_transport(bool may_hide_loss) { camera_.may_hide_loss = may_hide_loss; }  // for the next run
  void note_cipher(bool hides_changes) { camera_.may_be_altered = hides_changes; }    // so is this
  // The encoder may hold frames that it had by `until`. Zero: it holds none.
  void note_holding(MachineTime until, MachineTime now);
  void note_still();  // in place of that: its encoder holds nothing, though its run stays open
  bool was_prompt() const { return was_prompt_; }  // the last frame came before the next can have been captured
  void end_run();
  Result<> refuse(const std::string& cause);  // ends any run
  void tend(MachineTime now);                 // about once a second

  const CameraRun* run() const { return refusal_.empty() ? run_.get() : nullptr; }
  bool refused() const { return !refusal_.empty(); }
  const std::string& refusal() const { return refusal_; }

 private:
  std::pair<Severity, std::string> describe(MachineTime now) const;

  Publisher& publisher_;
  const Trim& trim_;
  const PathGrowth& path_;
  OpenCamera camera_;
  bool is_picture_;
  Basis basis_;
  Genlock genlock_;  // of pictures
  std::string source_;
  std::unique_ptr<CameraRun> run_;
  std::string refusal_;
  MachineTime last_used_{};
  MachineTime silence_ended_{};
  Duration last_delay_{};
  MachineTime last_capture_{};
  MachineTime next_word_{};
  bool was_prompt_ = false;
  std::string reported_;
  Duration reported_delay_{};
};

}  // namespace framealign::media
