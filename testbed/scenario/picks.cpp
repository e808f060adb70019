#include <algorithm>
#include <numeric>

#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

// Draws without replacement from the cameras that are not in `excluded`.
std::vector<uint32_t> draw_cameras(const Plan& plan, Pick pick, size_t count, const std::vector<uint32_t>& excluded,
                                   Random& random) {
  std::vector<uint32_t> ranking = plan.by_popularity;
  if (pick == Pick::heaviest)
    std::ranges::stable_sort(ranking, std::greater(), [&](uint32_t camera) { return plan.cameras[camera].mbps; });
  std::vector<double> weight_below(ranking.size());
  double total = 0;
  for (size_t rank = 0; rank < weight_below.size(); ++rank) {
    total += pick == Pick::zipf || pick == Pick::heaviest ? 1 / static_cast<double>(rank + 1) : 1;
    weight_below[rank] = total;
  }
  std::vector<bool> used(weight_below.size());
  for (const uint32_t camera : excluded) used[camera] = true;

  std::vector<uint32_t> drawn;
  while (drawn.size() < count) {
    const auto found = std::ranges::lower_bound(weight_below, random.fraction() * total);
    const uint32_t camera = ranking[static_cast<size_t>(found - weight_below.begin())];
    if (!used[camera]) drawn.push_back(camera);
    used[camera] = true;
  }
  return drawn;
}

std::vector<uint32_t> numbers_from(size_t first, size_t end) {
  std::vector<uint32_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), static_cast<uint32_t>(first));
  return numbers;
}

}  // namespace

std::vector<uint32_t> planning::shuffled_numbers(size_t count, Random& random) {
  std::vector<uint32_t> numbers = numbers_from(0, count);
  for (size_t left = count; left > 1; --left) std::swap(numbers[left - 1], numbers[random.below(left)]);
  return numbers;
}

std::vector<uint32_t> planning::first_pick(const Plan& plan, const OutputBlock& block, uint32_t place, Random& random) {
  const size_t all = plan.by_popularity.size();
  if (block.pick == Pick::split) return numbers_from(all * place / block.count, all * (place + 1) / block.count);
  if (block.cameras.value_or(all) >= all) return numbers_from(0, all);
  std::vector<uint32_t> cameras = draw_cameras(plan, block.pick, block.cameras.value_or(all), {}, random);
  std::ranges::sort(cameras);
  return cameras;
}

std::vector<uint32_t> repick(const Plan& plan, const OutputPlan& output, uint64_t step, std::vector<uint32_t> cameras) {
  Random random(output.seed, "repick", step);
  const size_t swaps = std::min((cameras.size() + 3) / 4, plan.by_popularity.size() - cameras.size());
  const std::vector<uint32_t> fresh = draw_cameras(plan, output.pick, swaps, cameras, random);
  const std::vector<uint32_t> places = planning::shuffled_numbers(cameras.size(), random);
  for (size_t swap = 0; swap < swaps; ++swap) cameras[places[swap]] = fresh[swap];
  std::ranges::sort(cameras);
  return cameras;
}

}  // namespace framealign
