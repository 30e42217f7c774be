# Limits of trust and of knowledge (K12, K13, K35, K36, K37, K40, K80)

All are open. These are arguments; no fix was built.

| ID | Why it stays | Expected-failure test |
|---|---|---|
| K13 | Across a total partition, the older device and its mixer receive exactly what they would without the second login, where they must continue. The newer side cannot tell the partition from a crash, where it must admit the join | `LeavesOneEmitterAcrossATotalPartition` |
| K35, unused tokens | A token minted 1 s before a kick by a clock 61 s ahead equals one minted 1 s after it by a clock 59 s ahead. `issued_before_ms` supplies the missing fact. The rest of K35 is [fixed](kick-races.md) | `RefusesAnUnusedTokenOfABackendWhoseClockIsAhead` |
| K37, C8 | Signing is a local call, so no server learns of a withheld update. A fix needs a new path from the backend, or states that expire, which would disconnect the games of 0.2.0. A kick and a new token enforce any state. The guarantee stands, and the README lists this as a bug | `UpdateAppliesAlthoughTheClientWithholdsIt` |
| K36 | Mixers renew tickets and sign checkpoints, so each needs a key that the others accept. Limiting those to a player whom the backend has signed needs a new token format, and stored keys and tokens must keep working | `KeysOfAMixerCannotMintAToken` |
| K12, K80 | The kernel has no send with a deadline on an ordinary socket, and a frozen host can stop between any check and the wire. The client discards the packet by its token. See [the pause race](pause-race.md) | `FreezeInsideTheSystemCallLetsNoStaleDatagramOut`, which stops the sender with ptrace |

K40 is three design choices, which were read and not run. A TLS tunnel carries the same sealed datagrams as UDP, so a false certificate gives
no more than a position on the path. AF_XDP is off by default, and the links of a load test carry no player's data.

## Leads that were only read

- `UpdateDirectory`'s digest does cover addresses: it hashes the serialized directory.
- Mixers and controllers [read the wall clock at each use](final-refusals.md), and an extended kick [applies to attachments](kick-races.md).
- A mixer forgets a login after 60 to 120 s. An older token can then speak through it for one round trip to the newer login's mixer. Not run.
- Placement stops while all mixers are isolated. Players stay on their nearest mixers, and `PlayersOnItsTwoMixersHearEachOtherWithoutPlacement` loses no frame.
