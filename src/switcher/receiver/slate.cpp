#include "switcher/receiver/slate.h"

#include <cairo.h>

#include <algorithm>
#include <sstream>
#include <vector>

#include "media/pictures/picture_decoder.h"

namespace framealign::switcher {
namespace {

constexpr int kUsualWidth = 1920;
constexpr int kUsualHeight = 1080;
constexpr size_t kLineLength = 40;
constexpr double kBackground = 0.19;
constexpr double kWhite = 235.0 / 255;

std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    if (lines.empty() || lines.back().size() + word.size() >= kLineLength) {
      lines.push_back(word);
    } else {
      lines.back() += " " + word;
    }
  }
  return lines;
}

void write_centred(cairo_t* pen, const std::string& line, double size, double width, double baseline) {
  cairo_text_extents_t extents{};
  cairo_set_font_size(pen, size);
  cairo_text_extents(pen, line.c_str(), &extents);
  const double shrink = std::min(1.0, 0.94 * width / std::max(extents.x_advance, 1.0));
  cairo_set_font_size(pen, size * shrink);
  cairo_move_to(pen, (width - extents.x_advance * shrink) / 2, baseline);
  cairo_show_text(pen, line.c_str());
}

void draw(AVFrame& grey, const std::string& camera, const std::string& reason) {
  cairo_surface_t* surface =
      cairo_image_surface_create_for_data(grey.data[0], CAIRO_FORMAT_A8, grey.width, grey.height, grey.linesize[0]);
  cairo_t* pen = cairo_create(surface);
  cairo_set_operator(pen, CAIRO_OPERATOR_SOURCE);
  cairo_set_source_rgba(pen, 0, 0, 0, kBackground);
  cairo_paint(pen);
  cairo_set_source_rgba(pen, 0, 0, 0, kWhite);
  cairo_select_font_face(pen, "sans-serif", CAIRO_FONT_SLANT_NORMAL, CAIRO_FONT_WEIGHT_NORMAL);
  const double size = grey.height / 14.0;
  double baseline = 0.44 * grey.height;
  write_centred(pen, camera, 1.6 * size, grey.width, baseline);
  baseline += size / 2;
  for (const std::string& line : lines_of("No picture: " + reason))
    write_centred(pen, line, size, grey.width, baseline += 1.3 * size);
  cairo_destroy(pen);
  cairo_surface_destroy(surface);
}

}  // namespace

Picture draw_slate(const std::string& camera, const std::string& reason, const Picture& last) {
  const media::Owned<AVFrame> grey(av_frame_alloc());
  invariant(grey && (!last || av_frame_copy_props(grey.get(), last.get()) == 0));
  grey->format = AV_PIX_FMT_GRAY8;
  grey->width = last ? last->width : kUsualWidth;
  grey->height = last ? last->height : kUsualHeight;
  if (av_frame_get_buffer(grey.get(), 0) < 0) return nullptr;
  draw(*grey, camera, reason);
  return media::converted(*grey, last ? static_cast<AVPixelFormat>(last->format) : AV_PIX_FMT_YUV420P);
}

}  // namespace framealign::switcher
