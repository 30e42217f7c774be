# Where the time goes with 200,000 players on 120 mixers

**Question for the hosts.** The rehearsal showed that a player costs too much at the target's density. It could not show what grows with the cluster:
the copies of a frame, the peer packets, the joins' messages, the solver, and the load test's own coordination. Which of these stops 120 mixers first?
The smallest cluster that answers it has a host for each mixer, 60 for the bots and one for the control plane. A third more are probed, because so many are defective.
