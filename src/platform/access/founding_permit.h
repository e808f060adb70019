#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "base/core/result.h"

// Seats whose machines were all replaced have only their keys to tell them from a new cluster's. So a node's key
// permits them to found one until the cluster is known to have begun. A copy that missed the news still does, but only
// within a day of `init`. See journal/who-may-found-a-cluster.md.
namespace framealign {

Result<> grant_founding_permit(const std::filesystem::path& key_folder, std::chrono::system_clock::time_point now);
std::string founding_permit_in(const std::filesystem::path& key_folder);  // the lines for a node's key

bool is_known_to_have_begun(const std::filesystem::path& key_file);  // by that key, or the folder that it is in
bool has_founding_permit(const std::filesystem::path& key_file, std::chrono::system_clock::time_point now);
// From the folder that this key is in, and each node's key of its cluster there.
Result<> withdraw_founding_permit(const std::filesystem::path& key_file);

}  // namespace framealign
