# Adding and removing mixers was no transaction (operator-3, operator-7, operator-10, operator-11)

- **Found by** a model-run tester.
- **Symptom.** Concurrent `add-mixer` commands took one ID. A failed one blocked its retry. A reused host made cluster.toml unloadable.
  A running supervisor could not start the new mixer.
- **Cause.** No lock, an unconditional PUT before the files, a host appended unchecked, and a layout that was loaded once.
- **Fix.** `UpdateCluster` locks the state directory. The new cluster.toml is parsed before anything changes, and written last.
  Registration is create-only, and a retry adopts the map's mixer at the same address and site. Repeated hosts load, and unused
  sites are dropped. The supervisor reloads the layout for each action, and lists processes during a drain. `remove-mixer` can be
  repeated, works on a local cluster, and asks the leader about a mixer that does not answer. `cluster init` writes cluster.toml last.
- **Cost.** These commands run one at a time. A cluster.toml to which 0.2.0 wrote a 33rd site still needs an edit.
- **Also tried or considered.** An intent file. The member in the map already is one, and adopting it also repairs what 0.2.0 left.
- **Tests.** `ResizeTest.*`, `ClusterCommandTest.StatusAnswersWhileAMixerDrains`.
