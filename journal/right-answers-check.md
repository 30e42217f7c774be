# An independent check of teleports, the map's history and position ages

A model-run tester who wrote none of this code used it from the docs, on real processes on 2 to 4 cores: the map's history for 15 minutes, in which
50 minutes of schedules ran in parallel, then teleports and queues for 45 minutes. Figures are measured unless they say otherwise.

## The map's history

| Tried | Result |
|---|---|
| 10 random schedules of 100 to 420 s: 179 changes of all etcd disks to an old, current or empty copy, 104 restores, 249 bans, stops, restarts, and controllers' clocks up to 1 h ahead | No ban vanished without a report or a saved map. No epoch fell or was reused. No false report, and no second restore |
| 16 restores against 1,678 concurrent bans, with the leader killed or paused in 4 | Every ban is in a `replaced-` file |
| Two histories from one copy of the disks, resolved by the documented steps | Reported, saved by each controller, and still reported after their restart |
| Full backup disks, and foreign files in them | The restore is refused and names the file. Bans go on, and the backups resume |
| `min_recovery_disks` in a file, and two losses | It applied once. The flag still works afterwards |
| Four hosts, one with only a mixer: `keys rotate`, partial copies, a rotation in a host's own directory, `keys activate`, expiry | The activation was refused until every server had the same keys. Joins never failed |
| The same after an upgrade from 0.3.0, with a restore in its history | The same epoch, digest and sanctions |

**A lost ban, fixed.** With etcd's and the mixers' disks empty, the cluster was ready with an empty map, beside three automatic backups of the ban.
A starting controller now counts the epoch of its deployment's newest automatic backup as committed (`OneControllersBackupRevealsTheLossOfAllOtherDisks`).

| Option (reasoned) | Verdict |
|---|---|
| The file's epoch | Chosen. Every restore exceeds it, so the report always ends. It also covers old disks with only lagging mixers, unless the change is from the last 10 s |
| Its branch too | It would also notice a history that has passed that epoch. But controllers would have to report branches to each other |
| The file's name alone | Two deployments may share a directory, so the file is read |

**A false report, open.** After a restore with `--mixers-gone` from a backup with every change, the returning mixers caused `etcd-lost-data`, because they knew of one more election.
`ARestoreSupersedesTheBranchOfAStoppedMixer` had lost its row although only the case with a witness was fixed. It is a known issue again. A fix needs the configuration's digest in the epoch files and in the history.

**Changed tests.** The two former false-conflict tests now give the restore a mixer's branches, so they are weaker: without that witness they would still fail. That is the row above.
`AHistoryFromBeforeItIsNoConflict` reversed its assertion for the same reason, where the unknown history has a ban and the report is true. The others keep their faults and assertions.

## Teleports

The player spoke and listened through the C API, with a talking witness at each of four positions, one of them within the speed limit's reach.

| Tried | Result |
|---|---|
| 437 random rounds: teleports and roles through the game, the cluster or both, in any order with the pose; repeats, reconnects, new logins, 30% loss, outages, and killed, paused or restarted mixers | Never heard or hearing at a wrong position, or heard while muted |
| 20 roles in 3 s | The gain stayed within 2% |
| A loading screen through the expiry of the key and the token, and three failovers. Direct updates through a restart of all servers, or a partition | Right |
| Tokens and updates of 0.3.0 with untagged poses. Bad flags and bodies | Right, with clear errors |

Five findings came from updates that are sent to the cluster. The property test has one token, dated 2 h before every update, which hid them.

| Finding | Needs | Outcome |
|---|---|---|
| A teleport gave its number to a token that was already minted for the next login, which stayed at the destination without an event | No fault | Fixed: the token that receives a teleport claims it |
| A repeated request did the same after a new login | A signer 2 s ahead | Fixed: a repeat is ignored |
| A mute or a teleport before the join got status 200, and did not apply | A backend 2 s ahead | Fixed for a role. A known issue for a teleport |
| Of two teleports before the join, the lower number held | A signer 2 s behind | Fixed: within 5 s, numbers order them |
| After a reconnect, untagged poses were discarded although the game had applied the teleport | No fault | Fixed |
| A pose counts for an earlier teleport, since their count has 8 bits | 256 waiting teleports | A known issue |

With the fixes, those cases and 73 more random rounds passed. But the first and the fourth fix each lose a teleport that used to apply: one for a new token, before its join, if the old login is still
connected, or if a higher number of the old token is under 5 s old. The player is then silent, with `POSITION_CLAMPED`, rather than misplaced. These are known issues too.
Each rule that infers the token has had a wrong case, so a teleport should name its token.

Mixers could not run with a clock that is ahead: libfaketime does not shift the kernel's receive times, so they saw a backlog and refused joins. The backend's clock was shifted instead.
The changed tests tag their poses and keep their assertions.

## Voices from beyond the range

24 pairs crossed the range at 8 or 25 m/s or by short teleports, on three mixers behind `limit-packets`. The scenario `world` had shown no voice from beyond the range in four such runs.

| Version | Runs with a voice from beyond the range, simulated | On real processes |
|---|---|---|
| Before a full queue counted as waiting | 2 of 4 | 2 of 4 |
| After | None of those 4, but 8 of 28 new seeds | 1 of 4 |

The limit was 90 to 110% of the normal rate, in some runs after 3 s at 50%, with queues of 400 to 1,500 ms. The load generator was too late in most real runs, including all with such a voice, so those are only leads.
Of the 8 runs, 6 mixed a speaker's old position over 200 ms after its teleport, and 2 a voice from 40.02 m or less. 15 of the 32 played frames too late. The known issue of standing queues remains.
