# Teleports are named, not guessed

## Problem

Every update replaced the whole signed state, and the client guessed from distances, timeouts and wall clocks whether a pose preceded it.
[Five rounds of special cases](teleports-and-delayed-updates.md) left nine known issues whose calls equal those of a case with the opposite right answer.

These tests ran against the code before the change, with the calls that its manual advised. All failed (simulated), and now pass.

| Test | Before |
|---|---|
| `CaptureTimeTest.ChangesOfTheSpeedLimitDoNotCutTheVoice` | The tone fell to 10 to 13% of its amplitude |
| `TeleportTest.UpdateNearTheReportedPoseDoesNotOverrideIt` | 50 of 50 frames heard at 42 m |
| `TeleportTest.ChangeOfRoleDuringALoadingScreenKeepsTheTeleport` | No frame heard at the destination, before or after the arrival |
| `TeleportTest.TeleportKeepsTheMuteAndTheBlocks` | 50 of 50 frames of a muted player heard |
| `TeleportTest.RespawnOn...` (two) and `ImmediateTeleportOfABackendWithASlowClock...`, which replace `TeleportFilter`'s expected failures | No frame heard at the destination |

The other seven known issues keep their tests, with tagged poses.

## Design

A state is two registers, a teleport and a role, and `MergeState` takes the newer of each. Client, mixer and state table all use that one function.

| Question | Chosen | Rejected, and why (all on paper) |
|---|---|---|
| A client has no key. How does it present a token plus a teleport plus a role? | Each part has its own signature, and a signed state is their concatenation. A checkpoint is a teleport and a role | A base and a list of updates in each message: three call sites would each merge. One list in the Hello cannot hold two long block lists, so the rest follows as messages |
| What does a released full update do to the number? | It keeps it | Restarting at 0, like a token, is simpler. But a game that numbers its teleports and still signs roles the old way would be silent for good |
| How does a packet name its teleport? | One byte that counts the teleports sent on that link | The stamp itself costs 9 bytes in each packet after a full update |
| A pose with a later number | The client drops its voice and the mixes, and the mixer publishes a departure | Moving the player to a reserved instance: placement would hand the listener over |
| May a teleport precede its token on the signer's clock? | No, with an error that names both times | Any tolerance lets a modified client replay number 57 of its last login, and so outrank every later teleport. Naming the token would need an identifier that the client can check, which released tokens lack |
| Another token's teleport | Applies by signing time, without its number | With its number, the game's tags would be obsolete for good |
| Untagged poses after a teleport that a mixer supplies | They follow it, unless it reached the cluster directly | Always discarding them breaks released games that reconnect with their first token |

Roles are still ordered by their signing time, and the speed limit still uses wall clocks to date a signed position. Neither decides to which teleport a pose belongs.

## A role has no position

A full update restated the position, which hid every change of the speed limit. Three rules replace that.

- A higher limit adds its distance since its signing (`LateRiseOfTheSpeedLimitCoversTheWaySinceItsSigning`).
- A state has the highest limit since its position, so the client keeps a replaced role until the next checkpoint (`FastRideDuringAnOutageKeepsItsDistance`).
- A position bound from under an older role is widened, not ignored. Ignoring it would give a modified client its token's whole age for each role.

## Updates that the backend sends to the cluster

A controller relays them to every mixer, in batches. They are in no map: a map change needs a quorum, and every mixer would keep 200,000 entries in each epoch.
A mixer applies one to its attachments at once, and keeps it for an hour, as one record for the teleport and one for the role, beside the tokens' records on disk.
The stored record binds only tokens that precede its arrival. Otherwise a signing host whose clock is ahead would give the next login a number that its game never reaches.

## Wrong guesses

- Treating every full update as a departure failed `DistantListenerLosesNoFrameToAnUpdateWithoutAMove`, by 5 frames. Released backends restate the position to change a role.
  A full update within 5 m of the pose, which any pose may jump, now keeps the audio. That is the only distance left, and it decides no position.
- `TeleportPropertyTest`, seed 13, found that a reordered packet published a muted frame after the role that lifted the mute. The mixer now drops voice from before that role.

## What a model-run tester found

About 290 random rounds on real processes found nothing in the client's path. Direct updates had five faults, which the property test hid because it has one token.
The tester saw each `DirectUpdateTest` fail.

| Fault | Fix |
|---|---|
| A stored teleport gave its number to a second, unused token, whose own teleports were then obsolete | The stored teleport goes once a token's record has it |
| A repeated request from a fast clock reached the next login | A repeat is ignored |
| A mute missed an unused token of a backend whose clock was 2 s ahead | A role also binds tokens of up to 5 s after its arrival. A teleport does not, because a wrong number is worse |
| Of two stored teleports, the later signed held | Within 5 s, the higher number holds |
| After a reconnect, untagged poses were discarded although the game had applied the teleport | The first pose under it clears `is_direct` |

The root of the first four is that a direct update does not name its token. A login identifier in tokens and updates would replace these rules.

## A teleport names its token

Three expected failures remained, and the signing function was not yet released, so it now takes the token. A direct teleport is then an ordinary record of that token,
and the rules that matched numbers to tokens by clocks are deleted. The four `DirectTeleportTest` cases pass; three were those failures.

| Name | Verdict (reasoned) |
|---|---|
| The digest of the session key | Chosen. Backend, client and mixer can all compute it, for released tokens too, and mixers already key their records by it |
| The login generation | A client cannot read it, and a backend may reuse one |
| A digest that the backend keeps instead of the token | Shorter, but the signer also needs the token's time: it dates the teleport after that, so a slow clock cannot lose against the token's position |

A direct full update still has no name, and follows the rule of a role. The count of teleports in each packet has 32 bits, since 8 wrapped behind 255 waiting ones.
