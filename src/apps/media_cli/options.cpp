#include "apps/media_cli/options.h"

#include <csignal>
#include <fstream>

namespace framealign::cli {
namespace {
constexpr double kMaxSrtLatencyMs = 1000;
}  // namespace

void EndpointOptions::add_to(CLI::App& app, const std::string& name, const std::string& description) {
  app.add_option(name, text_, description)->type_name("WHERE")->capture_default_str();
  app.add_option("--passphrase-file", passphrase_file_,
                 "A file whose first line is SRT's passphrase, or the RTSP user's password")
      ->type_name("FILE");
  app.add_flag("--srt-call", call_, "SRT: call that address, rather than listen at it");
  app.add_option("--srt-latency-ms", latency_ms_, "SRT: its buffer for resending")
      ->check(CLI::Range(0.0, kMaxSrtLatencyMs))
      ->capture_default_str();
}

Result<media::Endpoint> EndpointOptions::resolve() const {
  media::Endpoint::Srt srt{.call = call_, .latency = from_ms(latency_ms_)};
  if (!passphrase_file_.empty()) {
    std::ifstream file(passphrase_file_);
    std::getline(file, srt.passphrase);
    if (srt.passphrase.ends_with('\r')) srt.passphrase.pop_back();
    if (srt.passphrase.empty()) return failure("cannot read a passphrase from {}", passphrase_file_);
  }
  return media::Endpoint::parse(text_, std::move(srt));
}

void SelectionOptions::add_to(CLI::App& app) {
  name_ = app.get_name();
  app.add_option("cameras", cameras_, "The cameras' names")->type_name("NAME")->required();
  app.add_option("--name", name_, "This output's name on the status page")->capture_default_str();
  app.add_flag("--no-audio", no_audio_, "Leave out the cameras' audio");
  cluster_.add_to(app, Role::output);
}

Result<media::Selection> SelectionOptions::resolve() const {
  return cluster_.resolve().map([&](const ClusterOptions::Resolved& cluster) {
    prepare_libav(cluster.settings.log_level);
    return media::Selection{cameras_, !no_audio_, {.name = name_, .nodes = cluster.nodes}, cluster.host};
  });
}

void DestinationOptions::add_to(CLI::App& app, const std::string& description) {
  app.add_option("--to", folder_, description)->type_name("FOLDER")->required();
  app.add_option("--format", format_, "The kind of file")->check(CLI::IsMember({"mp4", "mov"}))->capture_default_str();
}

void prepare_libav(Severity log_level) {
  av_log_set_level(log_level == Severity::debug ? AV_LOG_WARNING : AV_LOG_FATAL);
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace framealign::cli
