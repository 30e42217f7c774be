# Notices for the frames of a blocked speaker

## Problem

A model-run tester found audibility-12: a player who had blocked its neighbour spoke over a lossy uplink. The neighbour got 25 to 33
`incomplete` notices in 10 s of speech and none in silence, so it learned when the blocker spoke.

## Cause

A watermark's runs had no block list, and a mark lost its speaker when it merged with another. So only a listener's own frames were skipped.

## Fix

- A run and an uplink gap name the speaker's block list by its digest. The list travels on the channel that frames use. A watermark waits
  up to 500 ms for it, and then applies without it, because a notice must not be withheld.
- A merged mark keeps its parts. A listener visits them only if it has muted or blocked somebody, or if their speakers have block lists.
  Marks with and without lists do not merge, so a crowd without blocks costs what it did.

Filtering only the merged mark would still have shown the blocker's times wherever another speaker in the cell lost a frame.

## Cost

A run grows by one byte, or by up to ten with a block list. A replaced list is kept for 4 s instead of 200 ms.

## Tests

`CompletenessTest.LostSpeechOfAPlayerWhoBlocksTheListenerCausesNoNotice`, `LostSpeechOfAMutedOrBlockedPlayerCausesNoNotice` and
`LossInTheCellOfABlockingSpeakerIsReportedOnlyForTheOtherSpeaker` failed before the fix.
