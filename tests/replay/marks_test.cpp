#include <gmock/gmock.h>

#include "cluster/links/mark_edit.h"
#include "cluster/links/view_follower.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr MarkId kGoal = 7;
constexpr uint64_t kAmpleDisk = uint64_t{1} << 40;

class Marks : public testing::Test, protected Rig {
 protected:
  struct Gateway {
    Gateway(Host& host, const std::vector<Address>& nodes)
        : follower(host, nodes, {.purpose = Purpose::control, .name = "desk"}, [] {}),
          book(host, "desk"),
          upkeep(host, 100ms, [this, &host] {
            follower.maintain(host.now());
            book.maintain(follower.view());
          }) {}

    ViewFollower follower;
    MarkBook book;
    Ticker upkeep;
  };

  Marks() {
    for (const Seat& seat : seats) seat.drive->size_limit = kAmpleDisk;
    machine_.frame_bytes = 160'000;
  }

  MarkBook& open_book() {
    std::vector<Address> nodes;
    for (const Member& member : live_.output->view().members) nodes.push_back(member.address);
    Host& host = world.add_computer(fmt::format("gateway{}", ++opened_)).start_process();
    MarkBook& book = gateways_.emplace_back(host, nodes).book;
    EXPECT_TRUE(world.run_until([&] { return book.can_store(); }, 20s));
    return book;
  }

  void store(const MarkBook& book, RecordVersion record) {
    EXPECT_FALSE(book.is_stored(record));
    EXPECT_TRUE(world.run_until([&] { return book.is_stored(record); }, 2s));
  }

  static MarkEdit append(MarkBook& book, MarkId mark) {
    return {book, {Playlist::kKind, kGoal}, [mark](MarkBook& its_book) {
              Playlist playlist = its_book.playlists().at(kGoal);
              playlist.items.push_back({mark, "camera"});
              its_book.put(kGoal, playlist);
              return true;
            }};
  }

  // How many are done.
  size_t advance(std::span<MarkEdit> edits, Duration most) {
    size_t done = 0;
    for (Duration time{}; time < most && done < edits.size(); time += 10ms) {
      world.run_for(10ms);
      done = std::ranges::count(edits, MarkEdit::Stage::done, &MarkEdit::advance);
    }
    return done;
  }

  std::vector<MarkId> items_at_a_new_gateway() {
    std::vector<MarkId> marks;
    for (const Playlist::Item& item : open_book().playlists().at(kGoal).items) marks.push_back(item.mark);
    return marks;
  }

  Mark play_a_goal() {
    Mark mark{"goal", "anna", {"camera"}};
    world.run_for(5s);
    const size_t first = live_.groups.size();
    world.run_for(2s);
    mark.in.time = live_.groups[first].instant;
    mark.out.time = live_.groups.back().instant;
    for (const Group& group : std::span(live_.groups).subspan(first)) {
      for (const Frame& frame : group.frames) marked_.push_back(frame.header);
    }
    return mark;
  }

  size_t frames_that_replay(const Mark& mark) {
    const Viewer& replay = add_viewer(
        {.cameras = mark.cameras, .mode = OutputMode::complete, .start = mark.in.time, .instant_picture = true});
    world.run_for(10s);
    return std::ranges::count_if(marked_,
                                 [&](const EntryHeader& each) { return replay.got(each.position(), each.hash); });
  }

  void restart(size_t seat, bool is_wiped) {
    seats[seat].computer->lose_power();
    if (is_wiped) {
      seats[seat].drive = &seats[seat].computer->add_drive(kMinRingBytes);
      seats[seat].drive->size_limit = kAmpleDisk;
    }
    start_node(seat);
  }

  Machine& machine_ = on_air(add_machine());
  Viewer& live_ = add_viewer({.cameras = {"camera"}});
  std::deque<Gateway> gateways_;
  int opened_ = 0;
  std::vector<EntryHeader> marked_;
};

TEST_F(Marks, OneThatIsStoredOutlastsItsGatewayAPowerCutAndADisk) {
  const Mark goal = play_a_goal();
  const Playlist reel{"best", "anna", {{kGoal, "camera", 0.5}}};
  MarkBook& first = open_book();
  store(first, first.put(kGoal, goal));
  store(first, first.put(kGoal, reel));
  gateways_.clear();
  for (size_t seat = 0; seat < seats.size(); ++seat) restart(seat, seat == 0);
  const MarkBook& second = open_book();
  EXPECT_THAT(second.marks(), ElementsAre(Pair(kGoal, goal)));
  EXPECT_THAT(second.playlists(), ElementsAre(Pair(kGoal, reel)));
}

