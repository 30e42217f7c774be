# Injecting delay without root, and without measuring the load generator

## Problem

Every link needs its own delay, jitter and loss, with no netem. The delay goals are decided within a few
milliseconds, so the generator's own scheduling must not show in the figures. The checker also needs the
true send time of each mix.

## Options

| Option | Result |
|---|---|
| One relay for all packets | Not built. Each client packet would cross the kernel twice, and they are the majority |
| Client links inside the bot thread | Chosen. On loopback the kernel's receive timestamp is the send time. Clients run in virtual time just behind the real clock, so a late thread only delays uplinks, and that lateness is measured |
| A relay socket for each server | Not built. Replies must come from the source's socket, which means one system call per packet |
| One relay socket with `IP_PKTINFO` and an address per server | Chosen. One `recvmmsg` and one `sendmmsg` serve all links. The thread polls every 0.15 to 0.5 ms, so no sender pays for waking it. With 120 mixers on 32 cores, always waiting 0.5 ms took the generator from 9.4 cores to 6.6-8.2 |
| Reading `X-PeerURLs` to find the source of an etcd connection | Impossible under TLS. The proxy looks the socket up in `/proc` |

Measured with 500 players and 24 mixers on 16 cores: datagrams were 0.4 ms late at p99 and 2.3 ms at worst.

## Between hosts

Sending each packet across the real network would need well over 100,000 packets a second per mixer host
at full size (estimated). Most packets have tens of milliseconds of injected delay to spend, so they wait
for up to half of it and share one bundle per destination host. Rehearsed with five hosts on loopback and
600 Opus players: 74,000 bundles in the whole run, lateness of 1.2 ms at p99, and a clock bound of 0.2 ms.

## What went wrong

- Overload was first read from `/proc/PID/schedstat`. It showed 1% for busy mixers, because the event loop
  is not on the main thread. Every thread is sampled now.
- Threads per mixer were first sized for the mean load. With 2,000 players on 24 mixers the busiest had
  249 listeners, and 335 after the loss of a city: three to four times the mean.
- The validity limit of 5 ms at p99 does not catch starved mixers. A run on shared cores had a lateness
  of 3.3 ms and an overhead of 207 ms. The report now shows how long mixer threads waited for a core.
- 3,000 players on 120 mixers collapsed in all three runs on 14 to 16 shared cores, while the players
  joined, and did not recover. The runs were reported as invalid. Raising the emulator's priority did not
  help. `sendmmsg` took 45% of the profile. One suspect is that each batch of logins goes to all 120 mixers.
- The demo with 120 players saturated two cores. With 50 the run was valid, but still used 1.8 cores and
  had 13 unexplained omissions at a lease change. Most of that cost is fixed: 12 mixers took 34%, and
  five etcd members 23%.
- Making `mix_us` unique moved it 1 to 2 µs past `send_us` in bursts. The send time now moves with it, within
  one mixer's mixes only.
