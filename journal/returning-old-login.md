# An old login was served after two minutes offline

Two model-run testers found it on real processes. A device returned 130 s after its player had logged in elsewhere, and was mixed and heard beside the new one.

**Cause.** A mixer forgets a login after 60 to 120 s, unless its client probes it. The old client returns as a failover, which waits for no announcement.

**Fix.** A holder announces each of its listeners again about every 40 s. `OldLoginIsNotServedAfterMinutesOffline` failed before, with 17 frames heard.

**Cost.** Every mixer now knows every live login: about 25 MB and 1.2 Mbit/s at 200,000 players (computed).
A longer memory alone was rejected on paper, because a token can outlast any. Returning as a join would let a full mixer refuse a failover.
