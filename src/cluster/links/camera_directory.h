#pragma once

#include <map>
#include <set>
#include <string>

#include "base/wire/show_messages.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign {

// Keeps asking every node which cameras it has, for an output that takes them by pattern. It hears only of those that
// its key may watch.
class CameraDirectory {
 public:
  static constexpr Duration kAskInterval = 500ms;

  CameraDirectory(Host& host, std::string name);

  // Call it a few times a second. It asks for the cameras that have had frames at or after `since`.
  void maintain(const View& view, ClusterTime since);
  std::set<std::string> names() const;
  // The names include every camera that a working node had by then. Empty until those nodes have answered.
  std::optional<MachineTime> complete_at() const;
  // So many members have never answered that they may have all copies of a camera.
  bool may_have_missed_cameras() const;
  // No node has heard a machine since then, so it may have cameras that none knows of.
  std::optional<MachineTime> silent_since() const;
  // That counts a silence only while the machine's clock could coast. This is the start of the latest, however old.
  std::optional<MachineTime> last_lost_machine_at() const;

 private:
  class Source : public NodeLink {
   public:
    using NodeLink::NodeLink;
    void ask(ClusterTime since, MachineTime now);

    std::vector<std::string> names;
    std::optional<MachineTime> names_asked_at;
    std::vector<MachineSilence> silent;  // by that answer
    std::vector<MachineSilence> long_silent;
    std::vector<uint64_t> heard;

   private:
    void on_up() override { asked_at_.reset(); }
    Result<> handle(Message& message) override;
    std::optional<MachineTime> asked_at_;  // and not yet answered
  };

  std::map<uint64_t, MachineTime> unheard_machines(bool however_long) const;

  Host& host_;
  Hello hello_;
  MemberLinks<Source> sources_;
};

}  // namespace framealign
