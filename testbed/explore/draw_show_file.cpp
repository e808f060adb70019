#include "testbed/explore/draw_show_file.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

using enum EditKind;

constexpr double kShortestShow = 30;
constexpr double kTimeToFinish = 15;

EditBlock draw_change(Dice& dice, double at_s) {
  EditBlock edit{.at_s = at_s,
                 .kind = dice.one_of({nothing, nothing, drop_camera, drop_camera, add_camera, no_audio, off, rename,
                                      move, move, split, merge}),
                 .output = dice.whole(0, 2)};
  if (edit.kind == drop_camera || edit.kind == add_camera || edit.kind == split) edit.camera = dice.whole(0, 3);
  edit.new_folder = edit.kind != no_audio && dice.chance(edit.kind == nothing ? 0.8 : 0.3);
  if (dice.chance(0.3)) edit.late_s = dice.magnitude(0.2, 20);
  return edit;
}

void draw_edit(Dice& dice, Scenario& scenario) {
  EditBlock edit = draw_change(dice, dice.decimal(0, scenario.duration_s));
  if (dice.chance(0.4)) {
    edit.stopped_s = dice.magnitude(0.2, 20);
    edit.pulls_power = dice.chance(0.25);
    edit.folder = dice.one_of({FolderFate::kept, FolderFate::kept, FolderFate::archived, FolderFate::emptied});
  }
  if (dice.chance(0.25)) {
    EditBlock trouble{.at_s = Dice::to_thousandths(std::max(edit.at_s - dice.magnitude(0.2, 15), 0.0)),
                      .output = edit.output,
                      .folder = dice.one_of({FolderFate::full, FolderFate::read_only, FolderFate::unmounted})};
    if (dice.chance(0.6)) trouble.folder_for_s = dice.magnitude(1, 30);
    scenario.edits.push_back(trouble);
  }
  scenario.edits.push_back(edit);
  // What is taken out is often put back.
  if ((edit.kind != drop_camera && edit.kind != off) || dice.chance(0.4)) return;
  scenario.edits.push_back({.at_s = Dice::to_thousandths(edit.at_s + dice.magnitude(0.2, 20)),
                            .kind = edit.kind == off ? off : add_camera,
                            .output = edit.output});
}

void draw_second_day(Dice& dice, Scenario& scenario) {
  const double evening = dice.decimal(5, scenario.duration_s);
  const double night = dice.decimal(20, 40);
  scenario.events.push_back({.at_s = evening,
                             .kind = EventKind::restart_encoder,
                             .target = {TargetKind::camera, Selection::all},
                             .for_s = night,
                             .closes = true});
  EditBlock edit = draw_change(dice, Dice::to_thousandths(evening + 3));
  edit.new_folder = dice.chance(0.8);
  edit.after_safe = true;
  edit.pulls_power = dice.chance(0.5);
  edit.stopped_s = dice.decimal(1, night);
  edit.folder = dice.one_of({FolderFate::kept, FolderFate::archived, FolderFate::unmounted, FolderFate::emptied});
  scenario.edits.push_back(edit);
  scenario.duration_s = std::max(scenario.duration_s, std::ceil(evening + night + kTimeToFinish));
}

}  // namespace

void draw_show_file(Scenario& scenario) {
  Dice dice(scenario.seed, "show file");
  scenario.show_file = true;
  scenario.duration_s = std::max(scenario.duration_s, kShortestShow);
  for (MachineBlock& block : scenario.machines) block.sound = dice.chance(0.4);
  if (scenario.recordings.size() == 1) scenario.recordings.push_back({.off = true});
  for (RecordingBlock& block : scenario.recordings) {
    block.start_s = {};
    block.stop_s.reset();
  }
  // Edits go wrong without any fault too, and are then far easier to trace.
  if (dice.chance(0.3)) scenario.events.clear();
  for (uint32_t left = dice.whole(1, 4); left > 0; --left) draw_edit(dice, scenario);
  if (dice.chance(0.25)) draw_second_day(dice, scenario);
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
  std::ranges::stable_sort(scenario.edits, {}, &EditBlock::at_s);
}

}  // namespace framealign::sim
