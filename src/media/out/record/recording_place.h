#pragma once

#include "base/core/object_store.h"
#include "media/out/record/destination.h"
#include "media/out/record/record_state.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Where a recorder keeps everything.
class RecordingPlace {
 public:
  static Result<std::unique_ptr<RecordingPlace>> in_folder(const Destination& to);
  // An object cannot grow, so a bucket has only the archive. Once it has begun, it waits for a server that is away.
  static Result<std::unique_ptr<RecordingPlace>> in_bucket(const std::string& url, const Logger& logger);
  virtual ~RecordingPlace() = default;

  virtual Result<> hold() { return {}; }  // call it before each write
  virtual Result<> check_empty() = 0;
  virtual Result<std::optional<Checkpoint>> load() = 0;
  virtual Result<> save(const Checkpoint& state) = 0;
  virtual ChunkStore& chunks() = 0;
  virtual ObjectStore& archive() = 0;
  virtual Sink& begin(Host& host, Calendar calendar, Checkpoint& state) = 0;
  virtual const GapIndex* gaps() const { return nullptr; }
  virtual void keep_notes(Host& /*host*/, const Catalog& /*catalog*/, const Checkpoint& /*state*/) {}
  virtual void tidy() {}
};

}  // namespace framealign::media
