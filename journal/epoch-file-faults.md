# A mixer's disk could stop it (durability-15)

**Found by** a model-run tester: a mixer that could not enter its data directory exited with "Permission denied". The same
tester suspected that a hung disk blocks signals, which a FIFO in place of the epoch file then confirmed.

**Cause.** `std::filesystem::exists` threw in `EpochFile::Open`, and an unreadable file was an error. One thread both flushed the
file and handled signals.

**Fix.** An unreadable file counts as an empty disk, like a corrupt one, with the warning `epoch_not_read`. The mixer catches up
before it serves in either case. The flush has a thread of its own.

That left a drained mixer waiting for the hung thread until SIGKILL. It now logs `exit_timed_out` and exits with status 1 after 10 s.
A model-run tester then found the same hang in the start, which now ends after 30 s with `start_timed_out` (`ExitsWithAnErrorIfItsDiskHangsAtTheStart`).

**Cost.** One more thread.

**Tests.** `EpochFileTest.InaccessibleDirectoryCountsAsAnEmptyDisk`, `UnreadableFileCountsAsAnEmptyDisk`,
`MixerDiskTest.ReloadsKeysWhileItsDiskHangs` and `ExitsWithAnErrorOnASignalWhileItsDiskHangs`, which each failed before its fix.
