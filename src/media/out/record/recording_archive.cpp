#include "media/out/record/recording_archive.h"

namespace framealign::media {

Result<> RecordingArchive::open(Sink& files) {
  Host& host = client_.host();
  const auto name_damage = [&host](const std::string& sentence) { host.log(Severity::error, sentence); };
  return archive_store_of(options_.to.folder)
      .and_then([&](std::shared_ptr<ObjectStore>&& store) {
        store_ = std::move(store);
        return ArchiveWriter::open(*store_, host.random() | 1, name_damage);
      })
      .map([&](std::unique_ptr<ArchiveWriter>&& writer) {
        writer_ = std::move(writer);
        sink_ = std::make_unique<ArchivingSink>(*writer_, client_.reader(), files);
        serve();
      });
}

Result<> RecordingArchive::begin_again_if_gone() {
  for (const char* name : {archive::kContextNames.front(), archive::kContextNames.back(), archive::kRootName}) {
    const Result<ObjectStore::Contents> start = store_->read(name, 0, 1);
    if (!start || *start) return start.map([](const ObjectStore::Contents& /*it_is_there*/) {});
  }
  client_.host().log(Severity::warning, fmt::format("{} has gone, so a new archive begins", store_->place_of("")));
  served_.reset();
  return writer_->begin_again(client_.host().random() | 1).map([this] { serve(); });
}

// The recording matters more, so it goes on without this.
void RecordingArchive::serve() {
  ServedArchive::ToCluster server{selection_.output.name, selection_.host, selection_.output.nodes,
                                  options_.archive_listen};
  server.host.key_file = options_.archive_key_file;
  if (auto served = ServedArchive::to_cluster(options_.to.folder, server)) {
    served_ = std::move(*served);
  } else {
    client_.host().log(Severity::warning, "the archive is kept, but only --from can read it: " + served.error());
  }
}

}  // namespace framealign::media
