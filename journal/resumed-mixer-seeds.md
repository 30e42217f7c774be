# Simulated schedules with a wrong position after a pause

Model-run sweeps found voices from up to 63 m, or wrong gains, in conditions 500000615, 800002434, 800003026 and 800003034, and in faults 800002162.
A temporary trace of the poses showed in each that a legal player was clamped after a paused mixer had resumed.

500000615 with `--record` was traced fully. The resumed mixer applied a peer's position bound, which advanced the verifier's time to 9.0 s.
It then read the poses of 4.8 to 6.0 s. They earned no distance, so it reported the position of 6.0 s with a small radius for 9.0 s,
and the player's holder moved the player back by 16 m.

3a8561c fixes that in `PoseVerifier`, with scripted tests. The other four seeds pass with it, although any change of timing can also do that.
