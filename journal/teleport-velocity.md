# A velocity that spanned a teleport misplaced the player (client6-2)

A model-run tester derived the velocity from successive positions, as many games do. After a teleport of 60 m, the player was mixed up to 24 m beyond it for over a second.

**Cause.** The client extrapolated by 1,800 m/s. The update's allowance admitted that position, and the speed limit then slowed the way back.

**Fix.** The client limits the velocity to the signed speed, as the mixer does. In the first pose after a teleport, an excessive one counts as zero.
`VelocityThatSpansATeleportDoesNotMoveThePlayer` failed before.
