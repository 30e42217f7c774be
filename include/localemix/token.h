/* For the game's backend: mints connect tokens and signs updates, with no network access.
 *
 * Whoever holds the key file can impersonate any player, so never ship it with the game. A signer
 * is immutable, and any number of threads may use it. See common.h for conventions. */

#ifndef LOCALEMIX_TOKEN_H_
#define LOCALEMIX_TOKEN_H_

#include "localemix/common.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A buffer of this size holds any token or signed update, with its terminator. */
#define LOCALEMIX_MAX_TOKEN_SIZE 2048

typedef struct localemix_signer localemix_signer;

/* `key_file_text` is the content of the cluster's token.keys. Stores NULL on failure. Create a new
 * signer when that file changes. */
LOCALEMIX_API localemix_result localemix_create_signer(const char* key_file_text,
                                                       localemix_signer** signer);

/* Accepts NULL. */
LOCALEMIX_API void localemix_destroy_signer(localemix_signer* signer);

/* What the backend asserts about a player. That player's client can read it, but not alter it. */
typedef struct localemix_player_state {
  uint64_t player_id;
  uint32_t instance; /* A copy of the world. Voice never crosses instances. */
  localemix_coordinates coordinates;
  localemix_vector position;
  float max_speed;                    /* Units per second, up to 1000 m/s. 0 selects 10 m/s. */
  bool is_performer;                  /* Never refused for load. */
  bool is_muted;                      /* Nobody hears this player. */
  const uint64_t* blocked_player_ids; /* Neither hears the other. */
  size_t blocked_player_count;        /* At most 32. */
} localemix_player_state;

/* The permission to hear one channel. */
typedef struct localemix_channel_membership {
  uint32_t size;       /* sizeof(localemix_channel_membership). */
  uint64_t channel_id; /* Chosen by the backend. Not 0. */
  bool may_speak;
  bool is_stage; /* Its voices displace those of this player's other channels. */
} localemix_channel_membership;

/* Further fields of a player's role. Where a function takes none, or NULL, all are zero. Distances
 * are in the units of the state's `coordinates`. */
typedef struct localemix_role_options {
  uint32_t size;    /* sizeof(localemix_role_options), because later versions add fields. */
  bool is_recorded; /* Mixers keep the last 60 s of this player's speech, for moderators. */
  /* A bit for each of 32 groups. A listener hears a speaker only if its `hear_mask` and the
   * speaker's `speak_mask` share a bit. Without `has_masks`, both fields must be 0 and act as 1. */
  bool has_masks;
  uint32_t speak_mask;
  uint32_t hear_mask;
  /* This voice has its full volume within this distance, up to 200 m, and falls from there by the
   * world's curve. It does not change the range. 0 selects the world's reference distance. */
  float reference_distance;
  float max_ear_offset; /* For localemix_set_ear_offset, up to 100 m. */
  const localemix_channel_membership* channels;
  size_t channel_count; /* At most 8. */
} localemix_role_options;

typedef struct localemix_token_options {
  /* 1 to 32 mixers, ideally two of each site, as "192.0.2.1:7400", "[2001:db8::1]:7400" or
   * "eu.voice.example.com:7400". The client resolves the names. The token must fit in
   * LOCALEMIX_MAX_TOKEN_SIZE: the names may have 1,200 characters in all, less 10 for each block
   * and 200 for role options. */
  const char* const* bootstrap_addresses;
  size_t bootstrap_address_count;
  /* The time within which the client must connect. 0 selects 300. */
  uint32_t lifetime_seconds;
  /* A higher one evicts a lower one of the same player. 0 selects the Unix time in microseconds. */
  uint64_t login_generation;
} localemix_token_options;

/* Writes a token for localemix_connect to `text`. It contains a session key, so send it to the
 * client over an encrypted channel. */
LOCALEMIX_API localemix_result localemix_mint_token(const localemix_signer* signer,
                                                    const localemix_player_state* state,
                                                    const localemix_token_options* options,
                                                    char* text, size_t text_capacity);

/* The same with `role`. */
LOCALEMIX_API localemix_result localemix_mint_role_token(const localemix_signer* signer,
                                                         const localemix_player_state* state,
                                                         const localemix_role_options* role,
                                                         const localemix_token_options* options,
                                                         char* text, size_t text_capacity);

/* Updates. Each of these writes one to `text`, for localemix_apply_update or for the cluster's
 * POST /v1/updates. It also binds the player's other tokens that were minted before it. */

/* Changes only `instance` and `position`. `token` is the one that the player has connected with, or
 * will. `teleport_id` is 0 in each token, and rises with each teleport after it. The highest one
 * holds, in whatever order the updates arrive. */
LOCALEMIX_API localemix_result localemix_sign_teleport(const localemix_signer* signer,
                                                       const localemix_player_state* state,
                                                       const char* token, uint32_t teleport_id,
                                                       char* text, size_t text_capacity);

/* Changes only `max_speed`, `is_performer`, `is_muted`, the blocks and `role`, all at once. The
 * role that was signed last holds. */
LOCALEMIX_API localemix_result localemix_sign_role(const localemix_signer* signer,
                                                   const localemix_player_state* state,
                                                   const localemix_role_options* role, char* text,
                                                   size_t text_capacity);

/* Replaces every field: a role, and a teleport that keeps the current `teleport_id`. Poses cannot
 * name that teleport, and every role option returns to its default, so prefer the two functions
 * above. */
LOCALEMIX_API localemix_result localemix_sign_update(const localemix_signer* signer,
                                                     const localemix_player_state* state,
                                                     char* text, size_t text_capacity);

#ifdef __cplusplus
}
#endif

#endif /* LOCALEMIX_TOKEN_H_ */
