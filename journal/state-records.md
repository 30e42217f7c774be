# The client chose its own history (audibility-1, -2, -3, client2-5, client2-7)

Model-run testers found these on real processes. The tests are in `StateReplayTest`.

| ID | Symptom | Cause | Test |
|---|---|---|---|
| audibility-1 | A reconnect with the first token undid a mute and a change of instance | Versions were compared only within one attachment | `ReconnectKeepsTheUpdate`, `UpdateOutlastsARollingRestartAndAppliesToTheFirstFrame` |
| audibility-3 | Reconnects moved a player at 250 m/s | Each attachment earned the token's whole age again | `ReconnectEarnsNoDistance` |
| audibility-2 | An expired token's state worked in any later token | Nothing tied a state to its ticket | `StateOfAnEarlierTokenIsRefused` |
| client2-5 | Recorded Hellos filled a player's 8 attachments | A Hello had no freshness check | `ReplayedHellosDoNotLockThePlayerOut` |
| client2-7 | 24 host names could not be minted | The limit reserved room for 32 blocks | `HostNameTokenTest.KeepsItsNamesAndRefusesInvalidOnes` |

## Fix

- Each attachment reports a `StateRecord`: its state, and a sphere that contains the player. `StateRegistry` keeps the newest
  version with the smallest sphere until the ticket expires. A new attachment is corrected by the local record before its first
  packet, and by the other mixers' records one round trip later. Their times use the peers' monotonic clock offsets.
- Updates go to every mixer after 1 s, and a restarted mixer fetches them from two peers. Sent at once, they could overtake the
  client's own copy, and voice from the old instance would be published in the new one.
- A mixer that replaces a client's state sends it a checkpoint, and ignores its voice and poses until the client returns that.
- A state must not be over 1 s older than its ticket.
- A Hello that is over 2 s older than the newest of its login is counted as replayed. A cookie would cost each attach a round trip.
- A token is limited by its whole length.

An update of a backend whose clock was ahead binds only its own token. Otherwise one wrong clock would have overridden every later
token of that player (`NewTokenReplacesAnUpdateOfABackendWhoseClockWasAhead`).

## Bugs in that fix (check-logins-1, -3, -5)

A model-run tester found these on real processes.

- **check-logins-1, fixed.** After a login with a second token, the first token reverted its update and had no position bound.
  The registry kept one record for each player, and the second token's replaced it without binding the first. It now keeps one for
  each token, up to 16 for a player; beyond that, the one that expires first is dropped. Test: `UpdateOutlastsALoginWithANewerToken`.
  Its first version passed without the fix, because mixers that the second login never reached still had the update.
- **check-logins-3, fixed.** An update that was signed 4 s ahead overrode the token of a login 2 s later, because versions were
  compared across tokens. Within 5 s, the login generation now decides, which adds that field to each record. So a token of a
  higher generation that was issued up to 5 s before an update escapes it. With equal generations, the versions still decide.
  A lower threshold for `is_postdated` was rejected: the flag is recomputed for each report, and depends on the mixer's clock.
  Test: `NewTokenReplacesAnUpdateWithinTheClockSkew`.
- **check-logins-5, fixed.** See [durable updates](durable-updates.md).

## Costs and limits

- One query to every mixer for each attachment, in batches of 20 ms. Each update goes to every mixer, which keeps about 200 bytes
  for that player until its ticket expires.
- On a mixer without a local record, a false position, or a state that was replaced within the last second, lasts one round trip
  to the mixer that has the record. A listener's first mix normally comes later, but its voice does not wait.
- A restart loses that mixer's positions.
- A mixer that has restarted accepts replayed Hellos until the client's next one. They expire after 2 s.

`MovementPropertyTest` combines these cases with those of [legal movement](legal-movement.md) at random.
