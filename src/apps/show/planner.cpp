#include "apps/show/planner.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <set>

#include "apps/cli/reload.h"
#include "apps/show/blocks.h"
#include "base/core/name_pattern.h"
#include "platform/access/files.h"

namespace framealign::show {
namespace {

using Kind = LooseValue::Kind;

constexpr std::string_view kOwnProgram = "library";
const std::vector<std::string> kCameraCommands{"ingest", std::string(kOwnProgram)};
const std::vector<std::string> kOutputCommands{"record", "serve", "router", "multiview", std::string(kOwnProgram)};
// Options that the runner gives, or that would make the command end by itself.
constexpr std::array<std::string_view, 11> kWithheld{"help",  "name",  "settings", "socket", "nodes",   "print_command",
                                                     "codec", "start", "end",      "speed",  "password"};
// Two on one machine cannot have the same.
constexpr std::array kPlaceKeys{"from", "to", "listen"};

std::string replaced(std::string text, char from, char to) {
  std::ranges::replace(text, from, to);
  return text;
}

// Each of a command's options under its key.
std::map<std::string, const CLI::Option*> keys_of(const CLI::App& app, Runner runner) {
  std::map<std::string, const CLI::Option*> keys;
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_lnames().empty()) {
      if (runner == Runner::gateway) keys.emplace("cameras", option);
    } else if (const std::string key = replaced(option->get_lnames().front(), '-', '_');
               std::ranges::count(kWithheld, key) == 0) {
      keys.emplace(key, option);
    }
  }
  return keys;
}

class TaskPlanner {
 public:
  TaskPlanner(const std::filesystem::path& file, const Member& member, const std::set<std::string>& cameras)
      : file_(file),
        member_(member),
        cameras_(cameras),
        options_(member.values),
        task_{member.name(), member.fillings.machine.value_or(""), member.runner} {}

  Result<Task> plan() {
    return read_command()
        .and_then([this] { return read_encoder(); })
        .and_then([this] { return read_options(); })
        .map([this] { return task_; });
  }

  tl::unexpected<std::string> complaint(const std::string& key, std::string_view why) const {
    const auto value = member_.values.find(key);
    const size_t line = value != member_.values.end() ? value->second.line : member_.line;
    return failure("{}:{}: {} {}: {}{}{}", file_.string(), line, block_name(member_.runner), member_.name(), key,
                   key.empty() ? "" : ": ", without_secrets(why));
  }

  // The key and value of the port, pipe or folder that it keeps to itself.
  const std::optional<std::pair<std::string, std::string>>& claim() const { return claim_; }

 private:
  bool is_camera() const { return member_.runner == Runner::agent; }

  Result<std::string> take_text(const std::string& key, std::string_view otherwise) {
    const auto value = options_.extract(key);
    if (!value) return std::string(otherwise);
    if (value.mapped().kind != Kind::single) return complaint(key, "must be a string, in quotes");
    return value.mapped().words.front();
  }

  Result<> read_command() {
    const std::vector<std::string>& commands = is_camera() ? kCameraCommands : kOutputCommands;
    return take_text("run", is_camera() ? commands.front() : "").and_then([&](const std::string& run) -> Result<> {
      if (run == kOwnProgram) return {};
      task_.command = run;
      if (std::ranges::count(commands, run) > 0 && cli::declare_subcommand(run, app_, run_)) return {};
      return complaint("run", fmt::format(R"(must be one of "{}")", fmt::join(commands, R"(", ")")));
    });
  }

  Result<> read_encoder() {
    if (!is_camera()) return {};
    return take_text("encoder", "").and_then([this](const std::string& text) -> Result<> {
      const Result<std::string> command = fill_in_command(text, member_.fillings);
      if (!command) return complaint("encoder", command.error());
      if (command->find('\0') != std::string::npos) return complaint("encoder", "has a zero byte");
      task_.encoder = *command;
      return {};
    });
  }

  Result<> read_options() {
    const auto keys = keys_of(app_, member_.runner);
    for (const auto& [key, value] : options_) {
      if (key == "cameras" && !is_camera() && task_.command.empty()) continue;  // only `finish` reads them
      const auto option = keys.find(key);
      if (option == keys.end()) {
        std::string known = is_camera() ? "encoder, standby, " : "";
        for (const auto& [name, each] : keys) known += name + ", ";
        return complaint(key,
                         fmt::format("unknown key; the keys here are {}first_port, machine, name, off, run", known));
      }
      const Result<> added =
          key == "cameras" ? add_cameras(value, *option->second) : add_option(key, value, *option->second);
      if (!added) return complaint(key, added.error());
    }
    if (task_.command.empty()) return {};
    if (task_.command == "serve" && !options_.contains("to")) return complaint("to", "is missing");
    task_.reads_pipe = is_camera() && !options_.contains("from");
    if (is_camera()) positionals_ = {task_.name};
    if (!is_camera()) task_.words.push_back("--name=" + task_.name);
    if (!positionals_.empty()) task_.words.emplace_back("--");
    task_.words.insert(task_.words.end(), positionals_.begin(), positionals_.end());
    if (wire::encoded_size(task_.words) > cli::kMaxOptionBytes) return complaint("", "its values are too long");
    return let_the_command_judge();
  }

