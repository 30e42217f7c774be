/* Voice chat with SDL2's default microphone and speakers.
 * The space bar is the push-to-talk key. If the token's position is given, the arrow keys walk.
 *
 *   cc sdl_voice.c $(pkg-config --cflags --libs localemix sdl2) -o sdl_voice
 *   ./sdl_voice "$(localemix token --player-id 1 --position 5,0,0)" 5,0,0 */

#include <SDL.h>
#include <localemix/localemix.h>
#include <stdio.h>

static void PushMicrophone(void* client, Uint8* bytes, int size) {
  localemix_push_microphone(client, (const float*)bytes, size / sizeof(float));
}

static void PullMix(void* client, Uint8* bytes, int size) {
  localemix_pull_mix(client, (float*)bytes, size / (2 * sizeof(float)));
}

static bool StartAudioDevice(localemix_client* client, bool is_microphone) {
  const SDL_AudioSpec format = {.freq = 48000,
                                .format = AUDIO_F32SYS,
                                .channels = is_microphone ? 1 : 2,
                                .samples = 256,
                                .callback = is_microphone ? PushMicrophone : PullMix,
                                .userdata = client};
  const SDL_AudioDeviceID device = SDL_OpenAudioDevice(NULL, is_microphone, &format, NULL, 0);
  if (device != 0) SDL_PauseAudioDevice(device, 0);
  return device != 0;
}

/* Without `position`, the player stays at the token's. */
static void RunGameLoop(localemix_client* client, const localemix_vector* position) {
  const float speed = 5;          /* Metres per second. */
  const uint32_t teleport_id = 0; /* This game has no teleports after its token. */
  const Uint32 frame_ms = 16;
  const Uint8* keys = SDL_GetKeyboardState(NULL);
  localemix_pose pose = {.forward = {0, 1, 0}};
  if (position != NULL) pose.position = *position;
  while (true) {
    for (SDL_Event input; SDL_PollEvent(&input);) {
      if (input.type == SDL_QUIT) return;
    }
    pose.velocity.x = speed * (float)(keys[SDL_SCANCODE_RIGHT] - keys[SDL_SCANCODE_LEFT]);
    pose.velocity.y = speed * (float)(keys[SDL_SCANCODE_UP] - keys[SDL_SCANCODE_DOWN]);
    pose.position.x += pose.velocity.x * (float)frame_ms / 1000;
    pose.position.y += pose.velocity.y * (float)frame_ms / 1000;
    if (position != NULL) localemix_set_tagged_pose(client, &pose, teleport_id);
    localemix_set_transmit_mode(
        client, keys[SDL_SCANCODE_SPACE] ? LOCALEMIX_TRANSMIT_ON : LOCALEMIX_TRANSMIT_OFF);

    for (localemix_event event; localemix_poll_event(client, &event);) {
      fprintf(stderr, "%s\n", localemix_format_event(&event));
    }
    SDL_Delay(frame_ms);
  }
}

int main(int argc, char** argv) {
  const char* usage = "usage: sdl_voice TOKEN [X,Y,Z]";
  localemix_vector position;
  char suffix;
  if (argc == 3 &&
      SDL_sscanf(argv[2], "%f,%f,%f%c", &position.x, &position.y, &position.z, &suffix) != 3) {
    fprintf(stderr, "position '%s': expected three numbers\n%s\n", argv[2], usage);
    return 2;
  }
  const localemix_config config = {.token = argc == 2 || argc == 3 ? argv[1] : NULL,
                                   .transmit_mode = LOCALEMIX_TRANSMIT_OFF};
  localemix_client* client;
  if (localemix_connect(&config, &client) != LOCALEMIX_OK) {
    fprintf(stderr, "%s\n%s\n", localemix_get_last_error(), usage);
    return 2;
  }

  localemix_set_microphone_processing(client, LOCALEMIX_PROCESS_ALL);

  const bool is_started =
      SDL_Init(SDL_INIT_AUDIO | SDL_INIT_VIDEO) == 0 &&
      SDL_CreateWindow("localemix", SDL_WINDOWPOS_CENTERED, SDL_WINDOWPOS_CENTERED, 320, 240, 0) &&
      StartAudioDevice(client, true) && StartAudioDevice(client, false);
  if (is_started) {
    RunGameLoop(client, argc == 3 ? &position : NULL);
  } else {
    fprintf(stderr, "SDL: %s\n", SDL_GetError());
  }

  SDL_Quit(); /* Stops the audio callbacks, which must not outlive the client. */
  localemix_disconnect(client);
  return is_started ? 0 : 1;
}
