#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "media/framing/packet.h"

namespace framealign::media {

inline constexpr size_t kTsPacketBytes = 188;
inline constexpr std::byte kTsSync{0x47};

struct TsHeader;

// Stands before libavformat's demuxer. It takes out doubled packets and those of a PES packet whose start is lost, and
// it notes what the demuxer does not pass on.
class TsCleaner {
 public:
  struct PesNotes {
    int64_t position = 0;
    Arrival arrival;              // of its last packet
    std::optional<uint64_t> pcr;  // at 90 kHz
    bool after_loss = false;
    bool near_loss = false;  // of another PID's packets
    MachineTime tables_came{};
    bool after_restart = false;  // of its muxer
    bool has_length = false;
    int64_t bytes_to_come = 0;  // by that length
    bool is_followed = false;   // by the next, with nothing lost between
    bool padded = false;        // so its sender ended it there
    bool cut_short = false;     // or may be
    bool is_ours = false;       // and most likely stays empty
  };

  void add(ByteView bytes, Arrival arrival);
  void add_datagram(ByteView bytes, Arrival arrival);
  // RTP's senders fill each datagram, so the end of a PES packet waits for whatever comes next. That wait counts as
  // `buffered`, unless the stream is stuffed, and so has none.
  void add_from_rtp(ByteView bytes, Arrival arrival);
  void note_loss();  // of any number of packets, which counters of four bits may not show
  // The demuxer holds a PES packet with no length until the next begins. So an empty one follows each that its sender
  // had ended by this time.
  void push_out_packets(MachineTime ended_by);
  bool between_packets() const { return unread_.empty(); }
  bool may_be_inside_pes(int pid) const;  // whose end waits in a sender that fills its datagrams

  size_t read(std::span<std::byte> into);  // up to any break
  // The demuxer does not notice when a PID changes its codec, so a new one must take over here.
  bool at_break() const { return !breaks_.empty() && breaks_.front() == read_position_; }
  void start_reading();  // for a new demuxer
  // About the PES packet that starts at this byte of what the demuxer has read. Call it in each PID's order.
  std::optional<PesNotes> take(int pid, int64_t position);

 private:
  struct Stream {
    std::array<std::byte, kTsPacketBytes> last{};
    unsigned next_counter = 0;  // as we pass it on
    bool lost = false;
    uint64_t losses_before = 0;  // of any PID, when its last PES packet began
    bool skipping = false;
    size_t packets = 0;                    // of this PES packet so far
    std::optional<MachineTime> last_came;  // the last datagram of RTP that ended within it
    MachineTime heard_at = MachineTime::max();
    std::deque<PesNotes> notes;

    void lose();
  };

  void add_packet(ByteView packet, Arrival arrival);
  void add_to_stream(Stream& stream, const TsHeader& header, ByteView packet, Arrival arrival);
  void count_toward_length(PesNotes& notes, ByteView payload);
  bool shows_a_restart(const Stream& stream, const TsHeader& header, MachineTime now) const;
  void follow_table_counter(const TsHeader& header, MachineTime now);
  void add_table(ByteView packet, ByteView payload);
  std::optional<size_t> place_in_its_stream(ByteView packet) const;
  int64_t end_position() const { return read_position_ + static_cast<int64_t>(clean_.size() - read_); }

  std::vector<std::byte> unread_;
  std::vector<std::byte> clean_;
  size_t read_ = 0;  // of `clean_`
  int64_t read_position_ = 0;
  int64_t origin_ = 0;
  std::deque<int64_t> breaks_;
  std::map<int, Stream> streams_;           // those of PES packets
  std::map<int, uint64_t> kinds_;           // by PID
  std::map<int, unsigned> table_counters_;  // the last, by PID
  MachineTime tables_came_{};
  uint64_t losses_ = 0;
  bool is_stuffed_ = false;
  std::vector<std::byte> association_table_;
  struct Datagram {
    uint64_t hash = 0;
    std::optional<size_t> place;
  };
  std::array<Datagram, 8> recent_datagrams_{};
  size_t datagrams_ = 0;
};

}  // namespace framealign::media
