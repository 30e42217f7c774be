# The cipher of packets

## Problem

libsodium's ChaCha20-Poly1305 took 125 us for each player-second in `world` with 1,000 Opus players on 4 mixers, and 190 with 3,000 on 12.
The budget is 50. All figures are measured on an 8-core AMD EPYC virtual machine of a shared host.

## Options

Nanoseconds to encrypt with a 14-byte header, the best of three runs. "Cold" draws each key from 60,000, which stands for the
codec's work between two packets of one client.

| Library | State for each key | 160 bytes | Cold | 1,100 bytes, cold |
|---|---|---|---|---|
| libsodium 1.0.18, ChaCha20-Poly1305 | 32 bytes | 990 | 1,140 | 1,950 |
| Its AES-256-GCM, expanding the key for each packet | 32 bytes | 300 | 425 | 1,070 |
| The same with a prepared key | 512 bytes | 250 | 455 | 980 |
| OpenSSL 3.0, a context for each key | On the heap | 360 | 1,190 | 1,010 |
| Mbed TLS 2.28 | On the heap | 860 | 1,120 | 5,380 |
| Intel's ipsec-mb 1.3 with VAES, a prepared key | 1,008 bytes | 60 | 200 | 430 |
| The same, expanding the key for each packet (on another host) | 32 bytes | 150 | 170 | 235 |

We had planned prepared keys. Their cache misses cost as much as the expansion, so a key stays 32 bytes, which threads can copy.

ipsec-mb looked twice as fast again, so we preloaded it into real mixers in place of libsodium's AES-GCM. In three alternating runs, the
two libraries together took 57, 49 and 50 us for each player-second, and libsodium alone 34, 53 and 52. We did not find out why. It would
also have added 12 MB of code for x86-64 only.

## Decision

libsodium's AES-256-GCM, which the client library already links on every platform. It takes 34 to 60 us in six runs, handshakes included.
The same players on 12 mixers need more packets, and miss the budget: 81, 79 and 86 us. Version 1.0.18 has AES-GCM only
on x86, and other processors negotiate ChaCha20-Poly1305.

The suite is a part of each key's derivation. libsodium advises at most 350 GB for one AES-GCM key, which a link between servers
can pass within days, so its key changes every 2^23 packets. A link probes with ChaCha20-Poly1305, or a peer that restarted on
another processor and knows no members could never answer.

## Serialization

We expected a gain here, and found little. With warm caches, a body takes 20 ns to write, 10 to measure and 45 to 90 to parse, and
`ClockSync` 12: about 5 us for each player-second together.

| Change | Parsing an uplink, a downlink and a peer header, in ns | Result |
|---|---|---|
| Before | 46, 87, 18 | |
| A fast path for integers of one byte | 36, 77, 12 | Kept |
| Also one out-of-line function for longer ones, for a smaller instruction footprint | 66, 206, 16 | Rejected. The code did not shrink |
