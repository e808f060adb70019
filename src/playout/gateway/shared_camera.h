#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/wire/store_messages.h"

namespace framealign {

struct DeliveredFrame {
  Delivery message;
  Bytes payload;
};

// One output's subscription to a camera at one store.
class CameraTap {
 public:
  virtual ~CameraTap() = default;
  virtual uint64_t output() const = 0;
  virtual const Advance& credit() const = 0;    // the latest on its link
  virtual MachineTime last_answer() const = 0;  // to a request on its link; a store that cannot hear still pushes

  virtual void allow_pushing(bool allowed) = 0;  // whether its store may be the output's source
  virtual void ask_store(const Fetch& request) = 0;
  virtual void give_output(const DeliveredFrame& frame) = 0;
};

// Makes each frame of one camera cross the network once, however many live outputs want it.
//
// One output leads: the one with the shortest delay that the camera can meet, then the highest priority. It gets
// the camera just as if it were alone, so only one output judges the network and sheds. Stores only tell the others
// what they have. Those then fetch every frame, and are answered here with what the leader, or the first of them to
// ask, has been sent.
class SharedCamera {
 public:
  void add(CameraTap& tap);
  void remove(CameraTap& tap);
  bool unused() const { return taps_.empty(); }

  void fetch(CameraTap& tap, const Fetch& request, MachineTime now);
  // Returns whether the frame answers a request.
  bool on_delivered(const CameraTap& from, const DeliveredFrame& frame, MachineTime now);
  void on_left_out(const CameraTap& from, const Delivery& header);
  void on_refused(const CameraTap& from, Range range);  // its store will not send these payloads
  void maintain(MachineTime now);

 private:
  struct Ask {
    CameraTap* tap = nullptr;
    Fetch request;  // for this one frame
    MachineTime time;
    bool sent = false;
  };
  using Asks = std::vector<Ask>;
  struct Kept {
    DeliveredFrame frame;
    MachineTime arrived;
    ClusterTime instant() const { return frame.message.header.instant; }
  };

  void review_sharing();
  Duration least_age() const;
  void note_leader_reached(Position position);
  bool left_to_leader(const CameraTap& tap, Position position) const;
  bool must_send(const Asks& earlier, const CameraTap& tap, Position position) const;
  void send_unsent(Asks& asks, Position position);
  static void send(Ask& ask);
  void withdraw(const CameraTap& tap, Position from, Position to);

  std::vector<CameraTap*> taps_;
  bool shared_ = false;
  std::optional<uint64_t> leader_;
  std::optional<Position> leader_reached_;
  std::map<Position, Kept> kept_;
  std::map<Position, Asks> open_;
};

}  // namespace framealign
