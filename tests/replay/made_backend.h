#pragma once

#include <cstdlib>
#include <fstream>

#include "apps/control/control_api.h"
#include "testbed/world/world.h"

namespace framealign::control {

// Its router notes each request, its marks are in no cluster, and its clips are empty.
class MadeBackend final : public Backend {
 public:
  static constexpr ClusterTime kLive{1'800'000'000s};

  OrRefusal<ChannelAnswer> ask_router(const ChannelRequest& request) override {
    requests.push_back(request);
    return ChannelAnswer{{{.name = request.channel, .live_camera = "red", .problem = problem}}};
  }
  OrRefusal<> read_marks(const std::function<void(const MarkBook&)>& read) override {
    read(book);
    return {};
  }
  OrRefusal<> change_marks(RecordKey /*key*/, const ChangeMarks& change) override {
    return change(book).map([](RecordVersion /*stored*/) {});
  }
  ClipShop& clips() override { return clips_; }

  WebResponse ask(const Identity& key, const std::string& method, const std::string& path, const std::string& body) {
    return answer_api({.path = std::string(kApiRoot) + path, .method = method, .body = body}, key, show_, *this);
  }
  auto everything() const { return std::tuple(requests.size(), book.marks(), book.playlists(), clips_.clips().size()); }

  sim::World world{1};
  MarkBook book{world.add_computer("gateway").start_process(), "desk"};
  std::vector<ChannelRequest> requests;
  std::string problem;  // of every channel

 private:
  static Result<> cut(const Clip& clip, const std::filesystem::path& to) {
    std::filesystem::create_directory(to);
    const std::ofstream file(to / (clip.span.cameras.front() + ".mp4"));
    return {};
  }

  struct RemoveFolder {
    void operator()(const std::string* folder) const { std::filesystem::remove_all(*folder); }
  };

  std::string folder_ = std::filesystem::temp_directory_path() / "clips-XXXXXX";
  std::unique_ptr<const std::string, RemoveFolder> remover_{::mkdtemp(folder_.data()) != nullptr ? &folder_ : nullptr};
  ClipShop clips_{folder_, cut};
  Show show_{std::make_shared<Directory>(Directory{.cameras = {{"red", true}, {"blue", true}, {"a/b c", false}},
                                                   .oldest = kLive - 2min,
                                                   .rates = {{"red", {50, 1}}}}),
             std::make_shared<View>(View{.era = 1, .day = {{kLive - 1h, WallTime(1'800'000'000s - 1h)}}}), kLive};
};

}  // namespace framealign::control
