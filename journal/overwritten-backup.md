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
