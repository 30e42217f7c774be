# A rotated key waits for the servers, and a mixer's host has no admin token

**Problem.** A new key signed 10 minutes after `keys rotate`, whether or not anybody had copied it. A host that was missed then lost its peers,
and refused every new token. Each host also had `admin.token`, although a mixer only needs to authenticate a scrape of its metrics.

| Option for keys (reasoned) | Verdict |
|---|---|
| A longer delay | The same guess |
| Servers agree among themselves | It covers the peer key. The backend only reads a file, so the file must say when the token key signs |
| Distribute keys through the map | etcd, backups and every copy of the map would hold secrets |
| `keys rotate` waits | A script that copies the files after it would deadlock |
| A pending key, and `keys activate` | Chosen. It asks each server for the fingerprints of its loaded keys. IDs do not suffice, since a failed rotation reuses them |

A pending key signs from the year 9999, so the file format and backends' parsers are unchanged. Both steps are harmless when interrupted, so
nothing writes `rotation.unfinished` any more (`key-rotation-failures.md`). One that an earlier release left is still honoured.

**Cost.** The files are copied twice. A host that misses the second copy signs with the old peer key, and is cut off when that expires, 48 hours later.
A mixer that is in the map but not in `cluster.toml` is not asked.

**The token.** A mixer's host gets the monitoring token, which is a hash of the admin token. The mixer hashes what a request presents, so it still accepts the admin token.
All servers share `peer.keys` and the HTTPS key, so this limits what a copied file gives away, and does not contain an intruder.

**Tests.** `DeploymentTest.ARotatedKeySignsOnlyAfterEveryServerHasLoadedIt` and `AHostWithOnlyAMixerCannotUseTheAdminApi`.
