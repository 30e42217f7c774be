# The last frames of an evicted login

## Problem

A model-run tester compared single frames with certificates on real processes. In five logins, mostly on long routes, the last one to
three frames were absent without a notice. It did not tell leaves from evictions.

## Cause

A second login can reach the lease holder before the first login's last frames. The holder dropped those frames before it logged them,
so no watermark listed them, and their time was certified.

## Fix

The holder logs the frames of an evicted login, but does not forward them. Listeners in range then get `incomplete`.

## Wrong guesses

- A leave: the closing packet repeats the last frame, which also lists the lost ones before it. `FramesLostDirectlyBeforeALeaveAreReported`
  passed without any change.
- The departure marker, which stops the mixing of stale poses: the engine reports those frames as omissions.

An uplink gap at each eviction would also cover the frames, but would cause a notice for every silent player too.

## Test

`CompletenessTest.FramesThatASecondLoginOvertakesAreReported` had four unreported frames without the fix.
