/*
 * Bounded liveness of failover: after any one fault of the lease holder, the client may grant the
 * lease to another mixer within MAX_GAP of its last mix. -DREMOVED_RULE=n removes rule 10 or 11.
 *
 * The standby answers within STANDBY_DELAY of the first suspicion, which a failover waits for.
 *
 * A tick is 10 ms. Each tick, a packet travels each way, with no delay.
 */

#define RULE(n) (REMOVED_RULE != n)
#define DECREMENT(x) x = (x > 0 -> x - 1 : 0)

#define LEASE_DURATION 17
#define FAILURE_TIMEOUT 9
#define ECHO_TIMEOUT 15
#define STANDBY_DELAY 5
/* Renewal stops after a timeout, and then a lease runs out. Behind a dead uplink, mixes go on for
 * one lease. A holder that resumes before the lease has run out adds one round of renewals. */
#define MAX_GAP (fault == dead_uplink -> ECHO_TIMEOUT : \
                 (fault == flapping -> 4 * LEASE_DURATION : 2 * LEASE_DURATION))

/* A stalled holder still sends stamps and echoes, but no mix. A crash looks like a dead downlink.
 * A flapping holder sends no mix either, and falls silent and resumes at any time. */
mtype = { no_fault, dead_uplink, dead_downlink, stalled, flapping };
mtype fault = no_fault;

byte mixer_lease = LEASE_DURATION;
byte client_expiry = LEASE_DURATION;
byte failure_timer, echo_age, silence, gap;
bool is_paused, has_resumed;

#define IS_SILENT (fault == dead_downlink || is_paused)

inline run_tick() {
  DECREMENT(mixer_lease);
  DECREMENT(client_expiry);
  gap = ((fault == no_fault || fault == dead_uplink) && mixer_lease > 0 -> 0 : gap + 1);
  failure_timer = (gap == 0 || (!RULE(10) && !IS_SILENT) -> 0 : failure_timer + 1);
  /* Rule 10 allows this once in a gap. */
  if
  :: !IS_SILENT && silence >= FAILURE_TIMEOUT && !has_resumed ->
     has_resumed = true;
     failure_timer = 0
  :: else
  fi;
  silence = (IS_SILENT -> silence + 1 : 0);
  echo_age = (fault == dead_uplink || IS_SILENT -> echo_age + 1 : 0);
  if
  :: !IS_SILENT && failure_timer < LEASE_DURATION && (echo_age < ECHO_TIMEOUT || !RULE(11)) ->
     client_expiry = LEASE_DURATION;
     mixer_lease = (fault == dead_uplink -> mixer_lease : LEASE_DURATION)
  :: else
  fi;
  assert(gap <= MAX_GAP)
}

active proctype failover() {
  do
  :: failure_timer >= FAILURE_TIMEOUT + STANDBY_DELAY && client_expiry == 0 -> break
  :: else ->
     if
     :: fault == no_fault -> fault = dead_uplink
     :: fault == no_fault -> fault = dead_downlink
     :: fault == no_fault -> fault = stalled
     :: fault == no_fault -> fault = flapping
     :: fault == flapping -> is_paused = !is_paused
     :: atomic { run_tick() }
     fi
  od;
  assert(fault != no_fault)
}
