# Reporting lost voice

[Watermarks](completeness.md) have since replaced this mechanism.

## Problem

A listener must be told of every frame that its mix lacks. A later frame of the spurt reveals a gap, but
nothing revealed a lost end of a spurt. So each link counted its voice messages, and any loss, failure,
restart or late subscription made about 0.9 s `incomplete` for every listener of the mixer. A failover
added 0.9 to 1.5 s. Notices of successive faults joined up beyond the limit of 2 s in 13 of 10,000
simulated schedules, although most of the frames that they covered were played.

## Options

| Option | Result |
|---|---|
| Narrower margins | Not built. A quarter of the schedules' faults follow the previous one within 0.5 s, so by my estimate even 0.5 s each would join up in over 1 of 1,000 |
| Cut a run of notices at 2 s | Rejected. It would satisfy the check and inform nobody |
| Ask the sources what was spoken, after each suspected loss | Not built. It keeps all the detectors, and adds a query to every peer at the worst moment |
| Send the end of every spurt reliably | Chosen. It replaces the link's counter, the stall record, the gateway's reports and three cases of late subscriptions. Alone with the teleport changes, it fixed all 20 known seeds of this class, under a stricter check |

The missing frames are reported as `late`, like the gaps inside a spurt before. That reason is checked
more strictly: it must not cover a played frame. So clock errors above 9 ms, which the blanket had hidden,
became violations and had to be fixed.

## Failovers

The failed holder may have known of losses that it had not reported yet.

| Look-back of the client's `incomplete` notice | Simulated result |
|---|---|
| 500 ms, or 800 ms after another mixer's failure | 4 of the 150 known seeds exceed 2 s |
| 450 ms from the last emission before such a failure | 2 of those, and 2 of 5,000 fresh seeds |
| None. The client tells the new holder what it has heard, and gets exact notices | None of those seeds |

The client tracks at most 32 speakers. In a larger crowd it falls back to a look-back of 600 ms, so two
failovers within about a second can still join up there.

## The check

The limit used to be suspended while any mixer or link was cut or lossy, and restarted at any mixer's
crash. Now only the listener's own lease holder counts: while it is cut off from a running mixer and reaches
at most half of the sites, and when it stops over 1 s into the period. Clients reach every mixer and relays
bypass a cut link, so nothing else takes the path away.
