# Checking channels, ranges and masks

## Problem

A checker that asked the product who belongs to a channel could not catch a wrong membership. It was written beside the features, from their interfaces alone.

## Decision

- The trace has each player's signed roles and its targets over time. The checker derives every permission from these.
- A speaker's frames are split into runs with equal targets. Runs for proximity go through the old checks with their own radius, so a whisper needed no new check. A mask is a further muted interval.
- Channel frames are judged on the wire for leaks, for every listener, and at the client for order and delay. They reuse the audit of a pair, and so its excuses, except that of a stale position.
- A channel's packet counts as an emission for `duplicate_emitter`, but not as output that ends a gap of the mix.

We rejected a second set of checks for channels, which would have repeated the excuses.

## Limits

- A change of role has 1 s to take effect, like a mute. So the checker cannot see speech that leaks within that second. A [model-run tester](promise-check-0.4.0.md) found such a leak of 110 to 150 ms.
- `squads` changes a role once in 5 minutes for each player. The same tester found two omissions only with more frequent changes.
- `channel_full` counts as justified if four other voices were played within 500 ms, because the checker does not know when a voice gave up its slot.
- A channel's frame has no path, so its route is taken to be that through both lease holders.
- Ear offsets and filters are not modelled.

Six planted faults are caught. The first simulated runs of `squads` passed. Random schedules then failed, and led to [fixes](channels.md).
