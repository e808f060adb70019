/* Publishes ten seconds of a made-up camera, at 60 frames a second, under the name on the command line. */
#include <framealign/framealign.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const fa_camera_options options = {.name = argc > 1 ? argv[1] : "cam-1"};
  fa_publisher* publisher = fa_publish(NULL);
  uint32_t camera = 0;
  if (!publisher || fa_open_camera(publisher, &options, &camera) == FA_ERROR) return puts(fa_error()), 1;

  const int64_t start = fa_now();
  for (int64_t number = 0; number < 600; ++number) {
    const int64_t exposure = start + number * 1000000000 / 60;
    const uint64_t pts = (uint64_t)(exposure - start) * 9 / 100000; /* the time at 90 kHz, and not a count of frames */
    while (fa_now() < exposure) usleep(1000);
    fa_anchor(publisher, camera, pts, exposure);
    fa_send(publisher, camera, &number, sizeof number, pts, pts, number % 60 == 0);
  }
  const bool saved = fa_finish(publisher, 10000000000) == FA_YES;
  fa_publisher_free(publisher);
  return saved ? 0 : 1;
}
