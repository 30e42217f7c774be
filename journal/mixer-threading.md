# Threads of a mixer

These options were compared on paper before any was built.

| Option | For | Against |
|---|---|---|
| A shared-nothing state machine for each core | No serial section | Every worker decodes every speaker near its listeners, and a cheer needs over 3 cores for decoding alone. 1,920 routing endpoints instead of 120 |
| A router thread and workers, joined by queues | Scales furthest | Leases, buffers and the speaker table become concurrent, and the simulator no longer runs the real code |
| One state machine with fork-join sections | Each speaker is decoded once. Deterministic. A stalled worker stops the keepalives | Receiving and forwarding are serial |

We chose the last. The estimate for its serial part was about 1.8 us for each received packet. That was
optimistic: with thousands of attachments each packet misses the cache several times, and work that is
proportional to the crowd must stay off that thread altogether. See [event-loop.md](event-loop.md) and
[plaza-overload.md](plaza-overload.md).
