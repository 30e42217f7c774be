# Each speaker once in a mixer

## Problem

In a cheer of 4,000 on 16 threads, every core buffered, scheduled and described all 2,800 speakers: 3.9 us for each frame and core, or 8.7 of
an estimated 26 cores. The cores shared only decoded samples. They could share no more, because listeners wrote speaker state: they set margins,
decided decoding, rewound buffers in a migration, and resolved stale poses against the live buffer.
[A shared schedule](mixer-cores.md) had been rejected, because cores would wait for its owner.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Order of work | Split and share in one step | Batches within a core first. Without the rewind, each migration would have changed delays until the cores shared a timeline |
| Who runs a shard | Its core; any other, under a try-lock, once a needed slot is unpublished | Only its core: a stalled core would silence remote speakers for everybody. Shards without a home: the first core to wake would close the slot before the others had read their sockets, so every small scene would be a slot later |
| Which shard | That of a core that hears the player, kept until 2.5 s of silence, in a lock-free table | A hash: the same extra slot. Private shards, and shared ones for crowds only: two mechanisms, and a transition in mid-spurt |
| A late batch | The reader delays its frames on its own timeline, and counts the cuts | Sealing the slot for all: a core that does not even hear the speaker would delay it for those that do |
| Stale poses | Each frame carries the speaker's evidence, and a marker publishes it again. Evidence replaces its predecessor and expires, so a dropped batch is safe | A pose log behind a sequence lock: a pointer back to the speaker |
| Margins and decoding | Snapshots of each core's listeners. A core decodes its own copy if the hint was wrong | Decoding everything: simpler, but a few listeners in a remote cheer could no longer shed it |
| Lifetime | One atomic reference for each batch and core, and non-atomic ones for each frame | An atomic one for each frame, on cache lines that 16 cores write |
| Samples | Mantissas for each frame; each scene packs its tiles | Blocks packed by the shard. 16 shards have 22 frames in a slot each, spread over the whole plaza, and a block needs 64 neighbours |

The sanctions and the region filter moved from the insertion to each reader, which has the newest view.

## Results

`mixing_benchmark cheer`, measured on a virtual Zen 4 host whose other cores were all compiling, three runs:

| Stage | ns for a frame | Cores at full size | Limit |
|---|---|---|---|
| Buffer and decode, once | 7,200-8,500 | 1.0-1.2 | 0.6, the decoder alone |
| Read, on each of 16 cores | 550-610 | 1.2-1.4 | |

The estimate for the same work had been 7.0 cores. The benchmark lacks the completeness tracker, which took another 180 ns for each frame and core in a real plaza,
and one thread plays both sides, so it lacks the transfers between caches too.

Simulated: 100 unused seeds each of `--random-faults` and `--random-conditions` (from 29100000) had no violation, before and after.

**Small scenes got dearer.** In `world` with 1,200 Opus players on 2 mixers of 2 threads, the symbols of shards, readers, snapshots and the
allocator took about 60 millicores more, 4% of the mixers (measured, one pair of profiles). Whole runs differed by 11%, but included other changes.
Fewer snapshots, one batch for each poll and no aligned allocation followed. Then, alternating with 0.3.0 and with all other changes since it
(measured; * marks an invalid run; the host was too noisy to compare delays):

| Mixer cores | 0.3.0 | With shards |
|---|---|---|
| `world` | 1.32, 1.37, 1.39 | 1.44, 1.39*, 1.37* |
| `rooms` | 1.70*, 1.46, 1.76 | 1.18, 1.29*, 1.20 |

## Wrong guesses and failed tests

| What happened | Cause |
|---|---|
| Three tests of margins failed | A listener's first pose did not renew the snapshot if it was near the origin |
| `PastJitterDoesNotProlongAnUnconfirmedPosition` counted 5 frames instead of 2 | The window was right. The buffer was catching up at twice the rate, as one of the old cores' buffers had too; the listener had been on another. The test now measures time |
| In an overloaded plaza the codec took 1.0 cores instead of 0.7 (measured, an invalid run) | We suspect that a core which skipped slots had published them undecoded, and the others each decoded them. A skip now saves decoding only on a sole core |

The tests of `SharedFrameCache` and `DecodeQueue` became `ShardRunnerTest`, `VoiceTableTest` and `ThreadedShardTest`.
`RewindLeavesLaterFramesWithoutADueSlot` went with the rewind.

## Open

- A core that stalls inside a shard delays that shard's speakers for the whole mixer.
- A batch keeps its samples for a voice's whole history of 30 frames, where the cores had kept 8 to 16. In that `world` the peak RSS rose from 53 to 66 MiB,
  and an overloaded plaza of 2,050 took 725 MiB (measured). A pool of frames would also spare their page faults.
- The first core still copies every frame from peers to its shard.
- [A silent listener](silent-listener-leak.md) still shows in a margin, now on all cores of its mixer. The snapshot is the only channel, but a fix needs two timelines for a speaker.
