# A backup of a lost map replaced the good one (operator-1, operator-12)

- **Found by** a model-run tester.
- **Symptom.** After etcd's loss, `admin backup` saved the initial map over the only backup. A backup also replaced a symbolic link,
  and commands exited 0 although standard output was on a full disk.
- **Cause.** `SaveBackup` never read the old file, `WriteFileAtomically` renamed over any file type, and `main` never checked `stdout`.
- **Fix.** Under a directory lock, a backup replaces only one of a lower epoch, or an identical one. Writes follow symbolic links and
  refuse other special files. `main` flushes and checks `stdout`.
- **Cost.** A new cluster cannot reuse an old cluster's backup name until it has restored it. A new history that outruns the old
  epoch is not detected.
- **Tests.** `RestoreTest.BackupOfAClusterThatLostItsMapDoesNotOverwriteANewerOne`, `RestoreTest.OutputReachesItsDestinationOrTheCommandFails`.

## check-store4-6, and three leads

A model-run tester found the first on real processes, and the others by reading. Each failed in `BackupReplacementTest` before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| check-store4-6: an upgraded cluster overwrote another's backup of 0.2.0 | Both are on branch 0 | They must share a controller, or the cluster must have restored that file, whose digest then is a branch |
| The refusal of another cluster's backup said "Restore it" | One message for two causes | It names another deployment, and what a restore would replace |
| A restored backup whose epoch was ahead of the clock was never replaced | The check compared epochs besides histories | Only histories |
| A backup of a later format was overwritten | Any decoding error counted as corruption | A file with a valid digest is kept |

The first attempt compared only the controller's ID and address. The tester's script still failed, because the other cluster had a mixer with both.
The tester proposed to restore above the backup's epoch. That would reuse the very epochs that followed the backup.
Two clusters with the same controller cannot be told apart by a file of 0.2.0, which records nothing else about its origin.
