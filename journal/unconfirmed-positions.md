# Stale positions that nothing confirmed (K5, K6, K77; conditions 843011970)

Simulated sweeps, the last by a model-run tester, mixed a speaker 290 and 723 ms after its teleport. The causes were read, not traced.

- A normally short route had no confirmations, and trusted the speed limit without end. A backlog then used an old position although
  the teleport's marker was lost or delayed.
- On a long route, the speaker's mixer confirmed for 480 ms, whether or not the client's packets arrived.
- A speed limit of 0 gave no margin, which also skipped the check for confirmations.

Now every site gets the speaker's position for 480 ms after speech, often enough to stay fresh where the route allows it, and waiting
frames use it. Confirmations stop once a client's packet is overdue. A stale position always needs a confirmed route.

Cost: by calculation, 4 to 12 more messages to each subscriber after a spurt. Frames without a confirmation are omitted, with a notice.
A block of over about 680 ms that is sent in one burst would lose its end, but the client library paces such blocks.
Three engine tests relied on unconfirmed positions, so their speakers now send confirmations. Their assertions are unchanged.

Tests: `FrameWaitTest.BacklogOmitsAndReportsUnconfirmedStalePoses` and `BacklogUsesTheFreshPoseOfAConfirmation`. They were not run
without the fix, and no test covers the overdue packet.

teleport-delays.md continues this. `CrowdTest` and the inherited cursor's test also run without confirmations again. Pauses and
changes of mix length keep their assertions. A handover's backlog then omits stale frames by design, so those variants require notices.

## A regression under saturation

The first version also sent a position after each lost frame. `SaturatedClusterTest` (400 ms, 120%) then failed in 2 of 14 start
phases, and in 0 of 14 without those messages. They now need a packet after the last frame, and 1 of 28 phases fails, with a
listener who hears nothing in time. That failure was not traced, and the rate before this change was not measured.
