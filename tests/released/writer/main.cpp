// Prints a release's formats.txt: each format's bytes with every field set, and then the steps that decode them.
#include "released/formats.h"

int main() {
  using namespace framealign;
  released::for_each_format([](auto value) {
    const auto steps = released::FieldWalk::fill(value, [](const std::string& /*field*/) { return true; });
    fmt::print("{} ={}\n", released::title_of(value), released::hex_of(wire::encode(value)));
    for (const released::Step& step : steps) fmt::print("{} {}\n", step.field, step.bytes);
  });
}
