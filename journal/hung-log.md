# A blocked log output blocked a server's signals (operator2-5)

**Found by** a model-run tester, by reading, beside the hung data disk of `epoch-file-faults.md`.

**How it showed.** With its standard error on a full pipe, a mixer ignored SIGTERM for the 40 s that the test waited.

**Cause.** The thread that handles signals also wrote the log. So did the controller's and the etcd supervisor's.

**Fix.** One thread writes the log of each process. A caller waits up to 200 ms for its line, so a crash loses none while the output works.
After a timeout nobody waits until the queue is empty. spdlog's asynchronous logger was rejected on paper: its destructor waits for the blocked write.

**Cost.** Lines beyond 10,000 queued ones are dropped, as are those still queued at the exit.

**Test.** `MixerDiskTest.StopsOnASignalWhileItsLogHangs`.
