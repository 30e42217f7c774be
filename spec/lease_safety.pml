/*
 * The safety of the lease protocol: LeaseGrantor, LeaseHolder, and the parts of LeaseCoordinator
 * and LeaseManager that move tokens. -DREMOVED_RULE=n removes rule n of docs/leases.md.
 *
 * A message, once sent, stays deliverable for ever. That covers loss, duplication, reordering and
 * pauses. Times are countdowns in ticks of real time; README.md says what that leaves out.
 */

#ifndef TOKEN_COUNT
#define TOKEN_COUNT 3
#endif
#define ATTACHMENT_COUNT 3
#define MAX_LEASE 2
#define MAX_EXTENDED_LEASE 3

#define RULE(n) (REMOVED_RULE != n)
/* Rule 12 also covers ordinary leases, so rule 5 is removed together with it and the extension. */
#define EXTENDS_LEASES RULE(5)
#define BIT(n) (1 << (n))
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define DECREMENT(x) x = MAX(x, 1) - 1

/* Indexed from 1 in order of issue, over all logins. */
typedef Token {
  byte attachment;
  byte rank;           /* The value by which the token's mixes are ordered. */
  bool is_conditional;
  bool is_renewable;   /* It is neither superseded nor marked as released. */
  byte expiry;         /* The client's bound. */
  /* Messages. */
  byte granted;        /* The longest grant. */
  byte predecessors;   /* The tokens whose expiry its grants wait for, as a bit set. */
  byte offered;        /* The successor tokens offered to the holder, as a bit set. */
  byte released_to;    /* The successor that the release names. */
  bool is_announced    /* A mix or a plan was sent under the token. */
}
Token tokens[TOKEN_COUNT + 1];

/* A LeaseHolder. Each attachment is on a mixer of its own. */
typedef Holder {
  byte token;
  byte released_token;
  byte activated_token;
  byte not_after;
  byte eviction_wait; /* EmissionState::earliest_time. */
  bool is_dead
}
Holder holders[ATTACHMENT_COUNT];

/* The client. */
byte last_token, holder_token, successor_token, start_wait;
byte earlier_login_tokens;
/* Attachments are interchangeable, so a login opens them in order. */
byte first_attachment, next_attachment;

byte highest_emitted_rank;
byte i, count;
byte a, t; /* The attachment and the token that a step acts on. */

#define IS_UNRELEASED(a) (holders[a].token > holders[a].released_token)
#define IS_ACTIVE(a) (IS_UNRELEASED(a) && tokens[holders[a].token].predecessors == 0 && \
                      (!tokens[holders[a].token].is_conditional || \
                       holders[a].token == holders[a].activated_token))
#define CAN_EMIT(a) (IS_ACTIVE(a) && holders[a].not_after > 0 && holders[a].eviction_wait == 0)
#define CAN_REDIRECT(a) (IS_ACTIVE(a) || (!RULE(3) && IS_UNRELEASED(a)))
#define CAN_ISSUE(a) (last_token < TOKEN_COUNT && a >= first_attachment && a <= next_attachment)

inline check_emitters() {
  count = 0;
  for (i : 0 .. ATTACHMENT_COUNT - 1) {
    if
    :: CAN_EMIT(i) ->
       count++;
       assert(tokens[holders[i].token].rank >= highest_emitted_rank);
       highest_emitted_rank = tokens[holders[i].token].rank
    :: else
    fi
  }
  assert(count <= 1)
}

inline advance_time() {
  for (i : 1 .. TOKEN_COUNT) {
    DECREMENT(tokens[i].expiry);
    DECREMENT(tokens[i].granted);
    /* A mixer may learn of an expiry as soon as it occurs. `count` is the set of unexpired tokens. */
    tokens[i].predecessors = tokens[i].predecessors & count;
    count = count | (tokens[i].granted > 0 -> BIT(i) : 0)
  }
  for (i : 0 .. ATTACHMENT_COUNT - 1) {
    DECREMENT(holders[i].not_after);
    DECREMENT(holders[i].eviction_wait)
  }
  DECREMENT(start_wait)
}

inline forget_tokens_through(last) {
  for (i : 1 .. last) {
    tokens[i].is_renewable = false;
    tokens[i].expiry = 0
  }
  skip /* A d_step must not end with a loop. */
}

inline issue_token() {
  last_token++;
  next_attachment = MAX(next_attachment, a + 1);
  tokens[last_token].attachment = a;
  tokens[last_token].rank = last_token - (RULE(9) -> 0 : earlier_login_tokens);
  tokens[last_token].is_renewable = true
}

/* A grant after the client's own wait is a deferred grant without predecessors. Without rule 6,
 * only the current holder is a predecessor. Without rule 13, the mixer ignores them. */
