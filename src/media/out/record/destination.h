#pragma once

#include <filesystem>
#include <functional>

#include "media/out/mp4/movie.h"

namespace framealign::media {

// A name that is safe as one part of a path, and different for different cameras.
std::string file_name_of(std::string_view camera, uint32_t part, std::string_view extension);
std::string camera_of_file(const std::filesystem::path& file);  // only its start, if it was very long

// Where record and clip put their files.
struct Destination {
  std::filesystem::path folder;
  Container container = Container::mp4;

  std::filesystem::path file_of(const std::string& camera, uint32_t part) const;
  Result<> create_empty() const;  // fails if the folder holds anything, so that nothing is ever overwritten
};

// Each file's write is mostly a wait for the disk. In turn, those of a second can take more than a second.
void do_side_by_side(size_t count, const std::function<void(size_t)>& work);

Result<> append_rows(const std::filesystem::path& file, const std::string& rows);  // none make no file

// Neither takes a failure for absence. A file that is not there reads as empty.
Result<bool> is_there(const std::filesystem::path& file);
Result<std::vector<std::byte>> read_if_there(const std::filesystem::path& file, size_t most_bytes = SIZE_MAX);

}  // namespace framealign::media
