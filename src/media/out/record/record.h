#pragma once

#include "base/wire/hold.h"
#include "media/out/record/destination.h"
#include "media/out/record/record_folder.h"
#include "media/out/selection.h"

namespace framealign::media {

struct RecordOptions {
  Destination to;
  Duration rewind{};  // for a new recording
  HoldId hold = 0;    // that a gateway has registered for it
  // Set for a show's recording, whose cameras may change, also between its runs. It gives the selection's new ones.
  std::function<std::optional<std::vector<std::string>>()> take_new_cameras;
  // Whether the show has moved on. The recording then goes up to that moment, however long that takes, and ends.
  std::function<bool()> is_retired = [] { return false; };
  std::function<void()> on_begun = [] {};  // its start is on the disk
  bool keeps_archive = false;              // a recording that has one goes on with it anyway
  std::filesystem::path archive_key_file;  // a node's, with which it serves that
  std::optional<Address> archive_listen;
  std::string copy_to;  // s3://BUCKET/PREFIX, for its archive and notes
};

// Records every saved frame of the cameras until it is stopped. A pattern among them takes each camera that it matches,
// as that turns up. Given a folder that it has used before, it fetches whatever that still lacks.
Result<> record(const Selection& selection, const RecordOptions& options);

// The same, with no disk, socket or clock but these.
using OpenClient = std::function<Result<std::unique_ptr<LedgerClient>>()>;
Result<> record(const Selection& selection, const RecordOptions& options, RecordFolder& folder,
                const OpenClient& open_client);

}  // namespace framealign::media
