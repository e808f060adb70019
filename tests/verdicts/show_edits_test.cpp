#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "apps/show/show_holds.h"
#include "apps/verdicts/finish_inquiry.h"
#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "show/rig.h"

// A show file is edited at random, while its gateway runs, is stopped or has crashed. Each camera stays in some
// recording, so each frame must be in some folder at the end, and only the last recordings may have holds.
namespace framealign::rig {
namespace {

using show::RecorderState;
using show::Task;

struct Folder {
  MemoryFolder files;
  std::vector<Term> terms;
  ClusterTime end{};
};

// Stands in for `record`, which needs real files.
class Recorder {
 public:
  Recorder(Host& host, const std::vector<Address>& nodes, Task task, Folder& folder, bool is_retired)
      : task_(std::move(task)),
        is_retired_(is_retired),
        folder_(folder),
        reader_(LedgerReader::open(host, {.name = task_.name, .nodes = nodes}, [] {}).value()),
        keeper_(host, hold_id_of(task_), task_.name),
        ticks_(host, 500ms, [this, &host] { copier_ ? checkpoint() : begin(host); }) {}

  void select(const Task& task) {
    task_ = task;
    const ClusterTime since = copier_->written_through();
    select_cameras(folder_.terms, cameras_of(task), now(), since, occasion_at(reader_->view(), since));
    copier_->set_terms(folder_.terms);
  }
  void pause() { copier_->pause_at(folder_.end = now()); }
  void end() { copier_->end_at(folder_.end = now()); }

 private:
  ClusterTime now() const { return reader_->now().value().estimate; }

  void begin(Host& host) {
    const View& view = reader_->view();
    keeper_.maintain(view);
    if (!keeper_.knows_earlier_word() || !reader_->now()) return;
    const Hold word = keeper_.earlier_word().value();
    const bool is_new = folder_.terms.empty();
    if (word.is_open() && (is_new || word.state == HoldState::expected))
      take_on(folder_.terms, debts_left_by(word, cameras_of(task_)), view);
    if (is_retired_) {
      folder_.end = std::max(folder_.end, word.to);
    } else {
      const ClusterTime since = std::max(word.from, word.written_through);
      select_cameras(folder_.terms, cameras_of(task_), now(), since, occasion_at(view, since));
    }
    copier_ =
        std::make_unique<Copier>(host, *reader_, &keeper_, folder_.files, folder_.files, CopierOptions{folder_.terms});
    if (folder_.end != ClusterTime{}) copier_->end_at(folder_.end);
  }
  void checkpoint() { EXPECT_TRUE(copier_->checkpoint(copier_->outlook() == Copier::Outlook::whole)); }

  Task task_;
  bool is_retired_;
  Folder& folder_;
  std::unique_ptr<LedgerReader> reader_;
  HoldKeeper keeper_;
  std::unique_ptr<Copier> copier_;
  Ticker ticks_;
};

class ShowEdits : public testing::TestWithParam<int>, protected Rig {
 protected:
  struct Gateway {
    Gateway(Host& host, std::vector<Address> nodes)
        : follower(host, std::move(nodes), Hello{.name = "truck"}, [] {}),
          holds(host, "truck"),
          upkeep(host, 50ms, [this, &host] {
            follower.maintain(host.now());
            holds.maintain(follower.view());
          }) {}
    ViewFollower follower;
    show::ShowHolds holds;
    Ticker upkeep;
  };
  struct Take {
    Task task;
    Folder* folder = nullptr;  // null once it is archived
    std::unique_ptr<Recorder> recorder;
  };

  size_t draw(size_t choices) { return random_() % choices; }
  std::vector<Address> nodes() const { return {seats[0].computer->address(), seats[1].computer->address()}; }

  static Task with_cameras(Task task, const std::vector<std::string>& cameras) {
    task.words = {"--"};
    task.words.insert(task.words.end(), cameras.begin(), cameras.end());
    return task;
  }
  Task new_recording(const std::vector<std::string>& cameras) {
    const std::string name = fmt::format("iso{}", ++names_);
    return with_cameras(
        {.name = name, .machine = "truck", .runner = Runner::gateway, .command = "record", .place = name}, cameras);
  }

  void edit() {
    std::swap(show_[draw(show_.size())], show_.front());
    Task& task = show_.front();
    std::vector<std::string> cameras = cameras_of(task);
    std::swap(cameras[draw(cameras.size())], cameras.back());
    const size_t kind = draw(4);
    if (kind == 0 && cameras.size() > 1) {
      task = with_cameras(task, {cameras.begin(), cameras.end() - 1});
      show_.push_back(new_recording({cameras.back()}));
    } else if (kind == 1 && show_.size() > 1) {
      // Only a new recording can take on what one that never began was owed.
      const bool in_place = draw(2) == 0 && !has_one_that_never_began_;
      std::ranges::copy(cameras_of(show_.back()), std::back_inserter(cameras));
      task = in_place ? with_cameras(task, cameras) : new_recording(cameras);
      show_.pop_back();
    } else if (kind == 2 && cameras.back().ends_with('*')) {
      cameras.back().back() = '1';
      cameras.emplace_back(cameras.back()).back() = '2';
      task = with_cameras(task, cameras);
    } else {
      task.place = fmt::format("disk{}", ++names_);
    }
  }

