#pragma once

#include "cluster/links/sessions.h"
#include "playout/archive/archive_session.h"
#include "playout/ledger/ledger_reader.h"
#include "time/clock/probe_server.h"

namespace framealign {

struct ArchiveServerOptions {
  std::string name = "archive";
  Address listen;
  // Of the cluster that it tells of itself, so that every reader asks it too. With none, it stands alone: readers take
  // it for a cluster of one node, whose time runs on from the archive's end.
  std::vector<Address> nodes;
};

// Serves an archive to ledger readers.
class ArchiveServer {
 public:
  static Result<std::unique_ptr<ArchiveServer>> start(Host& host, std::shared_ptr<Archive> archive, Offload offload,
                                                      ArchiveServerOptions options);
  ArchiveServer(Host& host, std::shared_ptr<Archive> archive, Offload offload, ArchiveServerOptions options);

  std::string problem() const;  // empty, or why the cluster's readers do not hear of it
  void withdraw();              // tells the cluster that it is ending on purpose

 private:
  class ViewSession;

  Result<> stand_alone();
  Result<> join_cluster();
  Result<std::unique_ptr<Session>> open_session(Link& link, const Hello& hello);
  ClusterTime time_ago(Duration span) const;
  void note_read(const Result<>& outcome);
  void maintain();
  void announce();

  ArchiveServerOptions options_;
  ArchiveSession::Context context_;
  uint64_t instance_;
  std::string problem_;  // of the store
  bool is_refreshing_ = false;
  bool has_announced_ = false;
  bool is_withdrawn_ = false;
  std::unique_ptr<LedgerReader> cluster_;
  // In its place, while it stands alone:
  View view_;
  Timebase timebase_;
  ProbeServer probes_;
  std::unique_ptr<DatagramSocket> probe_socket_;

  Sessions sessions_;
  std::unique_ptr<Listener> listener_;
  Ticker upkeep_;
  Lifetime lifetime_;
};

}  // namespace framealign
