# A mixer's conflicting map at an equal epoch went unnoticed (operator6-2)

**Found by** a model-run tester, on real processes.

**How it showed.** A mixer was paused with five acknowledged bans at epoch 6. All other servers restarted from old disks, and committed up to epoch 6.
The mixer resumed, and nobody reported the conflict while no commit followed. Its restart then erased the bans.

**Cause.** A mixer compared its map with the cluster's only when it applied a later epoch.

**Fix.** A mixer asks its map's leader for the time twice a second. The reply now has that controller's epoch and digest. If only the digest differs,
the mixer reports its map as a conflicting one, and the controllers compare the histories as usual. After a restart, its stored branch shows the loss (`stored-branch.md`).

**Cost.** Two more fields in each reply. If that controller is down, the conflict shows only at the next commit or restart.

**Test.** `UnforcedRollbackTest.IsNoticedWhenAMixerReturnsAtAnEqualEpoch`, which failed without the comparison.
