#include "apps/media_cli/options.h"

#include <csignal>
#include <fstream>

#include "apps/cli/rank_options.h"
#include "media/out/timecode.h"
#include "media/out/ts/ts_muxer.h"
#include "platform/objects/s3_settings.h"

namespace framealign::cli {
namespace {
constexpr double kMaxSrtLatencyMs = 1000;
}  // namespace

void EndpointOptions::add_to(CLI::App& app, const std::string& name, const std::string& description) {
  option_ = name;
  app.add_option(name, text_, description)->type_name("WHERE")->capture_default_str();
  app.add_option("--passphrase-file", passphrase_file_,
                 name == "--from" ? "A file whose first line is SRT's passphrase, or the RTSP user's password"
                                  : "A file whose first line is SRT's passphrase")
      ->type_name("FILE");
  app.add_flag("--srt-call", call_, "SRT: call that address, rather than listen at it");
  add_srt_latency_option(app, latency_ms_);
}

void add_srt_latency_option(CLI::App& app, double& latency_ms) {
  app.add_option("--srt-latency-ms", latency_ms, "SRT: its buffer for resending")
      ->check(CLI::Range(0.0, kMaxSrtLatencyMs))
      ->capture_default_str();
}

media::Endpoint EndpointOptions::outline() const {
  constexpr auto kAnyPassphrase = "not read until the command runs";
  return require_valid(option_, media::Endpoint::outline(text_, {call_, from_ms(latency_ms_),
                                                                 passphrase_file_.empty() ? "" : kAnyPassphrase}));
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

std::string check_place(const std::string& text) {
  if (is_in_s3(text)) {
    const Result<S3Place> place = S3Place::parse(text);
    return place ? "" : place.error();
  }
  const size_t scheme_end = text.find("://");
  if (scheme_end == std::string::npos || text.find('/') < scheme_end) return {};
  return fmt::format("{} is a URL; give a folder on this machine, or s3://BUCKET/PREFIX", text);
}

CLI::Option* add_copy_option(CLI::App& app, std::string& bucket, const std::string& description) {
  const auto check_bucket = [](const std::string& text) {
    const Result<S3Place> place = S3Place::parse(text);
    return place ? "" : place.error();
  };
  return app.add_option("--copy-to", bucket, description)->type_name("s3://BUCKET/PREFIX")->check(check_bucket);
}

void add_from_option(CLI::App& app, std::string& recording) {
  app.add_option("--from", recording, "Read the archive in this folder, or in s3://BUCKET/PREFIX, and need no cluster")
      ->type_name("FOLDER")
      ->check(check_place);
}

CLI::Option* add_archive_address_option(CLI::App& app, const std::string& name, std::optional<Address>& address) {
  const auto take = [&address, name](const std::string& text) {
    address = require_valid(name, parse_network_address(text));
    if (address->host == "0.0.0.0" || address->host == "::")
      throw CLI::ValidationError(name, "readers are sent there, so give an address of this machine");
  };
  constexpr auto kHelp = "Where the cluster's readers reach the archive. Default: any free port";
  return app.add_option_function<std::string>(name, take, kHelp)->type_name("HOST:PORT");
}

void SelectionOptions::add_to(CLI::App& app) {
  name_ = app.get_name();
  add_names(app, "cameras", cameras_, "The cameras' names")->required();
  app.add_option("--name", name_, "This output's name on the status page")->capture_default_str();
  app.add_flag("--no-audio", no_audio_, "Leave out the cameras' audio");
  cluster_.add_to(app, Role::output);
}

void SelectionOptions::add_patterns_to(CLI::App& app) {
  add_to(app);
  cameras_ = {"*"};
  app.get_option("cameras")->required(false)->type_name("PATTERN")->description(
      "The cameras that it offers. Default: all");
}

Result<media::Selection> SelectionOptions::resolve(KeyOf key) const {
  return cluster_.resolve().and_then([&](ClusterOptions::Resolved cluster) -> Result<media::Selection> {
    if (key == KeyOf::node) cluster_.prefer_node_key(cluster);
    prepare_libav(cluster.settings.log_level);
    media::Selection selection{
        cameras_, !no_audio_, {.name = name_, .nodes = cluster.nodes, .relays = cluster.relays}, cluster.host};
    if (from_.empty()) return selection;
    if (selection.identity().least_delay > 0ns)
      return failure("--from reads all of an archive, so it cannot keep this key's least delay; leave --from out");
    selection.output.relays.clear();
    return media::ServedArchive::in_place_of(from_, selection.host, selection.output.nodes).map([&](auto&& archive) {
      selection.archive = std::forward<decltype(archive)>(archive);
      return selection;
    });
  });
}

void StreamOptions::add_to(CLI::App& app) {
  const Duration least = kMinDelay + media::kDecoderLead;
  const std::string help = fmt::format(
      "From capture to the reader's decoder: {} to {}. Over SRT, the least is greater by --srt-latency-ms, so {} by "
      "default",
      least / 1ms, kMaxDelay / 1ms, (least + media::Endpoint::Srt().latency) / 1ms);
  // The exact limit depends on where the stream goes, and is checked with that.
  app.add_option("--delay-ms", delay_ms_, help)
      ->check(CLI::Range(0.0, to_ms(kMaxDelay)).description(""))
      ->capture_default_str();
  add_rank_options(app, rank_);
  add_rough_option(app, rank_);
}

void StreamOptions::rank_into(media::Selection& selection) const {
  selection.output.priority = rank_.priority;
  selection.output.importance = rank_.importance;
  selection.output.decode_rough = rank_.decode_rough;
}

CLI::Option* add_past_options(CLI::App& app, media::PastTimes& times, const std::string& ago_name,
                              const std::string& ago_description) {
  const auto check_form = [](const std::string& text) {
    const auto at_any_rate = [](WallTime /*about*/) { return FrameRate{1000, 1}; };
    const Result<WallTime> time = media::parse_time(text, WallTime(24h), at_any_rate);
    return time ? std::string() : time.error();
  };
  constexpr auto kForms = "A local time of day, HH:MM:SS[.F], or a timecode of the first camera, HH:MM:SS:FF";
  auto* start = app.add_option("--start", times.start, kForms)->type_name("TIME")->check(check_form);
  app.add_option("--end", times.end, "Where to stop, in either form of --start")->type_name("TIME")->check(check_form);
  const auto take_ago = [&times](double seconds) { times.ago = from_seconds(seconds); };
  return app.add_option_function<double>(ago_name, take_ago, ago_description)
      ->check(CLI::Range(0.0, to_seconds(24h)))
      ->excludes(start);
}

void DestinationOptions::add_to(CLI::App& app, const std::string& description) {
  app.add_option("--to", folder_, description)->type_name("FOLDER")->required()->check(check_place);
  app.add_option("--format", format_, "The kind of file")->check(CLI::IsMember({"mp4", "mov"}))->capture_default_str();
}

void prepare_libav(Severity log_level) {
  av_log_set_level(log_level == Severity::debug ? AV_LOG_WARNING : AV_LOG_FATAL);
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace framealign::cli
