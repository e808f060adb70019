#include "media/out/record/recording_archive.h"

namespace framealign::media {

Result<std::unique_ptr<RecordingArchive>> RecordingArchive::open(LedgerClient& client, const Selection& selection,
                                                                 const RecordOptions& options, Sink& files) {
  Host& host = client.host();
  const Result<std::shared_ptr<ObjectStore>> store = archive_store_of(options.to.folder);
  if (!store) return tl::unexpected(store.error());
  const auto name_damage = [&host](const std::string& sentence) { host.log(Severity::error, sentence); };
  return ArchiveWriter::open(**store, host.random() | 1, name_damage).map([&](std::unique_ptr<ArchiveWriter>&& writer) {
    auto archive = std::make_unique<RecordingArchive>(*store, std::move(writer), client.reader(), files);
    archive->serve(host, selection, options);
    return archive;
  });
}

// The recording matters more, so it goes on without this.
void RecordingArchive::serve(Host& host, const Selection& selection, const RecordOptions& options) {
  ServedArchive::ToCluster server{selection.output.name, selection.host, selection.output.nodes,
                                  options.archive_listen};
  server.host.key_file = options.archive_key_file;
  if (auto served = ServedArchive::to_cluster(options.to.folder, server)) {
    served_ = std::move(*served);
  } else {
    host.log(Severity::warning, "the archive is kept, but only --from can read it: " + served.error());
  }
}

}  // namespace framealign::media
