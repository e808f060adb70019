#pragma once

#include <filesystem>
#include <string_view>

// The subcommands that live in framealign-media. Both programs list them.
namespace framealign::cli {

struct MediaSubcommand {
  std::string_view name;
  std::string_view summary;
};

inline constexpr MediaSubcommand kIngestCommand{"ingest", "Time a stock encoder's stream, and hand it to the agent"};
inline constexpr MediaSubcommand kServeCommand{"serve", "Send cameras as one multi-program MPEG-TS"};
inline constexpr MediaSubcommand kRouterCommand{"router", "Listen for SRT readers, who each choose a camera"};
inline constexpr MediaSubcommand kSrtUrlCommand{"srt-url", "Print the address at which a key reads from a router"};
inline constexpr MediaSubcommand kRecordCommand{"record", "Record a file for each camera, on a common timeline"};
inline constexpr MediaSubcommand kClipCommand{"clip", "Cut aligned files out of history"};
inline constexpr MediaSubcommand kArchiveCommand{"archive", "List, check or serve a recording's archive"};
inline constexpr MediaSubcommand kExportCommand{"export", "Print a recording as an editor's project"};
inline constexpr MediaSubcommand kMultiviewCommand{"multiview",
                                                   "Show operators the cameras in a browser, live or replayed"};

inline constexpr MediaSubcommand kShowCommand{"show", "Check a show file, and list what each machine runs"};

inline std::filesystem::path media_program() {
  std::error_code reported_by_exec;
  return std::filesystem::read_symlink("/proc/self/exe", reported_by_exec).replace_filename("framealign-media");
}

}  // namespace framealign::cli
