# A reconnect resumed a teleport that had ended (client6-3)

A model-run tester disconnected behind a loading screen, and reconnected 12 s later, 30 m from the origin. The player stayed at the destination.

**Cause.** No mixer had seen the arrival, so the client ignored poses within 40 m of the origin. That radius allowed for a fast vehicle's last pose at a standby.

**Fix.** The radius is 10 m plus half a second at the token's or the update's speed limit, about 15 m by default.
`ReconnectOnTheWayBackFromAnUnreportedArrivalIsNotDetained` failed before. The cost: a much higher limit that held only between the two is unknown, so such a hold can end early.

**Open.** Within that radius, the calls are those of a long loading screen, so a timeout would only trade one error for the other:
`ReconnectAtTheOriginAfterAnUnreportedArrivalIsNotDetained`.
