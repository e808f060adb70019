#include "apps/settings/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>

#include <array>

namespace framealign {
namespace {

constexpr size_t kQueuedLines = 1024;
constexpr size_t kTimeColumns = std::string_view("2000-01-01 00:00:00.000 ").size();

spdlog::level::level_enum level_of(Severity severity) {
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  return kLevels.at(static_cast<size_t>(severity));
}

}  // namespace

Logger make_logger(Severity least) {
  const auto writer = std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  const auto logger =
      std::make_shared<spdlog::async_logger>("", std::make_shared<spdlog::sinks::stderr_color_sink_mt>(), writer,
                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(level_of(least));
  logger->set_pattern("%Y-%m-%d %T.%e %^%l%$: %v");
  return [writer, logger](Severity severity, std::string_view text) { logger->log(level_of(severity), text); };
}

std::pair<Severity, std::string_view> read_log_line(std::string_view line) {
  const std::string_view rest = line.substr(std::min(kTimeColumns, line.size()));
  for (const Severity severity : {Severity::debug, Severity::info, Severity::warning, Severity::error}) {
    const std::string mark = fmt::format("{}: ", spdlog::level::to_string_view(level_of(severity)));
    if (rest.starts_with(mark)) return {severity, rest.substr(mark.size())};
  }
  return {Severity::warning, line};
}

}  // namespace framealign