TEST_F(Marks, AGatewayGivesThemBackToNodesThatAllLostTheirDisks) {
  const Mark goal = play_a_goal();
  MarkBook& first = open_book();
  store(first, first.put(kGoal, goal));
  for (size_t seat = 0; seat < seats.size(); ++seat) restart(seat, true);
  world.run_for(15s);
  gateways_.clear();
  EXPECT_THAT(open_book().marks(), ElementsAre(Pair(kGoal, goal)));
}

TEST_F(Marks, TwoGatewaysThatChangeOneAtOnceAgreeAndANodeThatMissedADeletionDoesNotUndoIt) {
  Mark goal = play_a_goal();
  MarkBook& first = open_book();
  MarkBook& second = open_book();
  first.put(kGoal, goal);
  goal.name = "offside";
  second.put(kGoal, goal);
  world.run_for(1s);
  ASSERT_EQ(first.marks().size(), 1);
  EXPECT_EQ(first.marks(), second.marks());

  seats[0].computer->lose_power();
  store(first, first.remove({Mark::kKind, kGoal}));
  start_node(0);
  world.run_for(10s);
  EXPECT_THAT(second.marks(), IsEmpty());
  EXPECT_THAT(open_book().marks(), IsEmpty());
}

TEST_F(Marks, EditsOfOnePlaylistAtSeveralGatewaysAreEachMadeOnce) {
  world.run_for(5s);
  const std::array books{&open_book(), &open_book(), &open_book()};
  store(*books[0], books[0]->put(kGoal, Playlist{"best", "anna"}));
  std::vector<MarkId> made;
  for (Duration apart = 0ms; apart <= 600ms; apart += 40ms) {
    std::vector<MarkEdit> edits;
    for (MarkBook* book : {books[0], books[1], books[2], books[0]}) {
      edits.push_back(append(*book, made.emplace_back(made.size() + 1)));
      advance(edits, apart);
    }
    ASSERT_EQ(advance(edits, 6s), edits.size()) << to_ms(apart);
  }
  EXPECT_THAT(items_at_a_new_gateway(), testing::UnorderedElementsAreArray(made));
}

TEST_F(Marks, AnEditNeedsAMajorityAndOneThatWasAbandonedHoldsUpNoOther) {
  world.run_for(5s);
  MarkBook& first = open_book();
  MarkBook& second = open_book();
  store(first, first.put(kGoal, Playlist{"best", "anna"}));
  for (const size_t seat : {0, 1}) seats[seat].computer->lose_power();
  std::array abandoned{append(first, 1)};
  EXPECT_EQ(advance(abandoned, 5s), 0);
  EXPECT_FALSE(abandoned[0].may_have_taken_effect());
  start_node(0);
  std::array later{append(second, 2)};
  EXPECT_EQ(advance(later, 20s), 1);
  EXPECT_THAT(items_at_a_new_gateway(), ElementsAre(2));
}

TEST_F(Marks, ItsFramesOutlastTheHistoryAndEachDiskInTurn) {
  const Mark goal = play_a_goal();
  MarkBook& book = open_book();
  store(book, book.put(kGoal, goal));
  gateways_.clear();
  world.run_for(3 * kDefaultHistory);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    restart(seat, true);
    world.run_for(1min);
  }
  EXPECT_EQ(frames_that_replay(goal), 100);
}

TEST_F(Marks, OneThatIsDeletedHoldsNothing) {
  const Mark goal = play_a_goal();
  MarkBook& book = open_book();
  store(book, book.put(kGoal, goal));
  store(book, book.remove({Mark::kKind, kGoal}));
  world.run_for(3 * kDefaultHistory);
  EXPECT_EQ(frames_that_replay(goal), 0);
}

TEST_F(Marks, OneNeverMakesAFullDiskRefuseNewFrames) {
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    seats[seat].drive->size_limit = 0;
    seats[seat].when_full = WhenFull::refuse;
    restart(seat, false);
    world.run_for(8s);
  }
  const Mark goal = play_a_goal();
  MarkBook& book = open_book();
  store(book, book.put(kGoal, goal));
  world.run_for(kDefaultHistory);
  EXPECT_LT(machine_.taken.size() - machine_.saved.size(), 50);
}

}  // namespace
}  // namespace framealign::rig
