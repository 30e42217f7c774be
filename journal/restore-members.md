# A restore and the members: operator-2, operator-6 and K4

**Found by** a model-run tester (operator-2, operator-6), on real processes. K4 was a documented limit.

| Bug | How it showed | Cause |
|---|---|---|
| operator-2 | A member that was added concurrently with a restore was gone, in 16 of 60 rounds | The backup was adapted to the current members when the restore was queued, not when it was planned |
| operator-6 | A restore removed a mixer that was paused for 2 s, or that kept running while all control hosts were replaced | "Running" meant reachable at that instant. Without a map, only the configuration's members counted |
| K4 | A backup that lacked one running server restored no site or member at all | All or nothing |

**Fix.** `PlanChange` merges the backup with the map on which the restore is based (`MergeCurrentServers`). No current member is
removed or moved, reachable or not. If the backup lists every controller at its present address, its sites and members are
restored one by one beside them. While the store has lost data, the restore waits until the controller holds the newest
map of any reachable server, which names the mixers that the configuration lacks.

The controllers decide whether a backup is of this deployment, because a match of any one member is too weak: two local
clusters of different sizes share their first addresses.

**operator2-2** (a later model-run tester). A restore into a new deployment behind NAT, with the same private addresses, advertised
the old public ones. Current members now keep their client addresses (`CommandTest.ARestoreKeepsTheClientAddressesOfCurrentMixers`).

**Cost.** A restore no longer removes a dead member that the backup lacks; `admin member remove` does. If every copy of
the map is gone, a mixer that neither the backup nor the configuration lists must be added again.

**Tests.** `CommandTest.ARestoreKeepsAMemberThatWasAddedWhileItWasQueued`, `CommandTest.ARestoreKeepsAnUnreachableMember`,
`CommandTest.ARestoreBringsBackRemovedMembersBesideThoseAddedSinceTheBackup`,
`LostDataTest.ARestoreKeepsARunningMixerThatTheConfigurationLacks`.

## check-tools-1, check-store-2 and check-store-3: the restore into an empty map

**Found by** two model-run testers, on real processes, after the fix above.

With every copy of the map gone, the merge took the controller's `[[members]]` for the current members. They date from the
first start. So a removed mixer came back and displaced its successor at the same address, a removed controller made the backup
look foreign (check-tools-1), and changed client addresses reverted (check-store-2). A restore before any mixer had answered also
dropped a running mixer that only the mixers' maps listed (check-store-3).

**Fix.** A restore into an empty map waits for a mixer's answer. If any server has seen an epoch, the deployment is not new, and
`ReconstructServers` starts from the backup and adds only configured servers that answer. The first rule makes the second
decidable: without a mixer's stored epoch, a lost deployment looks like a new one behind the same NAT (operator2-2).

**Cost.** With etcd and all mixers gone, the operator must pass `--mixers-gone`, since a paused mixer looks like a dead one.
(The first attempt had the operator delete the mixers from `[[members]]`. Its test showed that the initial map then reuses epoch 1.) A mixer that moved
after the backup gets its old address back, even if the configuration has the new one.

**Tests.** `LostDataTest.ARestoreIntoAnEmptyMap*`, `LostDataTest.AnEmptyStoreIsNotRestoredBeforeAMixerAnswers`.

## check-store4-1, -3, -4 and -5

**Found by** a model-run tester, on real processes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| check-store4-1 | operator2-2 was back | The deployment's ID covered only `[[members]]`, which NAT does not change | It also covers the authority that issued etcd's certificates | `RestoreTest.ADeploymentWithTheSameAddressesAndNewSecretsKeepsItsClientAddresses` |
| check-store4-3 | A restore removed a running mixer that had a removed one's port | The backup won every conflict over an address | Only if its member is running | `LostBranchTest.ARestoreKeepsAMixerThatTookTheAddressOfARemovedOne` |
| check-store4-4 | A restore kept a mixer that was removed before the backup | It looked like a paused one that was added later | The history records removals | `LostDataTest.ARestoreRepeatsTheLostRemovalOfAnAddedMixer` |
| check-store4-5 | A removed, cut-off mixer stayed `isolated`, and admitted a player | `add-mixer` gave its ID to another host | It skips the recorded IDs | `ResizeTest.TheIdOfARemovedMixerIsNotReused` |

**Rejected on paper.** The digest of all of `ca.crt`: operators append authorities. The highest ID ever used, in place of a list: `admin member add`
takes any ID. A counter in `cluster.toml`: it misses members that `admin` adds and removes.

**Cost.** About 22 bytes of map for each of the latest 4,096 removals. `GET /v1/map` lists their IDs. Removals under 0.2.0 are unknown.
After a new `cluster init`, the same hosts are a new deployment.
