# Old poses after a teleport

A game applied a teleport and reported its old pose for 8 s. The mixer moved the player toward that pose at the speed
limit and then back, which gave 5.7 s of silence on arrival. Only the last option was tested.

| Option | Verdict |
|---|---|
| The mixer does not move a player whose pose breaks the limit | To recover from a jump it must save up allowance, which permits unsigned teleports |
| The client ignores poses within 10 m of the origin | Fails if the avatar keeps moving, and for two teleports in a row |
| The client ignores poses that are nearer to an origin than to the destination | Detains a player for good after an update with an outdated position |
| The same, until the pose has left the origin and is reachable at the speed limit | Chosen. The mixer's check is unchanged |

The cost: a player who stands still after an update whose position is over 10 m out of date looks exactly like one behind
a loading screen, and stays at the update's position until moving 10 m.
