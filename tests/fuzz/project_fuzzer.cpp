#include "media/out/gap_index.h"
#include "media/out/mp4/boxes.h"
#include "media/out/mp4/plain_header.h"
#include "media/project/project.h"

// What a finished recording is read as: a fragmented file's boxes, notes.json, half-frames.tsv and gaps.csv.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::media;
  const ByteView bytes = std::as_bytes(std::span(data, size));
  const ByteView moov = box_at(bytes, {"moov"});
  PlainHeader header({moov.begin(), moov.end()});
  for (uint64_t offset = 0; const ByteView box : whole_children_of(bytes)) {
    offset += 20'000;
    if (!header.add_fragment(box, offset, 200'000)) break;
  }
  std::ignore = header.finish();

  GapIndex::holes_in(text_of(bytes), "camera");
  for (const auto& [file, shifts] : half_frames::parse(text_of(bytes))) {
    const Footage slow{.rate = {30, 1}, .first_frame = 1, .length = 10s, .width = 16, .shifts = shifts};
    invariant(plan_project("", {slow, {.camera = "fast", .length = 10s, .width = 16}}, {}).has_value());
  }
  if (const Result<ShowNotes> notes = ShowNotes::parse(text_of(bytes))) {
    invariant(ShowNotes::parse(notes->text()).value().cuts == notes->cuts);
    const Project project = plan_project("", {{.camera = "camera", .length = 10s, .width = 16}}, *notes).value();
    invariant(!fcpxml_of(project).empty() && !otio_of(project).empty());
  }
  return 0;
}