  Result<> add_option(const std::string& key, const LooseValue& value, const CLI::Option& option) {
    const std::string flag = "--" + option.get_lnames().front();
    const auto add = [&](const std::string& word) {
      task_.words.push_back(word);
      if (!cli::is_reloadable(option)) task_.fixed_words.push_back(word);
    };
    if (option.get_expected_max() == 0) {
      if (value.kind != Kind::flag) return failure("must be true or false");
      if (!value.words.empty()) add(flag);
      return {};
    }
    if (value.kind == Kind::flag) return failure("needs a value, and not true or false");
    if (value.kind == Kind::many && option.get_expected_max() == 1) return failure("takes one value");
    for (const std::string& written : value.words) {
      const Result<std::string> word = fill_in(written, member_.fillings);
      if (!word) return tl::unexpected(word.error());
      if (word->empty()) return failure("is empty");
      if (key == "importance" && ranks_another_feeds_camera(*word)) continue;
      add(flag + "=" + *word);
      if (std::ranges::count(kPlaceKeys, key) == 0) continue;
      if (*word == "-") return failure("a show has no standard input or output; give an address or a named pipe");
      task_.place = without_secrets(*word);
      const bool calls = word->starts_with("rtsp://") || is_set("srt_call");
      if (!calls) claim_.emplace(key, task_.place);
    }
    return {};
  }

  // One block can make several feeds, each with cameras of its own.
  bool ranks_another_feeds_camera(const std::string& setting) const {
    const std::string camera = setting.substr(0, setting.rfind('='));
    return task_.command == "serve" && cameras_.contains(camera) && !listed_.contains(camera);
  }

  bool is_set(const std::string& flag) const { return options_.contains(flag) && !options_.at(flag).words.empty(); }

  // Its own name's parts are filled in first, and the other braces are then spelled out.
  Result<> add_cameras(const LooseValue& value, const CLI::Option& option) {
    if (value.kind == Kind::flag || value.words.empty()) return failure(R"(must list some, such as ["a", "b-*"])");
    for (const std::string& written : value.words) {
      const auto spellings = fill_in_known(written, member_.fillings).and_then(spell_out);
      if (!spellings) return tl::unexpected(spellings.error());
      for (const Spelling& spelling : *spellings) {
        if (auto usable = check_camera(spelling.name); !usable) return usable;
        positionals_.push_back(spelling.name);
      }
    }
    if (!cli::is_reloadable(option)) task_.fixed_words.push_back(fmt::format("{}", fmt::join(positionals_, "\n")));
    return {};
  }

  Result<> check_camera(const std::string& name) {
    if (auto valid = check_name(name); !valid) return valid;
    if (!listed_.insert(name).second) return failure("{} is named twice", name);
    if (is_pattern(name)) {
      if (task_.command != "serve") return {};
      return failure("a feed's programs are numbered, so name each camera, or use braces, such as {{1..8}}");
    }
    if (cameras_.empty() || cameras_.contains(name)) return {};
    return failure("the show has no camera {}", toml_string(name));
  }

  Result<> let_the_command_judge() {
    std::vector<std::string> last_first(task_.words.rbegin(), task_.words.rend());
    try {
      app_.parse(last_first);
      return {};
    } catch (const CLI::ParseError& error) {
      std::string why = error.what();
      std::string culprit;
      for (size_t at = why.find("--"); at != std::string::npos; at = why.find("--", at + 1)) {
        const size_t end = std::min(why.find_first_not_of("abcdefghijklmnopqrstuvwxyz-", at), why.size());
        const std::string flag = why.substr(at, end - at);
        if (app_.get_option_no_throw(flag) == nullptr) continue;
        const std::string key = replaced(flag.substr(2), '-', '_');
        if (culprit.empty()) culprit = key;
        why.replace(at, flag.size(), key);
      }
      if (why.starts_with(culprit + ": ")) why.erase(0, culprit.size() + 2);
      return complaint(culprit, why);
    }
  }

  const std::filesystem::path& file_;
  const Member& member_;
  const std::set<std::string>& cameras_;
  std::map<std::string, LooseValue> options_;
  Task task_;
  CLI::App app_;
  cli::Run run_;
  std::vector<std::string> positionals_;
  std::set<std::string> listed_;
  std::optional<std::pair<std::string, std::string>> claim_;
};

WallTime last_changed(const std::filesystem::path& file) {
  std::error_code reported_by_reading;
  const auto time = std::filesystem::last_write_time(file, reported_by_reading);
  return reported_by_reading ? WallTime{} : WallTime(std::chrono::file_clock::to_sys(time).time_since_epoch());
}

}  // namespace

Result<Plan> make_plan(const std::filesystem::path& file) {
  Plan plan{last_changed(file)};
  const Result<std::vector<Member>> members = read_members(file);
  if (!members) return tl::unexpected(members.error());
  std::set<std::string> cameras;
  for (const Member& member : *members) {
    if (member.runner == Runner::agent) cameras.insert(member.name());
  }
  std::map<std::pair<std::string, std::string>, std::string> holders;  // by machine and place
  std::map<std::string, std::string> machines;                         // as first spelt, by the name in lower case
  for (const Member& member : *members) {
    if (member.off && member.runner == Runner::agent)
      plan.finishing_machines.push_back(member.fillings.machine.value_or(""));
    if (member.off) continue;
    TaskPlanner planner(file, member, cameras);
    const Result<Task> task = planner.plan();
    if (!task) return tl::unexpected(task.error());
    const std::string& spelt = machines.try_emplace(CLI::detail::to_lower(task->machine), task->machine).first->second;
    if (spelt != task->machine)
      return planner.complaint("machine", fmt::format("{} is spelt {} above, and case matters", task->machine, spelt));
    plan.tasks.push_back(*task);
    if (member.is_standby) plan.standbys.push_back({task->name, task->machine});
    if (!planner.claim()) continue;
    const auto& [key, place] = *planner.claim();
    const auto [holder, is_free] = holders.try_emplace({task->machine, key + place}, task->name);
    if (is_free) continue;
    return planner.complaint(key, fmt::format("{} on {} has {} already", holder->second, task->machine, place));
  }
  return plan;
}

}  // namespace framealign::show
