#pragma once

#include "apps/cli/subcommand.h"
#include "playout/output/output.h"

namespace framealign::cli {

// `output` must outlive the parsing.
inline void add_priority_option(CLI::App& app, OutputOptions& output) {
  app.add_option_function<int>(
         "--priority", [&output](int priority) { output.priority = static_cast<int8_t>(priority); },
         fmt::format("On a full node link, outputs with a higher one go first, up to the key's limit. Default: {}",
                     output.priority))
      ->type_name("N")
      ->check(CLI::Range(INT8_MIN, INT8_MAX).description(""));
}

inline void add_rough_option(CLI::App& app, OutputOptions& output) {
  app.add_flag("--rough", output.decode_rough, "Live: also play cameras whose time is known too roughly to align them");
}

// What a live output goes without when a link is too small.
inline void add_rank_options(CLI::App& app, OutputOptions& output) {
  add_priority_option(app, output);
  const auto take_importance = [&output](const std::vector<std::string>& settings) {
    for (const std::string& setting : settings) {
      const size_t equals = setting.rfind('=');
      int importance = 0;
      if (equals == std::string::npos || !CLI::detail::lexical_cast(setting.substr(equals + 1), importance)) {
        throw CLI::ValidationError("--importance", "write a camera's name, = and a whole number");
      }
      output.importance[setting.substr(0, equals)] = importance;
    }
  };
  app.add_option_function<std::vector<std::string>>(
         "--importance", take_importance,
         "The least important cameras are shed first, and among equals the last named. Default: 0")
      ->type_name("NAME=N")
      ->allow_extra_args(false);
}

}  // namespace framealign::cli
