#pragma once

#include "cluster/links/session.h"
#include "node/relay/pull.h"
#include "node/relay/relayed_camera.h"

namespace framealign {

// A store with no disk. To its readers it is a node that holds every camera, and to the nodes it is one live output.
class RelayStore final : public LiveStore, private Supplier, private Pull::Observer {
 public:
  // `view` is kept current by the caller, who then tells feeds().
  RelayStore(Host& host, const Hello& hello, const View& view, FeedOptions options);

  Welcome welcome(const Hello& peer) const;
  std::unique_ptr<Session> serve(Link& link, const Hello& reader);  // the session must end before the store does
  Feeds& feeds() { return pull_.feeds(); }
  const SharedLinks& links() const { return pull_.links(); }
  void go_through_relays(bool through) { pull_.go_through_relays(through); }

 private:
  void read(std::vector<Wanted> wanted, RecordReader::Done done) override;
  Duration listening_for() const override { return host_.now() - began_; }
  void describe_itself(Notices& notices, const Advance& credit) const override;

  void add(Subscription& reader, const Subscribe& request) override;
  void remove(Subscription& reader) override { pull_.remove(reader); }

  void on_delivered(StoredCamera& camera, const Delivery& delivery, const Bytes& payload) override;
  void on_run(StoredCamera& camera, RunId run) override;
  void on_held(StoredCamera& camera, Range range) override;
  void on_dropped(StoredCamera& camera, Range range) override;
  void on_shed(StoredCamera& camera, Range range) override;
  void on_in_time(StoredCamera& camera, Range seqs, ArrivalAge below) override;
  void on_presence(StoredCamera& camera, const CameraFetcher& supply) override;
  void on_longer_delay(StoredCamera& camera, ClusterTime useful_from) override;
  void on_ended(StoredCamera& camera) override { relayed_.erase(camera.id); }

  void reach_back_for(const StoredCamera& camera, const Subscribe& request);
  void maintain();

  Host& host_;
  uint64_t instance_;
  MachineTime began_ = host_.now();
  Catalog no_catalog_;  // what it means for each camera comes with the nodes' word
  SilentSources no_sources_{no_catalog_};
  std::map<uint32_t, RelayedCamera> relayed_;  // by id
  Pull pull_;
  RecentRate sending_;
  Ticker upkeep_;
};

}  // namespace framealign
