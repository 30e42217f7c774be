// Completeness by watermarks, for one source, one mixer and one client. See README.md.
//
// Frame `n` is captured at time `n`. The frame and mix channels lose messages. The subscription
// channels are ordered and reliable, but may stall for ever, as after a crash.

#ifndef FRAME_COUNT
#define FRAME_COUNT 2
#endif
#define HAS_RULE(rule) (REMOVED_RULE != rule)
#define BEFORE(time) ((1 << (time)) - 1)  // The set of earlier capture times.

chan stamps = [1] of { byte, bool }            // The mixer's time, and its subscription then.
chan watermarks = [1] of { byte, byte, byte }  // The source's time, the echoed stamp, the frames.
chan frames = [1] of { byte }
chan emissions = [1] of { byte, byte, byte }   // The mix's frames, the mix count, certified times.

byte now
byte in_range  // The frames that were captured in the listener's range.

// The source.
byte echoed_stamp
bool has_subscriber

// The mixer.
bool is_listener_near
byte released  // Frames.
byte unmixed   // Released frames that await their mix.
byte marks     // Capture times.
byte settled_time
byte certified  // Capture times.
byte mix_count

// The client.
byte played    // Frames.
byte reported  // Capture times.
byte played_mix_count

inline emit(mix) {
  if
  :: emissions ! mix, mix_count, certified
  :: skip  // Lost, or withheld at the send.
  fi
}

active proctype Source() {
end:
  do
  :: atomic { now < FRAME_COUNT ->
       in_range = in_range | (is_listener_near << now)
       if
       :: has_subscriber && nfull(frames) -> frames ! (1 << now)
       :: skip
       fi
       now++ }
  :: stamps ? echoed_stamp, has_subscriber
  :: watermarks ! now, echoed_stamp, (has_subscriber -> BEFORE(now) : 0)
  od
}

active proctype Mixer() {
  byte time, version, set
end:
  do
  :: is_listener_near = true  // A join, a teleport or a movement.
  :: stamps ! now, is_listener_near
  :: atomic { frames ? set ->
       if
       :: released = released | set; unmixed = unmixed | set
       :: released = (HAS_RULE(1) -> released : released | set)  // The engine discards the frame.
       fi
       set = 0 }
  :: atomic { watermarks ? time, version, set ->
       marks = marks | (set & ~released)
       settled_time = (HAS_RULE(2) -> version : time)
       time = 0; version = 0; set = 0 }
  :: atomic { unmixed == 0 || !HAS_RULE(3) -> certified = BEFORE(settled_time) & ~marks }
  :: atomic { unmixed != 0 -> emit(unmixed); unmixed = 0; mix_count++ }
  :: emissions ! 0, mix_count, certified  // A keepalive.
  od
}

active proctype Client() {
  byte mix, count, certificate
end:
  do
  :: atomic { emissions ? mix, count, certificate ->
       reported = (HAS_RULE(4) && count != played_mix_count -> BEFORE(now) : reported)
       played = played | mix
       played_mix_count = count + (mix != 0)
       assert((certificate & in_range & ~reported & ~played) == 0)
       mix = 0; count = 0; certificate = 0 }
  od
}
