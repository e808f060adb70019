#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "media/project/project.h"

namespace framealign::media {
namespace {

// XML has no way to write control characters, or bytes that are not UTF-8.
std::string escaped(const std::string& any) {
  using nlohmann::json;
  std::string valid = json::parse(json(any).dump(-1, ' ', false, json::error_handler_t::replace));
  for (const std::string_view no_character : {"\xef\xbf\xbe", "\xef\xbf\xbf"}) {
    for (size_t at = 0; (at = valid.find(no_character)) != std::string::npos;) valid.erase(at, no_character.size());
  }
  std::string text;
  for (const char letter : valid) {
    if (std::string_view("<>&\"").find(letter) != std::string_view::npos) {
      text += fmt::format("&#{};", static_cast<int>(letter));
    } else {
      text += static_cast<unsigned char>(letter) < ' ' ? ' ' : letter;
    }
  }
  return text;
}

std::string seconds(int64_t count, int64_t in_a_second) {
  const int64_t common = std::gcd(count, in_a_second);
  return common == in_a_second ? fmt::format("{}s", count / common)
                               : fmt::format("{}/{}s", count / common, in_a_second / common);
}
std::string seconds(Flicks time) { return seconds(time.count(), Flicks::period::den); }

class Writer {
 public:
  explicit Writer(const Project& project) : project_(project) {}

  std::string write() && {
    open("fcpxml", {{"version", "1.10"}});
    open("resources");
    write_format(project_.rate, project_.width, project_.height, project_.scan);
    for (size_t number = 0; number < project_.footage.size(); ++number) write_asset(number);
    write_multicam();
    close();
    open("library");
    open("event", {{"name", project_.name}});
    write_take({0, {}, project_.length}, project_.name);
    for (const Project::Programme& programme : project_.programmes) write_programme(programme);
    if (project_.programmes.empty()) write_programme({project_.name, {{0, {}, project_.length}}});
    while (!open_.empty()) close();
    return std::move(text_);
  }

 private:
  using Attributes = std::vector<std::pair<std::string_view, std::string>>;
  static constexpr const char* kProjectFormat = "format1";
  static constexpr const char* kMulticam = "multicam";

  void write_tag(std::string_view name, const Attributes& attributes, std::string_view ending) {
    text_ += fmt::format("{:{}}<{}", "", 2 * open_.size(), name);
    for (const auto& [key, value] : attributes) text_ += fmt::format(" {}=\"{}\"", key, escaped(value));
    text_ += ending;
  }
  void leaf(std::string_view name, const Attributes& attributes) { write_tag(name, attributes, "/>\n"); }
  void open(std::string_view name, const Attributes& attributes = {}) {
    write_tag(name, attributes, ">\n");
    open_.push_back(name);
  }
  void close() {
    text_ += fmt::format("{:{}}</{}>\n", "", 2 * (open_.size() - 1), open_.back());
    open_.pop_back();
  }

  static std::string asset_id(size_t footage) { return fmt::format("file{}", footage + 1); }
  static std::string angle_id(size_t angle) { return fmt::format("angle{}", angle + 1); }
  static std::string counting_of(FrameRate rate) { return drops_frames(rate) ? "DF" : "NDF"; }
  std::string place(Flicks at) const { return seconds(project_.timecode + at); }

  std::string write_format(FrameRate rate, int width, int height, const Scanning& scan) {
    const auto [format, is_new] = formats_.try_emplace({rate.frames, rate.seconds, width, height, scan},
                                                       fmt::format("format{}", formats_.size() + 1));
    Attributes attributes{{"id", format->second}, {"frameDuration", seconds(rate.seconds, rate.frames)}};
    if (width > 0)
      attributes.insert(attributes.end(), {{"width", std::to_string(width)}, {"height", std::to_string(height)}});
    if (scan.pixel_width != scan.pixel_height) {
      attributes.emplace_back("paspH", std::to_string(scan.pixel_width));
      attributes.emplace_back("paspV", std::to_string(scan.pixel_height));
    }
    if (scan.fields != Scanning::Fields::progressive)
      attributes.emplace_back("fieldOrder",
                              scan.fields == Scanning::Fields::upper_first ? "upper first" : "lower first");
    if (is_new) leaf("format", attributes);
    return format->second;
  }

