#include "apps/show/show_share.h"

#include "verdicts/held_show.h"

// What a gateway tells its recorders of an edit that no node has heard of.
namespace framealign::rig {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using Words = std::vector<std::string>;

class IdleRecorder final : public show::Child {
 public:
  explicit IdleRecorder(Words& told) : told_(told) {}
  bool tell(const Words& words) const override { return told_ = words, true; }
  bool has_answered() const override { return true; }
  void signal(int /*number*/) const override {}
  void drop_priority() const override {}
  void let_go() override {}
  Kept keep() override { return {}; }
  bool group_has_gone() const override { return false; }
  std::optional<Ending> ending() override { return std::nullopt; }

 private:
  Words& told_;
};

class UnheardEdit : public HeldShow, show::Shell {
 protected:
  UnheardEdit() {
    share_.begin_reporting();
    share_.load(show::Plan{.tasks = {recording("iso", {"cam0", "cam1"})}});
    world.run_for(5s);
    truck_.cut_off();
  }
  static show::Task recording(const std::string& name, Words cameras) {
    cameras.insert(cameras.begin(), "--");
    return {.name = name,
            .machine = "truck",
            .runner = Runner::gateway,
            .command = "record",
            .words = cameras,
            .place = name};
  }
  void split() {
    share_.load(show::Plan{.tasks = {recording("iso", {"cam0"}), recording("part", {"cam1"})}});
    world.run_for(10s);
  }
  void heal() {
    truck_.heal();
    world.run_for(10s);
  }

  Host& host() override { return process_; }
  Result<std::unique_ptr<show::Child>> start(const show::Child::Options& options) override {
    return std::make_unique<IdleRecorder>(told_[options.arguments.back()]);
  }
  std::unique_ptr<show::Child> adopt(const show::Child::Kept& /*kept*/, show::Child::OnLine /*on_line*/) override {
    return nullptr;
  }
  Result<std::string> read(const std::filesystem::path& /*file*/) const override { return failure("there is none"); }
  Result<> write(const std::filesystem::path& /*file*/, std::string_view /*text*/) override {
    return is_full_ ? failure("No space left on device") : Result<>();
  }
  bool remove(const std::filesystem::path& /*file*/) override { return false; }
  bool exists(const std::filesystem::path& /*file*/) const override { return false; }
  std::filesystem::path canonical(const std::filesystem::path& path) const override { return path; }

  bool is_full_ = false;  // the gateway's own disk
  std::map<std::string, Words> told_;
  Host& process_ = truck_.start_process();
  show::ShowShare share_{*this, {.runner = Runner::gateway, .machine = "truck", .nodes = nodes()}, "", [](auto&) {}};
  Ticker upkeep_{process_, show::Supervisor::kTendInterval, [this] { share_.tend(); }};
};

TEST_F(UnheardEdit, ANewRecorderWaitsUntilItsHoldSaysWhenItWasAskedFor) {
  split();
  EXPECT_THAT(told_["iso"], Not(Contains("cam1")));
  EXPECT_THAT(told_["part"], IsEmpty());
  heal();
  EXPECT_THAT(told_["part"], Contains("cam1"));
}

TEST_F(UnheardEdit, NoCameraIsDroppedWhileItsNextRecordingIsNotedOnNoDisk) {
  is_full_ = true;
  split();
  EXPECT_THAT(told_["iso"], Contains("cam1"));
  heal();
  EXPECT_THAT(told_["iso"], Not(Contains("cam1")));
  EXPECT_THAT(told_["part"], Contains("cam1"));
}

}  // namespace
}  // namespace framealign::rig
