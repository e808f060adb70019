#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "agent/capture/camera_feed.h"

namespace framealign {

// One encoder's connection: checks what it sends, and routes that to its cameras.
class EncoderLink final : public Link::Handler {
 public:
  using FindFeed = std::function<Result<CameraFeed*>(const std::string& camera)>;
  using Closed = std::function<void(const Link& link)>;
  using Parted = std::function<void(const std::string& camera, bool on_purpose)>;

  EncoderLink(const IntakeContext& context, std::unique_ptr<Link> link, FindFeed find_feed, Closed closed,
              Parted parted);

  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;
  void tick(MachineTime now);
  void ask_to_hand_over();
  bool is_handing_over(MachineTime now) const;  // a camera that it will keep has yet to reach a keyframe
  void hang_up();                               // once it has been told the names of its last frames
  bool closed() const { return !link_; }
  void report_refusals(std::vector<CameraReport>& reports) const;  // of names that are busy on this machine
  const FramesExpected& expected() const { return expected_; }

 private:
  struct Slot {
    OpenCamera camera;
    CameraFeed* feed = nullptr;
    EncoderSession* take =
        nullptr;  // null while the name is busy here, as when a restarted encoder overtakes its old link
    std::string refusal;
    std::string doubt;
    MachineTime last_frame_at = MachineTime::min();
  };

  Result<> greet(const Message& message);
  Result<> handle(const OpenCamera& camera, Bytes& payload);
  Result<> handle(const Anchor& anchor, Bytes& payload);
  Result<> handle(const EncodedFrame& frame, Bytes& payload);
  Result<> handle(const Doubt& doubt, Bytes& payload);
  Result<> handle(const CloseCamera& camera, Bytes& payload);
  Result<> handle(const HandOverOffer& offer, Bytes& payload);
  Result<> handle(const AskHouseTime& question, Bytes& payload);
  Result<> handle(const ExpectFrames& frames, Bytes& payload);
  Result<> handle(const Goodbye& goodbye, Bytes& payload);
  static Result<> handle(const Heartbeat& /*heartbeat*/, Bytes& /*payload*/) { return {}; }
  Result<Slot*> find_slot(uint32_t number);
  bool attach(Slot& slot);
  void detach(Slot& slot, bool on_purpose);
  void refuse(const std::string& reason);

  const IntakeContext& context_;
  Host& host_ = context_.host;
  std::unique_ptr<Link> link_;
  FindFeed find_feed_;
  Closed closed_;
  Parted parted_;
  MachineTime connected_;
  bool greeted_ = false;
  bool can_hand_over_ = false;
  std::map<uint32_t, Slot> slots_;
  std::map<std::string, RunId> last_runs_;  // of the cameras that it has closed
  FramesExpected expected_;
  bool reads_promptly_ = false;
};

}  // namespace framealign
