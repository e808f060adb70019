#pragma once

#include <fmt/core.h>

#include <array>
#include <filesystem>
#include <string_view>

// The files of a record. README.md describes their columns.
namespace framealign::record {

inline constexpr std::string_view kCapturedHeader = "camera,run,seq,true_ns,key,bytes,hash,handed_ns,acked_ns";
inline constexpr std::string_view kOutputHeader =
    "kind,group,instant_ns,due_ns,received_ns,camera,run,seq,last_seq,hash,reason";
inline constexpr auto kRowKindNames =
    std::to_array<std::string_view>({"frame", "gap", "late", "add", "drop", "reference"});
inline constexpr std::string_view kRunFile = "run.json";

inline std::filesystem::path captured_file(const std::filesystem::path& folder, size_t machine) {
  return folder / fmt::format("captured-{}.csv", machine);
}
inline std::filesystem::path output_file(const std::filesystem::path& folder, size_t output) {
  return folder / fmt::format("output-{}.csv", output);
}

}  // namespace framealign::record
