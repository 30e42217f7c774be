# Key rotations that overlapped or failed (operator2-3, -4, -8)

- **Found by** a model-run tester.
- **Symptom.** A slower earlier rotation's key superseded the newest. A failed rotation left a key that signed undistributed. Concurrent ones lost a key.
- **Cause.** Pending keys kept their `signs_from`. Files were replaced one by one, without a lock or a rollback.
- **Fix.** No key signs later than the newest. Both rings are read first, a failure is rolled back, and a marker file tells the next
  rotation to keep an interrupted one's keys from signing. A server starts with token keys that sign only later, as in 0.1.0.
- **Cost.** After a SIGKILL the files hold the undistributed key until the command is repeated, and `add-mixer` refuses until then.
- **Tests.** `KeyRotationTest.*`, `SecretsTest.KeyOfASlowerRotationNeverSigns`, `SecretsTest.TokenKeysNeedNotSignYet`, `ResizeTest.ConcurrentCommandsAllTakeEffect`.
- **An incomplete fix (check-tools-5),** found by a model-run tester. A repeat after the overlap dropped the only key in use, whose
  expiry no server had received. The repeat now restores it. Test: `SecretsTest.LateRepeatOfAnInterruptedRotationKeepsTheKeyInUse`.

**operator3-7,** found by a model-run tester. `keys rotate` with a full standard output failed after it had rotated, and its repetition three days later
dropped the key in use. The output is now part of the rotation, so its failure restores the files. Test: `KeyRotationTest.FailedOutputChangesNothing`.

**A lead of check-store4,** from a model-run tester. With a closed pipe as standard output, SIGPIPE ended the command before that rollback.
It now ignores the signal. Test: `KeyRotationTest.OutputToAClosedPipeChangesNothing`.
