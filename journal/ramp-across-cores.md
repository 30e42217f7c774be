# A move between cores ended a volume ramp with a click

**Found by** a model-run developer, whose extra start-up packets made `VolumeTest.RampsWhileAnotherVoiceContinuesTheMix` fail.
With its start shifted, 24 of 158 phases had a glitch.

**Cause.** A core that adopts a listener applies its settings again. The listener counts as stopped until the import starts its mixes, and
a stopped listener's ramps end at once. So a change of volume, mute or block within 40 ms of the move became a step.

**Fix.** The import restores the ramps. Those 24 phases now pass. It costs one copy of the listener's volumes for each move.

**Test.** `ListenerTransferTest.ContinuesAVolumeRamp`, which failed before.

`DistantJoinFaultTest.BackloggedHolderIsReplaced` failed with the same packets, but hides no bug. In 30 phases the holder was replaced after 683 to 686 ms
or, in 5 of them, one keepalive interval later, beyond the test's 700 ms. The gap in the emissions was at most 374 ms in all. The test is unchanged.
