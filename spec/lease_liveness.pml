/*
 * Bounded liveness of failover: after any one fault of the lease holder, the client may grant the
 * lease to another mixer within MAX_GAP of its last mix. -DREMOVED_RULE=n removes rule 10 or 11.
 *
 * A tick is 10 ms. Each tick, a packet travels each way, with no delay.
 */

#define RULE(n) (REMOVED_RULE != n)
#define DECREMENT(x) x = (x > 0 -> x - 1 : 0)

#define LEASE_DURATION 17
#define FAILURE_TIMEOUT 9
#define ECHO_TIMEOUT 15
/* Renewal stops after a timeout, and then a lease runs out. Behind a dead uplink, mixes go on for
 * one lease. */
#define MAX_GAP (fault == dead_uplink -> ECHO_TIMEOUT : 2 * LEASE_DURATION)

/* A stalled holder still sends stamps and echoes, but no mix. A crash looks like a dead downlink. */
mtype = { no_fault, dead_uplink, dead_downlink, stalled };
mtype fault = no_fault;

byte mixer_lease = LEASE_DURATION;
byte client_expiry = LEASE_DURATION;
byte failure_timer, echo_age, gap;

inline run_tick() {
  DECREMENT(mixer_lease);
  DECREMENT(client_expiry);
  gap = (fault != dead_downlink && fault != stalled && mixer_lease > 0 -> 0 : gap + 1);
  failure_timer = (!RULE(10) && fault != dead_downlink -> 0 : gap);
  echo_age = (fault == dead_uplink || fault == dead_downlink -> echo_age + 1 : 0);
  if
  :: fault != dead_downlink && failure_timer < LEASE_DURATION &&
     (echo_age < ECHO_TIMEOUT || !RULE(11)) ->
     client_expiry = LEASE_DURATION;
     mixer_lease = (fault == dead_uplink -> mixer_lease : LEASE_DURATION)
  :: else
  fi;
  assert(gap <= MAX_GAP)
}

active proctype failover() {
  do
  :: failure_timer >= FAILURE_TIMEOUT && client_expiry == 0 -> break
  :: else ->
     if
     :: fault == no_fault -> fault = dead_uplink
     :: fault == no_fault -> fault = dead_downlink
     :: fault == no_fault -> fault = stalled
     :: atomic { run_tick() }
     fi
  od;
  assert(fault != no_fault)
}
