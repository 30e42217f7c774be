# A trial of the deployment guide on 12 hosts

A model-run tester who wrote none of the product followed the deployment guide, the runbook and the HTTP API's page, with a build of about `e8ebc404`.

## Setup

Twelve network namespaces on one bridge, in four sites of three hosts, shared 4 cores with six `localemix talk` clients, of which five spoke.
The topology listed `[[host]]` tables city by city, with a byte order mark, CRLF, tabs, comments, "São Paulo" and no final newline.
Scripts replaced `ssh`, `scp` and `systemctl`, so the guide's loops ran as written.

Not tried: the package, systemd, firewalls, real NAT, delay between sites, load, a second release, key rotation, a restore and the playground.
With equal delays, `admin delays` had no misses to show.

## What worked

| Step | Result (measured once) |
|---|---|
| `cluster init` | Right sites, and controllers in three cities. `tokyo` and `Tokyo ` joined Tokyo. It refused 12 `hosts` for 4 sites, a repeated address, UTF-16, Windows-1252, and a top-level key below the tables |
| Start | 18 processes were ready 1.2 s after the last one started, and Frankfurt heard Tokyo |
| Prometheus, configured from the guide | It discovered and scraped 15 targets, and loaded 27 rules |
| `support` | It looked up a player without a state directory, and could neither mute nor read the status |
| Muting 1,000 players | 49 ms, one epoch and one log line. The muted speaker fell silent |
| Killing Tokyo | Both of its listeners failed over, one with a reported gap of 172 ms. `admin failovers` blamed Tokyo. `LocalemixSiteDown` and `LocalemixServerDown` fired |
| The upgrade loop, with all sites up and one mixer drained | 47 s, and no client disconnected |
| `admin backup` | It worked with a site down, and after the loop |
| The dashboard, in Chromium | "Tokyo is down" on the first screen at 1366 x 768. The failovers survived a reload. The drained mixer was an outline. Tab reached the map and the mixers' figures. The one delay was legible at 375 px |

## What did not

| Finding | Change |
|---|---|
| **With Tokyo down, the upgrade loop restarted a second of three etcd members.** A lost quorum waits for every member, so mutes were refused until Tokyo returned. Voice went on | The loop restarts a member only while all are ready (`RestartLoopKeepsTheQuorumWhileAnEtcdMemberIsDown`). Skipping etcd instead would leave a half-upgraded cluster that looks finished |
| **`address = "10.0.2.010"` became 10.0.2.8**, with status 0, because `getaddrinfo` reads octal | Refused wherever the two bases differ (`RefusesAnOctetThatDiffersInOctal`). Reading it as decimal would silently move an existing deployment |
| **`add-mixer` advertised the private address of a host behind NAT** (found by reading) | It takes `--client-address`, and otherwise that of the host's other mixers (`MixersOfAHostBehindNatAdvertiseItsClientAddress`) |
| The runbook said that a host's second mixer needs `--another`. On a host of the topology, none is needed | The runbook, because [that is intended](host-tables.md) |
| The `curl` examples failed on the certificate, named no port, and needed `uuidgen`, which was not installed | The examples |
| The loop erased the players' histories and `admin failovers`. It ends with status 0 after an error | The runbook says so, and how to check the result |
| No page said how support staff connect, what `SPEECH_S` is (198 in one minute), why headroom is below the free capacity, or why a dead site "needs" 3 mixers while the others need 1 | The runbook |
| A failover's row preceded the row of the mixer that failed | The runbook states the order. An entry has only its minute |
| The guide did not say to update `$hosts`, or where the controllers of a larger topology are | The guide |

Two messages are unclear and unchanged. `cluster wait` calls an etcd member that waits for a quorum `down`, although it points to the log that explains it.
`admin mute $(cat ids.txt)` refuses an empty line of a CRLF file as `"?"`, and mutes nobody.

While checking these changes on two cores, `ARotatedKeySignsOnlyAfterEveryServerHasLoadedIt` failed once with "no answer from mixer-3". It ran `keys activate`
right after `cluster start`, which does not wait for the mixer's HTTP port. It now runs `cluster wait` between them.
