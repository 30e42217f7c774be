# Judging lost audio, and proving that the checks can fail

## Problem

Any notice excused an absent frame, and the checker then tested each notice's dates. A mixer that dropped
one frame in 500 and called it `late` passed on real processes. So did mixers that stopped applying map
deltas, or that ignored blocks. The checker's tests planted faults only in synthetic evidence.

## Readings chosen

| Question | Options | Choice |
|---|---|---|
| The route of an absent frame | The two lease holders; every mixer; the holders, the speaker's planned second uplinks and the paths of the neighboring played frames | The last. The first misses second uplinks and relays, and the second lets any fault excuse the whole world |
| "No existing path" | None between the present holders; none between the players | The second. The first would excuse a player who stays on an isolated mixer for ever |
| Glitches within 100 ms | Chained; measured from the last counted one | The second, or a second of silence would be one glitch |
| A frame that is "lost or late", for the notices' share | Any frame that is not played; injected drops and absent required frames | The second. The first would let every neighbor's join or teleport justify notices |
| A "full" mixer | Its own load signal; its observed listener count | The second: a check on the mixer's own signal cannot fail |
| The map in use | The digest in every peer header; a citation in each plan and referral, and the served epoch in each downlink | The second. The first costs about 10 bytes a packet, and shows no decision |

A strict epoch check alone does not catch a mixer that stops applying deltas, because that mixer also stops
planning. It needs the bound on how long an outdated map is served.

Simulated `world`, 1,000 players, 60 s, seed 1, with the old buffers: 3.43 glitches a minute (3.10 delay
changes, 0.12 absent frames, 0.21 near lease changes). Letting the ideal listener change site in silence
lowered `pair_miss_limit_percent` from 2.02 to 1.24. `disclosed_speaker` failed 29 of 40 fault seeds with
dated loss notices, and none with anonymous ones.

Wrong guesses: that a mute changes only whether a frame is mixed (its volume ramp failed the gain check on
every seed), and that the last emitter is the lease holder (a handover's successor can die before it emits).

## The route of an absent frame

128 of 43,000 simulated seeds failed `consecutive_frames` or `unexcused_frames`. The first two changes below,
together with concurrent changes to the client, left 45. They were not measured separately.

| Cause | Option | Result |
|---|---|---|
| A relay fails just as a spurt starts, so no played frame shows it | Add the fastest relay by the injected delays | Not enough: from Tokyo to Frankfurt, London and Washington differ by 0.5 ms. Chosen with a tolerance of 2 ms |
| A new path saves over 160 ms, and the jitter buffer drops what it overtakes | Wait up to 400 ms if the path differs | Chosen |
| A gateway in the listener's site fails | Count each mixer there with a listener within twice the range of the speaker | Rejected: it widens the excuse, and cleared only 1 of the 7 seeds with that suspected cause |
| The same | Read the gateway of each frame on the simulated wire, where the frame is sent | Chosen. It adds that one mixer and the link inside its site, for those frames only |
| A paused mixer becomes a gateway again when a relay resumes. Its packets were 3 s old, which the relayed path took for its round trip | Judge their age by the clock of the direct path | Chosen: 65 gaps to 0 in that seed, simulated |
| After a handover to a slow mixer of the same site, its new second uplink overtakes 13 frames | Send to the predecessor while that uplink attaches | Chosen. Waiting for its subscribers too changed nothing in the test. A draining predecessor can dismiss the speaker first, which still loses 3 frames there |

A review narrowed two excuses. A second uplink had counted for every listener, and now counts for the sites that it
serves. A failed successor could be any mixer, and now needs a skipped fencing token as evidence.

A later sweep showed two more errors of the checker:

| Error | Seeds | Change |
|---|---|---|
| A successor was on the route only from its first emission, which a throttle, delay or pause postpones or prevents | faults 50014320; conditions 50001826, 50003939, 50004490, 50008504 | Read each release on the wire, and add the one mixer that it names. Extending the skipped-token rule to those faults was rejected: it accepts a fault on any mixer |
| A listener teleported to 39.6 or 38.5 m from a speaker whose positions were stale. The margin was added to the distance at capture, 2 or 19 m | conditions 50001036, 50007219 | For frames in flight at the teleport, use the destination too |

## Planting faults

| Option | Result |
|---|---|
| Switches in the product | Rejected: they would ship |
| Sources patched at build time | Not built. Patches break on unrelated edits, and recompile large files |
| `--wrap`, with mangled names in the source | Built first. The formatter split the names, and one changes with every new admin command |
| `--wrap`, with names looked up by `nm` during the build | Chosen. It compiles three small files and the two `main.cc`, and the wrapper's type is derived from the real function |

Pausing the holder did not expose a lease that was 5 s too long. Delaying it by 1 s does, because it keeps
running while its listeners fail over.
