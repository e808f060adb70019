#pragma once

#include "apps/show/shell.h"
#include "base/wire/hold.h"
#include "cluster/links/member_links.h"
#include "cluster/links/node_link.h"

namespace framealign::show {

// The hold of a recording that has ended for good, as the nodes had it.
struct LastWord {
  Hold hold;
  ClusterTime read_at{};
  FRAMEALIGN_FIELDS(hold, read_at)

  // Whether a node's copy is from before this. Versions alone cannot tell, since an old disk takes them back too.
  bool outdates(const Hold& copy) const;
};

// No recorder speaks for an ended recording, so its gateway repeats the last word to any node that returns without it.
class LastWords {
 public:
  static constexpr size_t kMost = 256;
  static constexpr size_t kMostBytes = size_t{4} << 20;

  LastWords(Shell& shell, std::filesystem::path file, Hello hello);

  void load();  // what the last gateway kept
  void keep(LastWord word);
  void forget(HoldId id);           // it is in the show again
  void maintain(const View& view);  // call it a few times a second

 private:
  // Asks its node about each hold in turn, whenever it connects.
  class Prompter : public NodeLink {
   public:
    Prompter(LastWords& owner, const Address& address);

   private:
    void on_up() override;
    Result<> handle(Message& message) override;
    void ask_next();

    LastWords& owner_;
    std::vector<HoldId> unanswered_;  // the open question is of the last
  };

  void save();

  Shell& shell_;
  std::filesystem::path file_;
  Hello hello_;
  std::vector<LastWord> words_;  // oldest first
  std::optional<MemberLinks<Prompter>> prompters_;
};

}  // namespace framealign::show
