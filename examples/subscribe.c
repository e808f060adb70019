/* Prints the groups of the cameras named on the command line. */
#include <framealign/framealign.h>
#include <inttypes.h>
#include <stdio.h>

int main(int argc, const char** argv) {
  const fa_subscriber_options options = {.cameras = argv + 1, .camera_count = (size_t)argc - 1};
  fa_subscriber* subscriber = fa_subscribe(&options);
  const fa_group* group = NULL;
  while (subscriber && fa_next(subscriber, FA_FOREVER, &group) == FA_YES) {
    for (size_t i = 0; i < group->frames.count; ++i) {
      const fa_frame* frame = &group->frames.items[i];
      printf("group %" PRIu64 ": %s has %zu bytes\n", group->number, frame->camera, frame->size);
    }
    for (size_t i = 0; i < group->gaps.count; ++i) {
      printf("gap: %s, %s\n", group->gaps.items[i].camera, group->gaps.items[i].reason);
    }
    fflush(stdout);
  }
  fprintf(stderr, "%s\n", fa_error());
  fa_subscriber_free(subscriber);
  return 1;
}
