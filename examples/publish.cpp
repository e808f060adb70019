// Publishes ten seconds of a made-up camera, at 60 frames a second, under the name on the command line.
#include <framealign/framealign.hpp>
#include <iostream>
#include <thread>

int main(int argc, char** argv) try {
  framealign::Publisher publisher;
  const framealign::Camera camera = publisher.open_camera({.name = argc > 1 ? argv[1] : "cam-1"});
  const int64_t start = fa_now();
  for (int64_t number = 0; number < 600; ++number) {
    const int64_t exposure = start + number * 1'000'000'000 / 60;
    const uint64_t pts = (exposure - start) * 9 / 100'000;  // the time at 90 kHz, and not a count of frames
    std::this_thread::sleep_for(std::chrono::nanoseconds(exposure - fa_now()));
    camera.anchor(pts, exposure);
    camera.send(std::as_bytes(std::span(&number, 1)), pts, pts, number % 60 == 0);
  }
  return publisher.finish(std::chrono::seconds(10)) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