inline start_failover() {
  issue_token();
  for (i : 1 .. last_token - 1) {
    if
    :: tokens[i].expiry > 0 && tokens[i].granted > 0 && tokens[i].attachment != a &&
       (RULE(6) || i == holder_token) && RULE(13) ->
       tokens[last_token].predecessors = tokens[last_token].predecessors | BIT(i)
    :: else
    fi;
    tokens[i].is_renewable = tokens[i].is_renewable && !RULE(4)
  }
  holder_token = last_token;
  successor_token = 0
}

inline renew_token(duration) {
  tokens[t].granted = MAX(tokens[t].granted, duration);
  tokens[t].expiry = (RULE(7) -> MAX(tokens[t].expiry, duration) : duration)
}

inline restart_client() {
  forget_tokens_through(last_token);
  holder_token = 0;
  successor_token = 0;
  earlier_login_tokens = last_token;
  first_attachment = next_attachment;
  for (i : first_attachment .. ATTACHMENT_COUNT - 1) {
    holders[i].eviction_wait = (EXTENDS_LEASES && RULE(12) -> MAX_EXTENDED_LEASE : 0)
  }
  start_wait = (RULE(5) -> MAX_LEASE : 0)
}

inline apply_grant() {
  holders[a].not_after = MAX(tokens[t].granted, (t == holders[a].token -> holders[a].not_after : 0));
  holders[a].token = t;
  holders[a].released_token = (RULE(1) -> holders[a].released_token : 0)
}

/* Without rule 8, the new process accepts what was sent to the old one's attachment. */
inline restart_mixer() {
  holders[a].token = 0;
  holders[a].released_token = 0;
  holders[a].activated_token = 0;
  holders[a].not_after = 0;
  holders[a].is_dead = RULE(8)
}

/* A mixer acknowledges a login once it has evicted older ones, which restart_mixer models too. */
inline collect_acknowledgements() {
  count = 0;
  for (i : 1 .. first_attachment) { count = count + holders[i - 1].is_dead }
  holders[a].eviction_wait = (count == first_attachment -> 0 : holders[a].eviction_wait)
}

inline run_client_step() {
  if
  :: d_step { t == 1 && CAN_ISSUE(a) && start_wait == 0 -> start_failover() }
  :: d_step {
       t == holder_token && CAN_ISSUE(a) && a != tokens[t].attachment ->
       issue_token();
       tokens[last_token].is_conditional = true;
       successor_token = last_token
     }
  :: d_step { a == 0 && tokens[t].is_renewable -> renew_token(1) }
  :: d_step { a == 0 && tokens[t].is_renewable -> renew_token(MAX_LEASE) }
  :: d_step { EXTENDS_LEASES && a == 0 && tokens[t].is_renewable -> renew_token(MAX_EXTENDED_LEASE) }
  :: d_step {
       a == 0 && t == successor_token ->
       tokens[holder_token].offered = tokens[holder_token].offered | BIT(t)
     }
  :: d_step {
       a == 0 && t == successor_token &&
       (tokens[t].is_announced || tokens[holder_token].released_to == t) ->
       forget_tokens_through(holder_token);
       holder_token = t;
       successor_token = 0
     }
  :: d_step { a == 0 && t == holder_token && tokens[t].released_to != 0 -> forget_tokens_through(t) }
  :: d_step { a == 0 && t == holder_token -> restart_client() }
  fi
}

inline run_mixer_step() {
  if
  :: d_step {
       t <= last_token && tokens[t].attachment == a && !holders[a].is_dead &&
       t >= holders[a].token && (t > holders[a].released_token || !RULE(1)) -> apply_grant()
     }
  :: d_step { t == holders[a].token && CAN_REDIRECT(a) -> tokens[t].is_announced = true }
  :: d_step {
       CAN_REDIRECT(a) && (tokens[holders[a].token].offered & BIT(t)) != 0 ->
       tokens[holders[a].token].released_to = t;
       holders[a].released_token = holders[a].token
     }
  :: d_step {
       tokens[t].released_to != 0 && tokens[tokens[t].released_to].attachment == a &&
       !holders[a].is_dead ->
       holders[a].activated_token = MAX(holders[a].activated_token, tokens[t].released_to)
     }
  :: d_step {
       !RULE(2) && tokens[t].released_to != 0 && holders[a].token > t ->
       holders[a].activated_token = holders[a].token
     }
  :: d_step { t == holders[a].token -> restart_mixer() }
  :: d_step { t == 1 && a >= first_attachment -> collect_acknowledgements() }
  fi
}

active proctype protocol() {
  do
  :: atomic {
       select (a : 0 .. ATTACHMENT_COUNT - 1);
       select (t : 1 .. TOKEN_COUNT);
       if
       :: d_step { a == 0 && t == 1 -> advance_time() }
       :: run_client_step()
       :: run_mixer_step()
       :: else
       fi;
       d_step {
         check_emitters();
         /* Scratch variables must not multiply the states. */
         i = 0;
         count = 0;
         a = 0;
         t = 0
       }
     }
  od
}
