# Old positions after a teleport (K5, K6, K77, check-sdk-3)

Simulated sweeps found K5, K6 and K77, and a model-run tester found check-sdk-3. Tests are in `TeleportDelayTest` unless marked.
Each of these failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| K5: an evicted login kept sending poses, and its mixer passed them on as fresh confirmations | The eviction stops them | `EvictedLoginDoesNotConfirmItsPosition` (346 ms before) |
| K5: the slower direct copy of a relayed frame confirmed the route, but the marker took only the relay | A second copy confirms nothing, and markers take both paths | `FrameWaitTest.SlowerCopyFromTheSameIngressIsNoConfirmation` |
| K6: a listener's lost or slow teleport left its old position in use until the lease ended | The client skips and reports each mix that left over 200 ms after a teleport without acknowledging it | `LostTeleportOfTheListenerEndsTheOldVoices`, `TeleportOfADistantListener...` |
| check-sdk-3: a listener's teleport, change of instance or unblock applied to frames that were captured earlier | The engine keeps the times of recent jumps and unmutes, and filters by capture time | `ListenerHearsNoSpeechFromBeforeItsArrival` |

K5's two other causes were already fixed: an unread teleport on another core (e22bca3), and short routes without confirmations
(unconfirmed-positions.md). Their seeds pass: conditions 75002951, 78004395, 10000577 and 843011970, and crowd 120000297.
`LostTeleportOfTheSpeakerEndsItsSpeech` now covers the overdue packet. The script of check-sdk-3 hears 0 ms from before either change, instead of 230 to 270.

## Wrong guesses and failed attempts

- Conditions 500000144 was pinned as a lost teleport, and I expected a Wi-Fi stall. Its trace showed no loss: the "teleport" was a
  second login. Crowd 500000011 also had one. Both pass now.
- The first test of the eviction passed without the fix. Both logins must be far from the mixer.
- A mixer that stops whenever a listener's packet is overdue was rejected on paper. It would cost audio at each uplink loss, and could not help beyond 200 ms.
- The library defers an unblock until the microphone's pending block is sent. Dating the unblock by its arrival then silenced a
  further block, which `UnblockTakesEffectWhileMicrophoneIsStopped` showed. `BlockChange.is_audible` now lifts the incoming half at once.

## What remains

A listener who was handed over within one microphone block of its change heard the rest of that block, because the successor lacked the time.
That is fixed: the resume point carries the recent jumps and mutes. `NewHolderTest` heard about 150 ms from before the change without that.
Its failover cases heard none even then.

K77 is open for a speaker over 135 ms from the listener's mixer. Its lost teleport acts up to 65 ms after the last packet's pose
arrived, which is then over 200 ms. `LostTeleportActsAsSoonAsADeliveredOneOnALongRoute` hears 2 frames more than with a delivered teleport.
Until the next packet arrives, the mixer's input is the same for a lost teleport and a lost keepalive. So each millisecond less
drops more frames without any teleport, which is K56 (confirmation-lapses.md). More frequent keepalives would move the limit of
135 ms towards 200 ms, and were not built. Beyond that, only silence keeps the promise. The test's route is 240 ms, so no keepalive
interval keeps the promise there, and K77 stays open without a further attempt.

A lead without an attempt or a test: the range is checked at the start of a poll, and `ReadProgress::GetMixDeadline` lets a starved mixer send that
mix up to 80 ms later. A patched build that stamped mixes at their send time showed speakers 1 to 23 cm beyond the range in 4 of 4 starved runs.

## check-range-1: a short mute discarded earlier speech (fixed)

A model-run tester set a volume to 0 for 30 ms, four times a second, and heard 0 of 3,980 ms with blocks of 250 ms. The filter of 304bcad
knew only the end of a mute. It now keeps each interval, and ignores one that is shorter than the volume's ramp of 40 ms. The script hears 3,940 ms.
By reading, a longer mute removes both what is played and what is captured during it, and the latter has no volume ramp at its start.
Tests: `MutesDiscardOnlyTheFramesCapturedDuringThem` and `MuteShorterThanItsRampDiscardsNoFrame`.

## check-range-2: a high `max_speed` hid a teleport (fixed)

The same tester heard 230 ms from before a teleport of 400 m with `max_speed` 1000. A jump had to exceed 480 ms at the speed limit.
It now has to exceed 480 ms at the listener's actual speed, taken as at least 12 m/s. The script hears 0 ms.
Test: `ListenerWithHighMaxSpeedHearsNoSpeechFromBeforeItsArrival`.
