#pragma once

#include "media/out/ledger_client.h"
#include "media/out/record/record.h"
#include "playout/archive/archive_writer.h"

namespace framealign::media {

// The archive that a recorder keeps beside its files, and serves to the cluster's readers.
class RecordingArchive {
 public:
  RecordingArchive(LedgerClient& client, const Selection& selection, const RecordOptions& options)
      : client_(client), selection_(selection), options_(options) {}

  Result<> open(Sink& files);      // it goes on with the folder's archive, if there is one
  Sink& sink() { return *sink_; }  // which passes everything on to the files
  // Call it before each write. An archive that has been moved away is whole, and a new one follows it.
  Result<> begin_again_if_gone();

 private:
  void serve();

  LedgerClient& client_;
  const Selection& selection_;
  const RecordOptions& options_;
  std::shared_ptr<ObjectStore> store_;
  std::unique_ptr<ArchiveWriter> writer_;
  std::unique_ptr<ArchivingSink> sink_;
  std::unique_ptr<ServedArchive> served_;
};

}  // namespace framealign::media
