#pragma once

#include <memory>

#include "node/relay/pull.h"
#include "node/store/store.h"

namespace framealign {

// A camera with too many readers for its two holders is served by further nodes. Each pulls it as a relay does, once a
// reader asks, and keeps it only in memory. The readers still hear the holders, so nothing but frames is passed on.
class HotCameras final : public Supplier, private Pull::Observer {
 public:
  // `view` is kept current by the caller.
  HotCameras(Host& host, Store& store, const View& view, Hello hello)
      : host_(host), store_(store), view_(view), hello_(std::move(hello)) {}

  void add(Subscription& reader, const Subscribe& request) override;
  void remove(Subscription& reader) override { pull_->remove(reader); }
  void on_view();

 private:
  void on_delivered(StoredCamera& camera, const Delivery& delivery, const Bytes& payload) override;

  Host& host_;
  Store& store_;
  const View& view_;
  Hello hello_;
  std::unique_ptr<Pull> pull_;  // most nodes never need one
};

}  // namespace framealign
