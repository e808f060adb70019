#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "agent/uplink/run_book.h"
#include "agent/uplink/spool_lineage.h"
#include "agent/uplink/store_link.h"
#include "cluster/links/member_links.h"
#include "time/clock/jump_log.h"

namespace framealign {

// Tells a few nodes of this source's manifest and watermark. They tell the others.
class Announcer {
 public:
  struct Outlook {
    SpoolLineage* lineage = nullptr;  // null without a spool
    std::span<const LastWord> last_words;
    bool has_listed_the_spool = false;
    bool spool_unusable = false;
    ClusterTime began{};
    ClusterTime through{};
    ClusterTime present{};  // at the latest; zero if unknown
    std::vector<ExpectedFrames> expected;
    std::set<std::string> stills;
  };

  Announcer(SourceId source, std::string machine, const RunBook& book, const View& view,
            const MemberLinks<StoreLink>& stores, MachineTime now)
      : book_(book),
        view_(view),
        stores_(stores),
        began_(now),
        manifest_{.source = source, .machine = std::move(machine)} {}

  void note_key(std::vector<std::string> cameras);
  void expect_cameras(std::vector<std::string> names);
  void note_time(const ClockReading& reading, MachineTime now) { jumps_.note(reading, now); }
  void maintain(const Outlook& outlook, MachineTime now);  // each tick
  void say_goodbye(const Outlook& outlook, MachineTime now);
  bool on_called_closed(const CalledClosed& called);  // whether that was news
  void on_reminders(const HoldReminders& reminders);
  void on_kept(const CatalogKept& kept);
  void inherit_holds(const HoldReminders& reminders);
  HoldReminders open_holds() const;
  // Watermarks are numbered by the millisecond, so that a note can say how far they will have come.
  LastWord last_word_by(MachineTime time) const;

 private:
  struct Told {
    uint32_t connection = 0;
    uint64_t version = 0;
  };

  void revise(const Outlook& outlook, MachineTime now);
  std::vector<StoreLink*> listeners() const;
  void note_what_may_begin();
  void remind(StoreLink& store) const;
  void tell(const std::vector<StoreLink*>& stores, const Outlook& outlook, MachineTime now);

  const RunBook& book_;
  const View& view_;
  const MemberLinks<StoreLink>& stores_;
  MachineTime began_;
  Manifest manifest_;  // as last published, except for what `has_news_` stands for
  CatalogRecord record_;
  JumpLog jumps_;
  std::vector<std::string> key_cameras_{"*"};
  std::set<std::string, std::less<>> expected_cameras_;
  bool has_news_ = true;
  bool lists_all_ = true;
  uint64_t book_edition_ = 0;
  uint64_t closing_version_ = 0;  // the first that closes its predecessors
  uint64_t kept_version_ = 0;     // on some node's disk
  uint64_t last_watermark_ = 0;
  std::map<const StoreLink*, Told> told_;
  std::map<HoldId, Hold> holds_;
  MachineTime next_revision_;
  MachineTime next_watermark_;
};

}  // namespace framealign
