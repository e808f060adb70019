#pragma once

#include <atomic>
#include <condition_variable>

#include "apps/control/control_api.h"
#include "media/out/selection.h"

namespace framealign::control {

// The API's way to a real router and real nodes. Its mark book lives on `host`'s thread, which must call close() once
// it has stopped running.
class ClusterBackend final : public Backend {
 public:
  struct Options {
    std::vector<Address> routers;  // one, or those of a pair
    std::filesystem::path clips;
    media::Selection cluster;                              // with no cameras
    std::optional<std::map<MarkId, Mark>> archives_marks;  // if one stands in for the nodes
  };

  ClusterBackend(RealHost& host, const View& view, Options options);
  void close();

  OrRefusal<ChannelAnswer> ask_router(const ChannelRequest& request) override;
  OrRefusal<> read_marks(const std::function<void(const MarkBook&)>& read) override;
  OrRefusal<> change_marks(RecordKey key, const ChangeMarks& change) override;
  ClipShop& clips() override { return clips_; }

 private:
  void on_books_thread(const std::function<void()>& work);          // returns once that has run, or never will
  bool wait_on_books_thread(const std::function<bool()>& is_over);  // false if that takes too long
  OrRefusal<> add_record(const ChangeMarks& change);
  OrRefusal<> edit_record(RecordKey key, const ChangeMarks& change);
  Result<> cut(const Clip& clip, const std::filesystem::path& folder) const;

  RealHost& host_;
  const Options options_;
  std::atomic<size_t> working_router_ = 0;
  MarkBook book_;
  Ticker upkeep_;
  std::mutex mutex_;
  std::condition_variable work_done_;
  bool is_closed_ = false;
  ClipShop clips_;
};

}  // namespace framealign::control
