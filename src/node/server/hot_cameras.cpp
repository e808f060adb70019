#include "node/server/hot_cameras.h"

namespace framealign {

void HotCameras::add(Subscription& reader, const Subscribe& request) {
  if (!pull_) {
    pull_ = std::make_unique<Pull>(host_, store_, hello_, view_, FeedOptions{.own_node = hello_.name},
                                   static_cast<Pull::Observer&>(*this));
    on_view();
  }
  pull_->add(reader, request);
}

void HotCameras::on_view() {
  if (pull_) pull_->feeds().on_view();
}

void HotCameras::on_delivered(StoredCamera& camera, const Delivery& delivery, const Bytes& payload) {
  if (!delivery.with_payload) return;
  host_.count("hot_frame_relayed");
  store_.hold(camera, {delivery.header, payload}, true, age_of_bundle(delivery.header, delivery.age));
}

}  // namespace framealign
