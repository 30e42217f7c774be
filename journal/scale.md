# How far real processes scale

The goal was `city-loss` with 200,000 Opus players on 120 mixers. All rows are measured on virtual
machines whose network tunnels use their own cores; processors varied between hosts.

| Players | Mixers x threads | Hosts | Result |
|---|---|---|---|
| 1,000 | 12 x 3 | 19 | No violation, failover gap 500 ms, 187 players per core |
| 3,000 | 24 x 3 | 6 | The busiest sites shared hosts and saturated: 98.4% delivered, violations |
| 3,000 | 24 x 3, and 120 x 1 | 19 | No violation, failover gap p99 519 and 520 ms |
| 5,000 | 12 x 6 | 19 | A mixer with 1,090 listeners fell 400 ms behind: 95.8% delivered, violations |
| 10,000 | 120 x 3 | 181 | Invalid: a host stalled for 330 ms. 99.95% delivered, failover gap p99 1,359 ms, 153 players per core, 2,453 unjustified notices |
| 20,000 | 120 x 3 | 181 | Invalid. Mixers with 500-900 listeners saturated their hosts: 89.6% delivered |

No run had a duplicate emitter, a frame out of order or a lost change.

## The limit is the event loop's thread

In the 5,000-player run, Frankfurt's event loop was 86% busy while its five workers were 25-36% busy.
That thread spent 36% of its time in the kernel (half of it sending, a quarter waking workers), 26% in our
code with no function above 2%, 24% in libopus and 11% in libsodium. Packets between servers carry about
1.1 frames each, because every frame leaves at once and goes to several sites.

| Attempt | Result |
|---|---|
| Fewer wake-ups | 20-38% fewer; no gain that a noisy host could show |
| Round instead of square subscriptions | 7-17% fewer frames, several times the subscription traffic, no CPU gain. Reverted |
| io_uring, GSO | No faster; GSO needs one destination |

That work has since moved to the workers: see [mixer-threading.md](mixer-threading.md).
