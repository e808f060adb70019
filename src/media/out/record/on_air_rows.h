#pragma once

#include <map>
#include <string>

// A camera with two sources has files of both. These rows say which of a file's pictures were on air, wherever that
// changes. A file is on air up to its first row, and a folder in which all are has no rows.
namespace framealign::media::on_air {

inline constexpr std::string_view kFileName = "on-air.tsv";

using Changes = std::map<int64_t, bool>;  // from each of these frames of a file on, whether it is on air

// The rows for more of a file, which `was_on_air` so far. That is brought up to date.
std::string rows_of(const std::string& file_name, const Changes& more, bool& was_on_air);
std::map<std::string, Changes> parse(std::string_view rows);  // by file name; it passes over damaged rows

}  // namespace framealign::media::on_air