  void write_asset(size_t number) {
    const Footage& footage = project_.footage[number];
    Attributes attributes{{"id", asset_id(number)},
                          {"name", footage.file.stem()},
                          {"start", seconds(footage.timecode)},
                          {"duration", seconds(footage.length)}};
    if (footage.width > 0) {
      attributes.insert(attributes.end(),
                        {{"hasVideo", "1"},
                         {"videoSources", "1"},
                         {"format", write_format(footage.rate, footage.width, footage.height, footage.scan)}});
    }
    if (footage.sound_tracks > 0) {
      attributes.insert(attributes.end(), {{"hasAudio", "1"},
                                           {"audioSources", std::to_string(footage.sound_tracks)},
                                           {"audioChannels", std::to_string(footage.sound_channels)},
                                           {"audioRate", std::to_string(footage.sample_rate)}});
    }
    open("asset", attributes);
    leaf("media-rep", {{"kind", "original-media"}, {"src", footage.url()}});
    close();
  }

  Attributes timeline() const {
    return {{"format", kProjectFormat},
            {"duration", seconds(project_.length)},
            {"tcStart", place({})},
            {"tcFormat", counting_of(project_.rate)}};
  }

  void write_shot(const Project::Shot& shot) {
    const Footage& footage = project_.footage[shot.footage];
    const Attributes attributes{
        {"ref", asset_id(shot.footage)},    {"name", footage.camera},
        {"offset", place(shot.at)},         {"start", seconds(footage.timecode + shot.into_file)},
        {"duration", seconds(shot.length)}, {"tcFormat", counting_of(footage.rate)}};
    if (footage.width == 0 || footage.rate == project_.rate) return leaf("asset-clip", attributes);
    // By default a rate that is near the timeline's is played at that one, and so drifts from the other angles.
    open("asset-clip", attributes);
    leaf("conform-rate", {{"scaleEnabled", "0"}});
    close();
  }

  void write_multicam() {
    open("media", {{"id", kMulticam}, {"name", project_.name}});
    open("multicam", timeline());
    for (size_t number = 0; const Project::Angle& angle : project_.angles) {
      open("mc-angle", {{"name", angle.name}, {"angleID", angle_id(number++)}});
      for (Flicks reached{}; const Project::Shot& shot : angle.shots) {
        if (shot.at > reached) leaf("gap", {{"offset", place(reached)}, {"duration", seconds(shot.at - reached)}});
        write_shot(shot);
        reached = shot.end();
      }
      close();
    }
    close();
    close();
  }

  void write_take(const Project::Take& take, const std::string& name) {
    Attributes attributes{
        {"name", name}, {"offset", place(take.at)}, {"start", place(take.at)}, {"duration", seconds(take.length)}};
    if (take.angle) attributes.emplace(attributes.begin(), "ref", kMulticam);
    open(take.angle ? "mc-clip" : "gap", attributes);
    if (take.angle) leaf("mc-source", {{"angleID", angle_id(*take.angle)}, {"srcEnable", "all"}});
    for (const Project::Marker& marker : project_.markers) {
      if (take.at <= marker.at && marker.at < take.at + take.length)
        leaf("marker", {{"start", place(marker.at)}, {"duration", seconds(marker.length)}, {"value", marker.name}});
    }
    close();
  }

  void write_programme(const Project::Programme& programme) {
    const size_t depth = open_.size();
    open("project", {{"name", programme.name}});
    open("sequence", timeline());
    open("spine");
    for (const Project::Take& take : programme.takes)
      write_take(take, take.angle ? project_.angles[*take.angle].camera : "Gap");
    while (open_.size() > depth) close();
  }

  const Project& project_;
  std::string text_ = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<!DOCTYPE fcpxml>\n";
  std::vector<std::string_view> open_;
  std::map<std::tuple<uint32_t, uint32_t, int, int, Scanning>, std::string> formats_;
};

}  // namespace

std::string fcpxml_of(const Project& project) { return Writer(project).write(); }

}  // namespace framealign::media
