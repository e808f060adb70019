#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/toml_reader/table_reader.h"
#include "base/wire/genlock.h"
#include "playout/output/output.h"
#include "testbed/scenario/event.h"

// A scenario file as written. Each field is the key of that name in scenarios/starter.toml, with its default.
namespace framealign {

inline constexpr Duration kDefaultTimely = 120ms;

enum class Phase : uint8_t { genlock, free };
inline constexpr auto kPhaseNames = std::to_array<std::string_view>({"genlock", "free"});
inline constexpr auto kDeclaredNames = std::to_array<std::string_view>({"nothing", "genlock", "free"});

enum class Pick : uint8_t { zipf, uniform, split, heaviest };
inline constexpr auto kPickNames = std::to_array<std::string_view>({"zipf", "uniform", "split", "heaviest"});
inline constexpr auto kOutputModeNames = std::to_array<std::string_view>({"live", "complete"});

// What a party's cable does to packets throughout, in each direction.
struct CableKeys {
  double loss = 0;
  double loss_burst_ms = 0;
  double jitter_ms = 0;
  double reordered = 0;
  std::optional<double> link_queue_ms;
  bool operator==(const CableKeys&) const = default;
};

// Without several racks, each node is a domain of its own.
constexpr uint32_t domain_of(uint32_t node, std::optional<uint32_t> racks) { return racks > 1U ? node % *racks : node; }

struct ClusterBlock {
  uint32_t nodes = 3;
  NumberRange drift_ppm{-200, 200};
  std::optional<double> link_mbps;
  CableKeys cable;
  double history_s = 60;
  bool tls = false;
  double rtt_ms = 0.1;  // between two nodes
  bool cloud = false;
  bool bbr = true;
  NumberRange cloud_wait_ms;
  bool inspect = false;
  std::optional<double> disk_gb;
  std::optional<uint32_t> racks;
  std::optional<double> buildings_rtt_ms;
  double buildings_asymmetry_ms = 0;
  std::optional<double> declared_asymmetry_ms;
  std::optional<uint32_t> node_cores;
  uint32_t networks = 1;
  bool keeps_keepsakes = false;  // otherwise a node loses its keepsake with its disk, so it has none
  bool operator==(const ClusterBlock&) const = default;
};

struct MachineBlock {
  uint32_t count = 1;
  uint32_t cameras = 4;
  FrameRate fps;
  NumberRange mbps{8, 8};
  uint32_t gop_frames = 60;
  double keyframe_ratio = 8;
  bool keyframes_together = false;
  uint32_t b_frames = 0;
  Phase phase = Phase::genlock;
  Genlock declared = Genlock::undeclared;
  bool pts_is_a_clock = true;  // what its encoders state; it always is
  NumberRange drift_ppm{-200, 200};
  NumberRange wander_ppm{1, 1};
  NumberRange encoder_drift_ppm;
  NumberRange buffer_ms{20, 400};
  NumberRange buffer_jitter_ms{10, 10};
  NumberRange rtt_ms{0.2, 0.2};
  NumberRange asymmetry_ms;
  std::optional<double> declared_asymmetry_ms;
  std::optional<double> link_mbps;
  CableKeys cable;
  bool stamp_on_arrival = false;
  bool standby = false;
  bool sound = false;
  double hiccup_share = 0;
  double hiccup_ms = 0;
  bool operator==(const MachineBlock&) const = default;
};

inline constexpr uint32_t kRelaysPerSite = 2;

struct OutputBlock {
  std::string name = "output";
  uint32_t count = 1;
  std::optional<uint32_t> cameras;  // empty: "all"
  Pick pick = Pick::zipf;
  OutputMode mode = OutputMode::live;
  double delay_ms = to_ms(kDefaultDelay);
  bool auto_delay = false;  // delay_ms = "auto"
  NumberRange start_s;
  double rewind_s = 0;
  std::optional<NumberRange> repick_every_s;
  int32_t priority = 0;
  bool both_holders = false;
  std::string site;
  bool through_gateway = false;
  uint32_t other_clients = 0;
  bool rehash = true;
  NumberRange rtt_ms{0.2, 0.2};
  std::optional<double> link_mbps;
  CableKeys cable;
  bool late_references = false;
  bool operator==(const OutputBlock&) const = default;
};

struct RecordingBlock {
  uint32_t count = 1;
  std::optional<uint32_t> cameras;  // empty: "all", by a pattern
  NumberRange start_s;
  double rewind_s = 0;
  std::optional<double> stop_s;
  NumberRange rtt_ms{0.2, 0.2};
  std::optional<double> link_mbps;
  bool off = false;
  bool operator==(const RecordingBlock&) const = default;
};

enum class EditKind : uint8_t { nothing, drop_camera, add_camera, no_audio, off, rename, move, split, merge };
inline constexpr auto kEditKindNames = std::to_array<std::string_view>(
    {"nothing", "drop_camera", "add_camera", "no_audio", "off", "rename", "move", "split", "merge"});

enum class FolderFate : uint8_t { kept, archived, emptied, full, read_only, unmounted };
inline constexpr auto kFolderFateNames =
    std::to_array<std::string_view>({"kept", "archived", "emptied", "full", "read_only", "unmounted"});

// Of the show file. Each is possible whatever came before, so that any can be left out.
struct EditBlock {
  double at_s = 0;
  EditKind kind = EditKind::nothing;  // `do`
  uint32_t output = 0;
  uint32_t camera = 0;
  bool new_folder = false;
  double late_s = 0;
  std::optional<double> stopped_s;
  bool pulls_power = false;
  bool after_safe = false;
  FolderFate folder = FolderFate::kept;
  std::optional<double> folder_for_s;
  bool operator==(const EditBlock&) const = default;
};

struct Scenario {
  std::string name = "scenario";
  uint64_t seed = 1;  // below 2^63
  double duration_s = 30;
  double timely_ms = to_ms(kDefaultTimely);
  bool needs_timely_frames = true;
  bool show_file = false;
  ClusterBlock cluster;
  std::vector<MachineBlock> machines;
  std::vector<OutputBlock> outputs;
  std::vector<RecordingBlock> recordings;
  std::vector<Event> events;
  std::vector<EditBlock> edits;

  std::vector<const OutputBlock*> sites() const;  // the first block of each
  uint32_t count_of(TargetKind kind) const;       // nodes: those at the start
  uint32_t camera_names() const;                  // a standby has a number of its own, but shares a name
  bool operator==(const Scenario&) const = default;
};

// Errors name the file, the line and the key.
Result<Scenario> load_scenario(const std::filesystem::path& path);
Result<Scenario> parse_scenario(std::string_view text, std::string_view source);
// Parsing this gives the same scenario. Keys at their defaults are left out.
std::string to_toml(const Scenario& scenario);

Result<FrameRate> parse_frame_rate(std::string_view text);  // "60" or "60000/1001"
std::string text_of(FrameRate rate);

}  // namespace framealign
