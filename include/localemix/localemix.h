/* The localemix client: sends one player's voice and pose, and plays that player's mix.
 *
 * Each client runs one network thread. It chooses a mixer, fails over, reconnects and renews its
 * token without the game's help. Every function is thread-safe unless it states otherwise, and
 * none calls back into the game. See common.h for conventions. */

#ifndef LOCALEMIX_LOCALEMIX_H_
#define LOCALEMIX_LOCALEMIX_H_

#include "localemix/common.h"

#ifdef __cplusplus
extern "C" {
#endif

/* Connection */

typedef struct localemix_client localemix_client;

typedef int32_t localemix_transmit_mode;
enum {
  LOCALEMIX_TRANSMIT_VOICE_ACTIVITY = 0, /* While the microphone picks up speech. */
  LOCALEMIX_TRANSMIT_OFF = 1,            /* Never: muted, or the push-to-talk key is up. */
  LOCALEMIX_TRANSMIT_ON = 2              /* Always: the push-to-talk key is down. */
};

typedef struct localemix_config {
  const char* token; /* From the game's backend. Required. */
  localemix_coordinates coordinates;
  uint32_t microphone_sample_rate; /* 8000 to 192000 Hz. 0 selects 48000. */
  uint32_t output_sample_rate;     /* 8000 to 192000 Hz. 0 selects 48000. */
  localemix_transmit_mode transmit_mode;
  bool has_preferred_site; /* For diagnosis: overrides placement, which usually adds delay. */
  uint32_t preferred_site; /* An index into the cluster's list of sites. */
} localemix_config;

/* Creates a client in `*client`, or stores NULL on failure. Returns at once; progress arrives as
 * LOCALEMIX_EVENT_STATE_CHANGED. The player starts at the token's position. */
LOCALEMIX_API localemix_result localemix_connect(const localemix_config* config,
                                                 localemix_client** client);

/* Leaves and frees the client. Blocks for about 5 ms. No other call on `client` may overlap with
 * it or follow it, so stop the audio callbacks first. Accepts NULL. */
LOCALEMIX_API void localemix_disconnect(localemix_client* client);

/* Audio
 *
 * The push and pull functions are wait-free: no lock, allocation or system call. Each may be called
 * from one thread at a time. Call them continuously at the device's pace, in silence too, with
 * blocks of any size up to one second. Samples are floats with a full scale of 1. */

/* Submits mono microphone samples. A block with a NaN or an infinity is replaced by silence, and
 * the result is LOCALEMIX_INVALID_ARGUMENT. */
LOCALEMIX_API localemix_result localemix_push_microphone(localemix_client* client,
                                                         const float* samples, size_t sample_count);

/* Writes 2 * `frame_count` samples of the mix, interleaved, left first. Always fills the block:
 * it conceals lost packets, and writes silence while nobody is audible. */
LOCALEMIX_API localemix_result localemix_pull_mix(localemix_client* client, float* samples,
                                                  size_t frame_count);

typedef uint32_t localemix_processing;
enum {
  LOCALEMIX_PROCESS_ECHO = 1,  /* Removes what the loudspeakers play. */
  LOCALEMIX_PROCESS_NOISE = 2, /* Lowers steady noise. */
  LOCALEMIX_PROCESS_GAIN = 4,  /* Brings quiet and loud speech to one level. */
  LOCALEMIX_PROCESS_ALL = 7
};

/* Selects the stages that process the microphone, as a sum of the constants above. The default is
 * 0, for a game that applies the platform's processing. */
LOCALEMIX_API localemix_result localemix_set_microphone_processing(localemix_client* client,
                                                                   localemix_processing stages);

/* Submits the game's final output, with the mix in it, as it goes to the device: interleaved stereo
 * at `output_sample_rate`. LOCALEMIX_PROCESS_ECHO then removes the game's own sounds too, and not
 * only the mix. Optional, but once called, call it for every block. It has the rules of
 * localemix_push_microphone. */
LOCALEMIX_API localemix_result localemix_push_output(localemix_client* client, const float* samples,
                                                     size_t frame_count);

/* Applies to the audio that is captured from now on, whenever its block is pushed. */
LOCALEMIX_API localemix_result localemix_set_transmit_mode(localemix_client* client,
                                                           localemix_transmit_mode mode);

/* Limits how far this player's voice carries, in the game's units: at least 0.1 m. Any range beyond
 * the world's, such as INFINITY, selects the world's, which is the default. Applies to the audio
 * that is captured from now on, whenever its block is pushed. A frame of 20 ms has the shortest
 * range that was set during it. */
LOCALEMIX_API localemix_result localemix_set_voice_range(localemix_client* client, float range);

/* World */

typedef struct localemix_pose {
  localemix_vector position;
  localemix_vector velocity; /* Per second. */
  localemix_vector forward;  /* Of any length. If zero or vertical, the heading is unchanged. */
} localemix_pose;

/* Call every game frame, and at least every 100 ms while the player moves. `teleport_id` is that of
 * the last teleport which `pose` reflects, and 0 before the first with this token.
 * - A pose of an earlier teleport than the newest update is discarded, as behind a loading screen.
 * - After a pose of a later one, the player neither hears nor is heard until that update arrives.
 */
LOCALEMIX_API localemix_result localemix_set_tagged_pose(localemix_client* client,
                                                         const localemix_pose* pose,
                                                         uint32_t teleport_id);

/* The same for a pose that belongs to the last teleport that the game has applied. */
LOCALEMIX_API localemix_result localemix_set_pose(localemix_client* client,
                                                  const localemix_pose* pose);

/* Places the ears at the pose's position plus `offset`, along the world's axes, as for a camera.
 * That changes gains and directions, but not who is in range. The ears face the pose's `forward`.
 * `offset` is at most 100 m long, and is shortened to the signed `max_ear_offset`, by default 0. */
LOCALEMIX_API localemix_result localemix_set_ear_offset(localemix_client* client,
                                                        const localemix_vector* offset);

/* Applies an update of token.h. After a teleport, the player is at its position until the first
 * pose that belongs to it. Fails, and changes nothing, if an update that the game has applied
 * replaces this one. */
LOCALEMIX_API localemix_result localemix_apply_update(localemix_client* client,
                                                      const char* signed_update);

/* Other players. These settings last for the life of the client, through reconnects. */

/* `volume` is linear, from 0 to 4. The default is 1. */
LOCALEMIX_API localemix_result localemix_set_speaker_volume(localemix_client* client,
                                                            uint64_t player_id, float volume);

/* Muffles a speaker, as behind a wall: a low-pass filter that is 3 dB down at `cutoff_frequency`,
 * from 100 to 20000 Hz, and then falls by 12 dB for each octave. 0 removes it. At most 32 speakers
 * have one, and at most 1024 have a filter or a volume. */
LOCALEMIX_API localemix_result localemix_set_speaker_filter(localemix_client* client,
                                                            uint64_t player_id,
                                                            float cutoff_frequency);

/* Silences a speaker for this player only. Unmuting restores the speaker's volume. */
LOCALEMIX_API localemix_result localemix_set_speaker_muted(localemix_client* client,
                                                           uint64_t player_id, bool is_muted);

/* While blocked, neither player hears the other. At most 2000 players, beside those in the token.
 */
LOCALEMIX_API localemix_result localemix_set_player_blocked(localemix_client* client,
                                                            uint64_t player_id, bool is_blocked);

/* Events and status */

typedef int32_t localemix_state;
enum {
  LOCALEMIX_STATE_CONNECTING = 0,
  LOCALEMIX_STATE_CONNECTED = 1,
  LOCALEMIX_STATE_RECONNECTING = 2,
  LOCALEMIX_STATE_DISCONNECTED = 3 /* Final. To return, connect with a new token. */
};

typedef int32_t localemix_reason;
enum {
  LOCALEMIX_REASON_NONE = 0,
  LOCALEMIX_REASON_CLOSED = 1,
  LOCALEMIX_REASON_UNREACHABLE = 2, /* No mixer answers, or none has the token's key. */
  LOCALEMIX_REASON_UNAVAILABLE = 3, /* The mixer is starting, draining or cut off. */
  LOCALEMIX_REASON_OVERLOADED = 4,
  LOCALEMIX_REASON_TOKEN_EXPIRED = 5,
  LOCALEMIX_REASON_EVICTED = 6, /* By a newer login of the same player. */
  LOCALEMIX_REASON_KICKED = 7,
  LOCALEMIX_REASON_BANNED = 8,
  /* The mixers use another protocol version than this library. The client keeps trying. */
  LOCALEMIX_REASON_VERSION_MISMATCH = 9,
  /* No mixer can verify the last update. Connect with a new token. */
  LOCALEMIX_REASON_INVALID_UPDATE = 10
};

typedef int32_t localemix_event_type;
enum {
  /* `state` and `reason` are set. */
  LOCALEMIX_EVENT_STATE_CHANGED = 0,
  /* `player_id` is audible at `level_db`, after `delay_ms`. Repeats about every 100 ms;
   * above 32 voices, the distant ones take turns at 200 events a second. */
  LOCALEMIX_EVENT_SPEAKER_LEVEL = 1,
  /* `player_id` is no longer audible. */
  LOCALEMIX_EVENT_SPEAKER_STOPPED = 2,
  /* The pose broke the token's speed limit. The mixer uses `position` instead. */
  LOCALEMIX_EVENT_POSITION_CLAMPED = 3,
  /* `player_id` is heard after `delay_ms`, which exceeds 150 ms or is within 6 ms of that.
   * `is_unavoidable` is set. Repeats while it holds. */
  LOCALEMIX_EVENT_OVER_BUDGET = 4,
  /* `player_id` is no longer over budget. */
  LOCALEMIX_EVENT_OVER_BUDGET_CLEARED = 5,

  /* Each of these four says why the mix lacked `duration_ms` of a voice: that of `player_id` if
   * `has_player_id`, or else of any speaker beyond `distance`. */
  LOCALEMIX_EVENT_REFUSED_FOR_LOAD = 6,
  /* A voice that was being heard had a gap. INCOMPLETE follows for the same time. */
  LOCALEMIX_EVENT_LATE = 7,
  /* A speaker could not be proven to be in range. */
  LOCALEMIX_EVENT_STALE_POSITION = 8,
  /* The mix could not be proven complete: after packet loss, a join, a teleport or a server
   * failure, and at the disconnect. It follows the time in question by up to 3 s. A nearby
   * player's outage or a partition between servers is reported like that only for its first
   * seconds. The rest follows when the connection returns, up to an hour later. */
  LOCALEMIX_EVENT_INCOMPLETE = 9,

  /* A moderator or the backend has muted this player for everybody, or has ended that. A player
   * who joins muted gets the first after connecting. */
  LOCALEMIX_EVENT_MUTED = 10,
  LOCALEMIX_EVENT_UNMUTED = 11
};

/* Fields that `type` does not mention are zero. */
typedef struct localemix_event {
  localemix_event_type type;
  localemix_state state;
  localemix_reason reason;
  bool has_player_id;
  bool is_unavoidable; /* No choice of mixers would meet the budget. */
  uint64_t player_id;
  float level_db; /* Before attenuation, relative to full scale: -127 to 0. */
  float delay_ms; /* From mouth to ear, without device buffers. */
  float duration_ms;
  float distance;
  localemix_vector position;
} localemix_event;

/* Removes the oldest event into `*event`, or returns false if there is none. The queue holds 4096
 * events, and then drops the oldest. */
LOCALEMIX_API bool localemix_poll_event(localemix_client* client, localemix_event* event);

/* Describes `event` in one line for a log. The text is valid until the calling thread's next call
 * of this function. */
LOCALEMIX_API const char* localemix_format_event(const localemix_event* event);

typedef struct localemix_status {
  localemix_state state;
  uint32_t mixer_id; /* 0 while no mixer serves the client. */
  uint32_t site;
  float round_trip_ms;
  float playout_delay_ms; /* From the mixer until the mix is due: downlink and jitter buffer. */
  uint32_t handover_count;
  uint32_t failover_count;
  uint32_t dropped_event_count;
  uint64_t rejected_packet_count; /* Malformed, forged or replayed. */
  float microphone_level_db;      /* Of the last 20 ms, in any transmit mode: -127 to 0. */
  bool is_transmitting;           /* The mode passes the microphone, and the player is not muted. */
} localemix_status;

LOCALEMIX_API localemix_result localemix_get_status(localemix_client* client,
                                                    localemix_status* status);

/* Channels
 *
 * The signed role lists the player's channels: see token.h and docs/channels.md. Their voices reach
 * every member at any distance, and are never part of the mix. Volumes, mutes and blocks apply. */

/* Chooses who hears this player: those in range, the members of up to 8 channels, both or nobody.
 * The default is proximity alone. A channel counts while the role lets the player speak there.
 * Applies to the audio that is captured from now on, whenever its block is pushed. A frame of 20 ms
 * reaches only the targets of all its audio, so a radio key should call this before it turns
 * transmission on, and after it turns it off. */
LOCALEMIX_API localemix_result localemix_set_voice_targets(localemix_client* client,
                                                           bool is_proximity,
                                                           const uint64_t* channel_ids,
                                                           size_t channel_count);

/* Writes `sample_count` mono samples with the sum of a channel's voices, or silence. It has the
 * rules of localemix_pull_mix, for each channel by itself. `channel_id` is not 0. Echo cancellation
 * knows this audio only from localemix_push_output. */
LOCALEMIX_API localemix_result localemix_pull_channel(localemix_client* client, uint64_t channel_id,
                                                      float* samples, size_t sample_count);

typedef int32_t localemix_channel_event_type;
enum {
  /* The player is a member, with `may_speak` and `is_stage`. Repeats when either changes. */
  LOCALEMIX_CHANNEL_JOINED = 0,
  LOCALEMIX_CHANNEL_LEFT = 1,
  /* `player_id` is heard, after `delay_ms`. */
  LOCALEMIX_CHANNEL_SPEAKER_STARTED = 2,
  LOCALEMIX_CHANNEL_SPEAKER_STOPPED = 3,
  /* The channel lacked `duration_ms` of a voice, or may have. As LOCALEMIX_EVENT_INCOMPLETE. */
  LOCALEMIX_CHANNEL_INCOMPLETE = 4,
  /* For `duration_ms`, voices were left out because the player heard 4 others in its channels. */
  LOCALEMIX_CHANNEL_FULL = 5
};

/* Fields that `type` does not mention are zero. */
typedef struct localemix_channel_event {
  uint32_t size; /* The caller sets it to sizeof(localemix_channel_event). */
  localemix_channel_event_type type;
  uint64_t channel_id;
  uint64_t player_id;
  float delay_ms; /* From mouth to ear, without device buffers. */
  float duration_ms;
  bool may_speak;
  bool is_stage;
} localemix_channel_event;

/* As localemix_poll_event, from a queue of its own. With a wrong `size`, it sets the last error and
 * returns false. */
LOCALEMIX_API bool localemix_poll_channel_event(localemix_client* client,
                                                localemix_channel_event* event);

/* As localemix_format_event. */
LOCALEMIX_API const char* localemix_format_channel_event(const localemix_channel_event* event);

#ifdef __cplusplus
}
#endif

#endif /* LOCALEMIX_LOCALEMIX_H_ */
