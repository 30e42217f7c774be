# A mixer's disk could stop it (durability-15)

**Found by** a model-run tester: a mixer that could not enter its data directory exited with "Permission denied". The same
tester suspected that a hung disk blocks signals, which a FIFO in place of the epoch file then confirmed.

**Cause.** `std::filesystem::exists` threw in `EpochFile::Open`, and an unreadable file was an error. One thread both flushed the
file and handled signals.

**Fix.** An unreadable file counts as an empty disk, like a corrupt one, with the warning `epoch_not_read`. The mixer catches up
before it serves in either case. The flush has a thread of its own.

**Cost.** One more thread. After its drain, a mixer with a hung disk still needs SIGKILL to exit.

**Tests.** `EpochFileTest.InaccessibleDirectoryCountsAsAnEmptyDisk`, `UnreadableFileCountsAsAnEmptyDisk` and
`MixerDiskTest.ReloadsKeysWhileItsDiskHangs`, which all failed before the fix.
