/* Joins with a token, listens for five seconds, and reports whether it heard a voice.
 *
 *   cc listen.c $(pkg-config --cflags --libs localemix) -o listen
 *   ./listen "$(localemix token --player-id 1)" */

#include <localemix/localemix.h>
#include <stdio.h>
#include <time.h>

int main(int argc, char** argv) {
  const localemix_config config = {.token = argc == 2 ? argv[1] : NULL};
  localemix_client* client;
  if (localemix_connect(&config, &client) != LOCALEMIX_OK) {
    fprintf(stderr, "%s\nusage: listen TOKEN\n", localemix_get_last_error());
    return 2;
  }

  float peak = 0;
  for (int block = 0; block < 500; ++block) {
    float mix[2 * 480]; /* 10 ms of stereo. A game pulls it in its audio callback. */
    localemix_pull_mix(client, mix, 480);
    for (int index = 0; index < 2 * 480; ++index) peak = mix[index] > peak ? mix[index] : peak;

    localemix_event event;
    while (localemix_poll_event(client, &event)) puts(localemix_format_event(&event));
    nanosleep(&(struct timespec){.tv_nsec = 10000000}, NULL);
  }

  localemix_disconnect(client);
  printf("heard %s, peak %.3f\n", peak > 0 ? "a voice" : "nothing", peak);
  return peak > 0 ? 0 : 1;
}
