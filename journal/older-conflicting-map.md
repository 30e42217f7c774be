# `admin backup --conflicting` saved the older of two lost maps (operator6-5)

**Found by** a model-run tester, on real processes.

**How it showed.** Two mixers returned 1.5 s apart with different epochs of a lost history. In 3 of 7 runs, a backup 1.5 s later lacked the newer one's ban, and its restore erased that ban.

**Cause.** After it had requested one conflicting map, a controller ignored all reports for 5 s.

**Fix.** The report of a higher epoch than the last requested one is followed at once. A backup can still precede a mixer's return, or its map's download; `store_error` names the epoch that the controller has.

**Test.** `LostDataTest.ANewerConflictingMapIsFetchedWithoutDelay`, which failed before.
