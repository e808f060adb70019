#pragma once

#include <condition_variable>

#include "apps/control/control_api.h"
#include "media/out/selection.h"

namespace framealign::control {

// The API's way to a real router and real nodes. Its mark book lives on `host`'s thread, which must call close() once
// it has stopped running.
class ClusterBackend final : public Backend {
 public:
  struct Options {
    Address router;
    std::filesystem::path clips;
    media::Selection cluster;  // with no cameras
  };

  ClusterBackend(RealHost& host, const View& view, Options options);
  void close();

  OrRefusal<ChannelAnswer> ask_router(const ChannelRequest& request) override;
  OrRefusal<> read_marks(const std::function<void(const MarkBook&)>& read) override;
  OrRefusal<> change_marks(const ChangeMarks& change) override;
  ClipShop& clips() override { return clips_; }

 private:
  void on_books_thread(const std::function<void()>& work);  // returns once that has run, or never will
  Result<> cut(const Clip& clip, const std::filesystem::path& folder) const;

  RealHost& host_;
  const Options options_;
  MarkBook book_;
  Ticker upkeep_;
  std::mutex mutex_;
  std::condition_variable work_done_;
  bool is_closed_ = false;
  ClipShop clips_;
};

}  // namespace framealign::control
