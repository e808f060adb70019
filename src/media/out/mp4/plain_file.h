#pragma once

#include <filesystem>

#include "base/core/result.h"

// A recorded file becomes a plain one in place: a full header is appended, and one small write then turns the old
// header and all the fragments into the body. No sample moves, and the file plays after a crash at any step, in either
// direction.
namespace framealign::media {

Result<> make_plain(const std::filesystem::path& file);  // it leaves any file but a fragmented one alone
// Gives back the very bytes that the file had, so that a recorder can go on with it. It leaves any other file alone.
Result<> make_fragmented_again(const std::filesystem::path& file);
Result<bool> is_plain_and_cut_short(const std::filesystem::path& file);  // its header is last, so nothing then plays

}  // namespace framealign::media
