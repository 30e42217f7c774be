# `localemix etcd` logged lines that were not JSON (operator-13)

**Found by** a model-run tester: a graceful restart left plain-text lines in the log.

**Cause.** etcd inherited the supervisor's standard error. Despite `--logger=zap`, some of its lines and all of Go's panics are
plain text, and its JSON lines have no `event`.

**Fix.** The supervisor reads etcd's output from a pipe, and logs each line as an `etcd_output` event.

**Cost.** The log's rate limit applies, so a long panic keeps only its first 20 lines.

**Test.** `EtcdFaultTest.EveryLogLineIsAnEvent`, which failed with the previous program.
