# Journal

One file for each design decision: the problem, every option's numbers, and what failed. An entry describes its own time, so a later
one may have replaced its mechanism. [docs/](../docs/architecture.md) describes the present. Labels such as K49 or `overload-5` name reports of model-run testers.

## Where the time goes

- [Baseline](baseline.md)
- [What the fixes of 0.3.0 cost](cost-of-fixes.md)
- [Tuning the rebuilt data plane](data-plane-tuning.md)
- [A mixer's heap on huge pages](huge-pages.md)
- [Mixer CPU time outside Opus](mixer-cpu-outside-opus.md)
- [Profile-guided and link-time optimization](profile-guided-builds.md)
- [Measurements for the release, and the sizing advice](release-measurements.md)
- [How far real processes scale](scale.md)
- [Where the time goes at 74e3656a](time-at-0.3.0.md)
- [Where the time goes with 200,000 players on 120 mixers](time-at-full-size.md)
- [Where the time goes with 60,000 players on 36 mixers](time-in-a-rehearsal.md)

## Checker, load test and simulator

- [How many bundles the hosts' network carries](bundle-rate.md)
- [Checking channels, ranges and masks](channel-checks.md)
- [The checker](checker.md)
- [Contradictions between the documents](contradicting-documents.md)
- [Random fault schedules](fault-schedules.md)
- [Long fault runs and sweeps of 0.3.0](final-fault-runs.md)
- [Judging lost audio, and proving that the checks can fail](judging-lost-audio.md)
- [A true notice at the end of a long join counted as unjustified](late-join-notices.md)
- [Injecting delay without root, and without measuring the load generator](link-emulation.md)
- [The load generator's cost in a crowd](load-generator-cost.md)
- [Long random-fault runs lost all voice for good](load-test-lost-map.md)
- [Load tests that failed on a stalling host](load-tests-on-stalling-hosts.md)
- [A limited packet rate as a fault](packet-limit.md)
- [Independent check of the promises of 0.4.0](promise-check-0.4.0.md)
- [Independent check of the promises](promise-check.md)
- [Realistic players and hosts in load tests](realistic-load.md)
- [Reproductions whose set-up a fix made impossible](replaced-reproductions.md)
- [Wrong, missing and false reports](report-accuracy.md)
- [A deterministic, parallel simulator](simulator-scheduling.md)
- [The cost of the link emulator and the bots](stand-in-cost.md)
- [What the tests and the checker tolerate](test-tolerances.md)
- [Leads and rows that needed no change](tester-leads.md)
- [The linker wrote a program that cannot load](unloadable-programs.md)

## etcd

- [One host had a majority of etcd](control-sites-on-one-host.md)
- [A corrupt database replaced intact ones](etcd-corrupt-database.md)
- [One member's failed start hurt all](etcd-failed-starts.md)
- [A repeated forced recovery lost its marker](etcd-interrupted-forced-recovery.md)
- [A member that died in its rejoin blocked every other rejoin](etcd-interrupted-rejoins.md)
- [An etcd member with an old or empty disk](etcd-life-cycle.md)
- [`localemix etcd` logged lines that were not JSON](etcd-output.md)
- [An operator's permission outlived its incident](etcd-recovery-permissions.md)
- [One disk of an earlier history superseded two current ones](etcd-unrelated-history.md)
- [An unused image of 0.2.0 superseded the data of a later cluster](etcd-unused-image.md)
- [A recovery published other bytes than it had verified](etcd-unverified-image.md)
- [etcd trusted the operator's HTTPS authority](own-authority.md)
- [A recovery from too few disks can lose acknowledged changes (K1): no fix is possible](recovery-without-a-copy.md)

## The map and its history

- [Missed and false conflicts between maps](conflict-detection.md)
- [A conflicting map hid a later lost branch](conflict-hides-lost-branch.md)
- [A returning server's map erased later changes](conflicting-maps.md)
- [Controller election](controller-election.md)
- [An earlier restore hid a later conflict](dated-branches.md)
- [Release 0.2.0 discards an epoch file with a branch](epoch-file-downgrade.md)
- [A mixer's disk could stop it](epoch-file-faults.md)
- [A mixer's conflicting map at an equal epoch went unnoticed](equal-epoch-mixer.md)
- [Limits that did not compose](large-maps.md)
- [A store that has lost data](lost-store-detection.md)
- [An epoch did not tell which of two maps was newer](map-history.md)
- [Incarnations replace dated branches](map-incarnations.md)
- [How mixers get the map](map-replication.md)
- [Choosing the epoch of a restored map](map-restore.md)
- [`admin backup --conflicting` saved the older of two lost maps](older-conflicting-map.md)
- [A backup of a lost map replaced the good one](overwritten-backup.md)
- [A past fast clock dated a restore in the future](restore-epoch-in-the-future.md)
- [A restore and the members](restore-members.md)
- [`add-mixer` took over a removed mixer after a restore](restored-member-adoption.md)
- [A rollback stayed unnoticed for ever once the mixers had restarted](stored-branch.md)
- [Answers from unconfirmed state](unconfirmed-answers.md)

## Operating a cluster

- [Retries, restores and kicks](admin-commands.md)
- [A kick time in seconds, and a duplicate client address, were accepted](admin-input.md)
- [Dashboard queries and drawing](dashboard.md)
- [A trial of the deployment guide on 12 hosts](deployment-trial.md)
- [Signals for operators: measured misses, histories and advice on capacity](fleet-signals.md)
- [A topology names each host's site](host-tables.md)
- [HTTP limits that did not hold](http-limits.md)
- [A blocked log output blocked a server's signals](hung-log.md)
- [A rotated key waits for the servers, and a mixer's host has no admin token](key-activation.md)
- [Key rotations that overlapped or failed](key-rotation-failures.md)
- [Operating a cluster](operations.md)
- [Wrong or missing states on the pages](page-faults.md)
- [The playground's bridge](playground.md)
- [Evidence for moderators](recordings.md)
- [Adding and removing mixers was no transaction](resizing-transactions.md)
- [The tools ignored the map's membership](servers-outside-the-map.md)

## Placement

- [A crowd whose voices nearly fill a mixer](crowds-on-small-mixers.md)
- [The deadline policy](deadline-policy.md)
- [Joins go to the default mixer of their tile](default-mixers.md)
- [Measured capacity, and a budget for handovers](handover-budget.md)
- [The load model](load-model.md)
- [Locales, shards and packing](locales-and-packing.md)
- [Marginal pairs and host stalls](marginal-pairs.md)
- [Missed pairs around faults](misses-under-faults.md)
- [An overloaded cluster moved listeners back and forth](oscillating-placement.md)
- [Serving `peak` within capacity](peak-capacity.md)
- [Recovery within 5 s](placement-recovery.md)
- [Missed pairs around pauses and isolations](returns-after-outages.md)
- [Listeners did not return to a restarted mixer](returns-to-restarted-mixers.md)

## Overload and capacity

- [Standbys kept failovers from attaching](attachment-limit.md)
- [A backlogged mixer refused failovers](backlogged-failovers.md)
- [Gaps on busy hosts](busy-hosts.md)
- [The slot budget in a cheer](cheer-budget.md)
- [Cheers beyond the CPU time](cheer-capacity.md)
- [The cheer of 4,000 on real threads](cheer-on-real-threads.md)
- [Cheers on the multi-core mixer](cheer-overload.md)
- [The default capacity exceeded a core](default-capacity.md)
- [The failover storm](failover-storm.md)
- [Throttling, and shedding frames](frame-shedding.md)
- [Wrong gains under overload](gains-under-overload.md)
- [Idle links sustained a queue](idle-link-rate.md)
- [A core that lagged in a cheer never caught up](lagging-core-collapse.md)
- [Listeners move only for a shortage that lasts](lasting-shortages.md)
- [A mixer with too few cores for its listeners](mixer-overload.md)
- [The collapse of a saturated cluster](overload-collapse.md)
- [One overload level](overload-controller.md)
- [Older overload reports, run again](overload-leads.md)
- [Overload in a plaza](plaza-overload.md)
- [Probes without the control, and flat tables](probes-on-cores.md)
- [Random loss on a mixer's link turned off loss repair](random-loss-throttling.md)
- [Refusals "beyond 0 m"](refusal-ties.md)
- [Safe overload](safe-overload.md)
- [Recovery from a saturated network](saturation-recovery.md)
- [A relapse behind a short queue](short-queue-relapse.md)
- [A shortage of CPU time on every mixer](shortage-on-every-host.md)
- [Capacity from steady work, and two limits](steady-capacity.md)

## Positions, teleports and signed state

- [Speech reached the listeners of its send time](audience-at-capture-time.md)
- [Causal ages of poses behind a queue](causal-pose-ages.md)
- [Updates that a restart or a handshake lost](durable-updates.md)
- [Wrong clock offsets on new links](first-clock-offset.md)
- [Held packets counted as route](held-packets.md)
- [A starved mixer sent voices that had left the range](late-mixes.md)
- [Legal movement was clamped](legal-movement.md)
- [Old poses after a teleport](loading-screens.md)
- [Wrong positions from state records](position-bounds.md)
- [Simulated schedules with a wrong position after a pause](resumed-mixer-seeds.md)
- [A reconnect resumed a teleport that had ended](resumed-teleports.md)
- [A starved mixer's wait counted as network delay](send-time-stamps.md)
- [Gaps over 2 s with stale positions](stale-edge-gaps.md)
- [Old frames and delayed teleports](stale-frames.md)
- [Wrong mixes behind a standing queue](standing-queue.md)
- [The client chose its own history](state-records.md)
- [Old positions after a teleport](teleport-delays.md)
- [Teleports are named, not guessed](teleport-numbers.md)
- [A velocity that spanned a teleport misplaced the player](teleport-velocity.md)
- [Wrong positions around updates and frozen mixers](teleports-and-delayed-updates.md)
- [Old poses undo a teleport at a join or a reconnect](teleports-undone-at-joins.md)
- [Stale positions that nothing confirmed](unconfirmed-positions.md)
- [An update from before the join detained a player whose clock was behind](updates-from-before-the-join.md)

## Joins, logins and tokens

- [A second login left two emitters](eviction-probes.md)
- [One mixer's view ended a login](final-refusals.md)
- [One home mixer in each site](home-mixers.md)
- [An isolated mixer passed joins on unchecked](isolated-joins.md)
- [Who may refuse a join, and what a join costs](join-admission.md)
- [Waiting joins took the failover reserve](join-reserve.md)
- [A surge of joins exceeded the capacity](join-surges.md)
- [Joins retried an isolated mixer for the whole partition](joins-at-isolated-mixers.md)
- [Kicks that missed or hit the wrong login](kick-races.md)
- [A late refusal hid the gap before it](late-join-refusals.md)
- [Joins that were answered late bypassed the capacity](late-joins.md)
- [Logins mistaken for one another](login-identity.md)
- [Old tokens, and a holder whose clock is behind](old-tokens.md)
- [A joining speaker's withheld frames had no notice](omissions-of-joining-speakers.md)
- [Outages of a joining client and of a downlink had no notice](outages-of-joins-and-downlinks.md)
- [A mixer without a map referred clients to the wrong address](referral-address-without-map.md)
- [Joins refused without load in random schedules](refusals-without-load.md)
- [An old login was served after two minutes offline](returning-old-login.md)
- [Token and handshake format](token-format.md)
- [Limits of trust and of knowledge](trust-limits.md)
- [Kicks of format version 1 expired](version-1-kicks.md)

## Notices and completeness

- [Catching up after a stall cut speech without a notice](catch-up-cuts.md)
- [Completeness by watermarks](completeness.md)
- [Fast listeners missed frames without a notice](fast-listeners.md)
- [Dating of `late` notices](notice-dating.md)
- [The last frames of an evicted login](notices-at-eviction.md)
- [Notices for the frames of a blocked speaker](notices-of-blocked-speakers.md)
- [The audience and the delivery of outage notices](outage-audience.md)
- [Outage notices that depended on the state at the recovery](outage-history.md)
- [Notices for outages and partitions](outage-notices.md)
- [Who reports pairs that are over budget](over-budget-notices.md)
- [Losses with a notice](reported-losses.md)
- [A slowed access link was blamed on placement](slowed-access-link-cause.md)
- [Reporting lost voice](spurt-records.md)

## Leases and failover

- [The client's timers, and players on bad access links](client-timers.md)
- [A crowd's handover across a cut link loses 800 ms](crowd-handover-across-a-cut.md)
- [Gaps over 2 s](gaps-after-second-faults.md)
- [Listeners stayed on a holder with heavy jitter](holder-jitter.md)
- [Failover and handover among the last running mixers](last-running-site.md)
- [Clients lacked the list of reserve mixers](late-reserve-lists.md)
- [Leases, handover and their timers](leases.md)
- [Clients stayed on an isolated holder](leaving-isolated-holders.md)
- [Frames lost at stalls, handovers and new uplinks](losses-at-transitions.md)
- [Clients that reach only some mixers](partial-reach.md)
- [A pause between the lease check and the send](pause-race.md)
- [A step to 860 ms of round trip caused a gap of 2.7 s](round-trip-step.md)
- [Voice routes during an evacuation](routes-during-evacuation.md)
- [Standby selection and the time budget of a gap](standby-selection.md)
- [Subscriptions of standbys](standby-subscriptions.md)

## Peers and routing

- [Channels: routing, evidence and buffering](channels.md)
- [Frames that arrived in time were dropped for lack of a confirmation](confirmation-lapses.md)
- [Control traffic between 120 mixers](control-traffic.md)
- [Fewer and cheaper received voices](fewer-received-voices.md)
- [The cost of forwarding voice](forwarding-cost.md)
- [Unexcused gaps at 85% of loss between two sites](heavy-backbone-loss.md)
- [A lossy gateway or relay stayed in use](lossy-forwarders.md)
- [One broken link silenced neighbours with fewer than three sites](neighbor-relays.md)
- [Congestion control between mixers](peer-congestion.md)
- [Failure detection between servers](peer-failure-detection.md)
- [Peer packets that doubled after a pause](peer-fixed-packets.md)
- [Next hops and idle cost of mixers](peer-next-hops.md)
- [Relays, and reports of loss between mixers](peer-relays-and-loss-reports.md)
- [Second uplinks and voice repeats](uplink-copies.md)
- [Fewer bytes and packets for each frame between mixers](voice-bundles.md)

## The client's packets and transports

- [A full block list delays joins and failovers on a slow uplink](block-lists-on-slow-uplinks.md)
- [Long block lists](block-lists.md)
- [A client whose work is bounded](bounded-client.md)
- [Connected clients never learned a changed extra address](changed-extra-addresses.md)
- [A disconnect during exit aborted the game](cipher-lifetime.md)
- [The number of client packets](client-packets.md)
- [Leads about TLS, the gateway and the examples](connector-leads.md)
- [Control messages were resent without backoff](control-resends.md)
- [A client behind DNS64 was never handed over](dns64-handovers.md)
- [What a client's packet costs the mixer](flat-attachments.md)
- [The flight window cost 0.4 points of missed pairs](flight-window-misses.md)
- [The TLS gateway used a whole core while no descriptor was free](gateway-descriptor-exhaustion.md)
- [A replayed HelloReply kept a client off TLS](hello-reply-replays.md)
- [Most addresses of a token's host names were never tried](host-name-address-rotation.md)
- [The intervals of a client's links](link-intervals.md)
- [The cipher of packets](packet-cipher.md)
- [Reaching players without IPv4 or UDP](reach.md)
- [A client on TLS was silent for 5 s after its address changed](silent-tunnel-replacement.md)
- [An access link that becomes slower](slower-access-links.md)
- [Speech overtook a lost block](speech-overtakes-block.md)
- [Only authentic, fresh replies select a transport](transport-selection-by-authentic-replies.md)
- [With BBR, a TLS client on a long link failed over repeatedly](tunnel-congestion-control.md)
- [On TLS, a lasting rise of the delay silenced a player](tunnel-delay-rise.md)
- [Whispers, masks, loudness, filters and ear offsets](voice-reach.md)
- [Repeated volume calls delayed blocks and teleports](volume-coalescing.md)
- [Continuous volume changes exceeded the mixer's packet limit](volume-packet-rate.md)
- [A wire format that grows without a new version](wire-extensions.md)

## The client's audio

- [A long microphone block in many calls lost speech](batched-microphone-calls.md)
- [Push-to-talk after a late microphone callback](capture-time-bounds.md)
- [The client library's audio path](client-audio-path.md)
- [The C# package and macOS](csharp-package.md)
- [Echo cancellation](echo-cancellation.md)
- [A steady hum kept the microphone open](loud-hum.md)
- [Steady noise with dropouts keeps the microphone open](noise-with-dropouts.md)
- [A game that ran slower than real time heard old speech](slow-devices.md)
- [Continuous sound in the client library](sound-continuity.md)
- [A final disconnect left speakers' events open](speaker-events-at-disconnect.md)
- [Voice detection](voice-detection.md)

## Mixing

- [Mixes of 20 ms that can be replaced](aligned-mixes.md)
- [Decoding voices in batches](batch-decoder.md)
- [The batch encoder](batch-encoder.md)
- [Tests that the redesign of 0.4.0 changed](changed-tests-in-0.4.0.md)
- [A cheer, block by block](crowd-blocks.md)
- [The listeners' side of a cheer](crowd-scenes.md)
- [The codec's cost in `world`](decoder-cost.md)
- [Stored capacities follow the default](default-capacities.md)
- [Frames that arrived in time on long routes](dropped-frames-on-long-routes.md)
- [The mixer's system calls, wake-ups and thread pool](event-loop.md)
- [Missed pairs on hosts that stall](host-stalls.md)
- [Jitter buffers: margins from spare delay](jitter-buffers.md)
- [Late mixers, and spreading against packing](late-mixers.md)
- [Moving a listener between engines](listener-transfer.md)
- [Default encoder settings for mixes](mix-encoder-settings.md)
- [Mix length and phase](mix-length.md)
- [One state machine for each core](mixer-cores.md)
- [Threads of a mixer](mixer-threading.md)
- [Mixing a crowd](mixing-kernel.md)
- [Frames that a faster route overtakes](overtaken-frames.md)
- [The kernel's cost for each datagram](packet-system-calls.md)
- [A queue or a longer route?](queue-or-route.md)
- [A move between cores ended a volume ramp with a click](ramp-across-cores.md)
- [A handover repeated a part of a frame](repeated-frame-part.md)
- [An independent check of teleports, the map's history and position ages](right-answers-check.md)
- [A budget for short mixes](short-mix-budget.md)
- [A shared jitter buffer reveals a silent listener](silent-listener-leak.md)
- [A block by the speaker clicked](speaker-block-fade.md)
- [Each speaker once in a mixer](speaker-shards.md)
- [The path of a received voice frame](voice-path.md)
