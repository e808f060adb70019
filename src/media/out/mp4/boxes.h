#pragma once

#include <string_view>
#include <vector>

#include "base/core/bytes.h"

// The boxes of an MP4 or MOV that libavformat has just written, and which are therefore trusted.
namespace framealign::media {

inline constexpr size_t kBoxHeader = 8;

std::string_view type_of(ByteView box);
std::vector<ByteView> boxes_in(ByteView bytes);
std::vector<ByteView> children_of(ByteView box);
ByteView find_box(const std::vector<ByteView>& boxes, std::string_view type);

// libavformat counts the samples that an edit list hides into the lengths of the timecode's track and of the whole.
// This gives those the length that is shown.
void mend_lengths(std::span<std::byte> moov);

// Shows nothing for the picture's first `ticks`. libavformat would move the first picture that it shows up to the start
// of its edit, and all the others with it.
std::vector<std::byte> with_empty_start(ByteView moov, int64_t ticks);

}  // namespace framealign::media
