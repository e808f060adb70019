#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/identity.h"
#include "base/wire/hold.h"
#include "base/wire/show_messages.h"

// A show file, with its patterns spelled out and its options checked.
namespace framealign::show {

// One camera or output.
struct Task {
  std::string name;
  std::string machine;
  Runner runner = Runner::agent;
  std::string command;                   // of framealign-media; empty if a program of the user's does the work
  std::vector<std::string> words;        // the command's arguments
  std::vector<std::string> fixed_words;  // those that it cannot change while it runs
  bool reads_pipe = false;               // a named one, which its agent makes
  std::string encoder;                   // a shell command; it writes to that pipe, if there is one
  std::string place;                     // where its stream comes from or goes to, with no secret in it
  FRAMEALIGN_FIELDS(name, machine, runner, command, words, fixed_words, reads_pipe, encoder, place)

  bool keeps_its_pipe() const { return reads_pipe && encoder.empty(); }  // through a restart of its agent
};

// The second source of a camera.
struct Standby {
  std::string camera;
  std::string machine;
  FRAMEALIGN_FIELDS(camera, machine)
  bool operator==(const Standby&) const = default;
};

// It is kept on disk, packed, so no struct within it can grow.
struct Plan {
  WallTime modified{};
  std::vector<Task> tasks;
  std::vector<std::string> finishing_machines;  // of cameras that are off, whose spools may still hold some of the show
  std::vector<Standby> standbys;
  FRAMEALIGN_FIELDS(modified, tasks, wire::kMayEnd, finishing_machines, wire::kMayEnd, standbys)

  bool is_standby(const Task& task) const;
  ShowRoll roll() const;
};

bool is_recording(const Task& task);
// A recording that moves to another folder is a new one, which must not wait for the old one to end.
std::string key_of(const Task& task);
HoldId hold_id_of(const Task& recording);
std::vector<std::string> cameras_of(const Task& task);  // of a recording
bool has_its_folder(const Task& recording, const Task& former);

// The show's cameras that a recording's patterns match and its key does not cover.
std::vector<std::string> uncovered_cameras(const Plan& plan, const Task& recording, const Identity& key);

// Both record to one folder, in files of different kinds.
bool changes_its_files(const Task& before, const Task& after);

std::string_view block_name(Runner runner);
// The named pipe of a camera that has no `from`.
std::filesystem::path camera_pipe(const Address& agent_socket, const std::string& camera);

// Leaves only the scheme, host and port of each URL, since passwords and stream keys can be in any other part.
std::string without_secrets(std::string_view text);

}  // namespace framealign::show
