#pragma once

#include "media/out/ledger_client.h"
#include "media/out/record/record.h"
#include "playout/archive/archive_writer.h"

namespace framealign::media {

// The archive that a recorder keeps beside its files, and serves to the cluster's readers.
class RecordingArchive {
 public:
  static Result<std::unique_ptr<RecordingArchive>> open(LedgerClient& client, const Selection& selection,
                                                        const RecordOptions& options, Sink& files);
  RecordingArchive(std::shared_ptr<ObjectStore> store, std::unique_ptr<ArchiveWriter> writer,
                   const LedgerReader& reader, Sink& files)
      : store_(std::move(store)), writer_(std::move(writer)), sink_(*writer_, reader, files) {}

  Sink& sink() { return sink_; }  // which passes everything on to the files

 private:
  void serve(Host& host, const Selection& selection, const RecordOptions& options);

  std::shared_ptr<ObjectStore> store_;
  std::unique_ptr<ArchiveWriter> writer_;
  ArchivingSink sink_;
  std::unique_ptr<ServedArchive> served_;
};

}  // namespace framealign::media