  void stop_gateway(bool is_clean) {
    for (auto& [id, take] : takes_) {
      if (is_clean) take.recorder->pause();
    }
    world.run_for(5s);
    truck_.lose_power();
    gateway_.reset();
    for (auto& [id, take] : takes_) {
      take.recorder.reset();
      if (draw(2) == 0) take.folder = nullptr;
    }
    world.run_for(5s);
    truck_.restore_power();
  }

  void read_show_file() {
    if (!gateway_) {
      gateway_ = std::make_unique<Gateway>(truck_.start_process(), nodes());
      gateway_->holds.recall(last_read_);
    }
    gateway_->holds.follow(show_, last_read_ = show_);
    for (const auto& [id, take] : takes_)
      gateway_->holds.note(id, take.recorder ? RecorderState::recording : RecorderState::stopped);
    world.run_for(2s);
    for (const Task& task : show_) ASSERT_TRUE(gateway_->holds.may_start(hold_id_of(task)));
  }

  void start(Take& take, bool is_retired = false) {
    if (take.folder == nullptr) take.folder = &folders_.emplace_back();
    take.recorder = std::make_unique<Recorder>(truck_.start_process(), nodes(), take.task, *take.folder, is_retired);
    gateway_->holds.note(hold_id_of(take.task), is_retired ? RecorderState::finishing : RecorderState::recording);
  }

  void start_recordings(bool may_fail) {
    has_one_that_never_began_ = false;
    for (const Task& task : show_) {
      if (!takes_.contains(hold_id_of(task)) && may_fail && draw(4) == 0) {
        has_one_that_never_began_ = true;
        continue;
      }
      Take& take = takes_[hold_id_of(task)];
      take.task = task;
      if (take.folder != nullptr) take.folder->end = {};
      take.recorder ? take.recorder->select(task) : start(take);
    }
    world.run_for(3s);
  }

  void finish_former_recordings() {
    const auto is_former = [this](const auto& each) {
      return std::ranges::count(show_, each.first, show::hold_id_of) == 0;
    };
    for (auto& [id, take] : takes_ | std::views::filter(is_former)) {
      if (take.recorder) {
        take.recorder->end();
        continue;
      }
      const auto arrears = [&] { return gateway_->holds.arrears_of(id); };
      ASSERT_TRUE(world.run_until([&] { return arrears() == Arrears::none || arrears() == Arrears::some; }, 10s));
      if (arrears() == Arrears::some) start(take, true);
    }
    world.run_for(9s);
    for (auto& [id, take] : takes_ | std::views::filter(is_former)) gateway_->holds.note(id, RecorderState::absent);
    std::erase_if(takes_, is_former);
  }

  size_t frames_in_no_folder(const Machine& machine, const std::string& camera, uint64_t first) {
    std::set<uint64_t> lacked;
    for (uint64_t frame = first; frame < machine.frames_handed(); ++frame) lacked.insert(machine.hash_of_frame(frame));
    for (const Folder& folder : folders_) {
      if (!folder.files.files().contains(camera)) continue;
      for (const auto& frame : folder.files.files().at(camera)) lacked.erase(frame.handed.entry.header.hash);
    }
    return lacked.size();
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  sim::Computer& truck_ = world.add_computer("truck");
  int names_ = 0;
  std::vector<Task> show_{new_recording({"a*", "b*"})};
  std::vector<Task> last_read_;
  bool has_one_that_never_began_ = false;
  std::deque<Folder> folders_;
  std::unique_ptr<Gateway> gateway_;
  std::map<HoldId, Take> takes_;
};

TEST_P(ShowEdits, LoseNoFrameAndLeaveNoHold) {
  Machine& machine = on_air(add_machine("a1"));
  machine.frame_bytes = 200;
  for (const char* camera : {"a2", "b1", "b2"}) machine.add_camera(camera);
  world.run_for(5s);
  const uint64_t first = machine.frames_handed() + 10;
  read_show_file();
  start_recordings(true);
  for (int left = 8; left > 0; --left) {
    const size_t how = draw(3);
    if (how > 0) stop_gateway(how == 1);
    for (size_t edits = draw(4); edits > 0; --edits) edit();
    read_show_file();
    start_recordings(left > 1);
    finish_former_recordings();
  }
  machine.stop_encoder();
  const FinishInquiry inquiry(truck_.start_process(), nodes(), {});
  EXPECT_TRUE(world.run_until([&] { return inquiry.verdict().safety == Safety::safe; }, 20s))
      << testing::PrintToString(inquiry.verdict().awaited) << testing::PrintToString(inquiry.verdict().losses);
  for (const char* camera : {"a1", "a2", "b1", "b2"})
    EXPECT_EQ(frames_in_no_folder(machine, camera, first), 0) << camera;
  for (const Seat& seat : seats) EXPECT_EQ(seat.node->report().holds.size(), show_.size());
}

INSTANTIATE_TEST_SUITE_P(Drawn, ShowEdits, testing::Range(0, 24));

}  // namespace
}  // namespace framealign::rig
