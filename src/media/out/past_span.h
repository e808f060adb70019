#pragma once

#include <map>
#include <optional>
#include <string>

#include "media/out/ledger_client.h"

namespace framealign::media {

// A stretch of the show, as a user gives it. A time is a local time of day, or a timecode at the first camera's rate.
struct PastTimes {
  std::string start;
  std::string end;  // may be empty
  Duration ago{};   // in place of `start`
};

struct PastSpan {
  ClusterTime start{};
  std::optional<ClusterTime> end;
  ClusterTime now{};
  WallTime start_day{};
  WallTime end_day{};  // now, if it has no end
};

// It asks the cluster for the time, and for a timecode, for the camera's rate then.
Result<PastSpan> find_span(LedgerClient& client, const std::string& first_camera, const PastTimes& times);

// The earliest time, from `from` on, at which a listed camera has a picture or is about to save one.
std::optional<ClusterTime> first_picture(const Listing& listing, const std::string& camera, ClusterTime from);
// Of the listed cameras that stand still from the listing's start until `after`, the times at which they move again.
std::map<std::string, ClusterTime> ends_of_stills(LedgerClient& client, ClusterTime after);
// For a user who has asked for something else: how far back the history goes, and its cameras.
std::string what_exists(LedgerClient& client);
std::string clock_text(const View& view, ClusterTime time);  // HH:MM:SS, in the local time zone

// For a track of sound. Empty if the history has no pictures of its camera from then on that this key may watch.
Result<std::optional<FrameRate>> rate_of_its_picture(LedgerClient& client, const std::string& track, ClusterTime time);

}  // namespace framealign::media
