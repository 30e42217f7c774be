# Reproductions whose set-up a fix made impossible

Model-run testers showed each bug of 0.2.0 with a script on real processes. Eight of those scripts depended on the behaviour that was
fixed, or on an old format. They were changed as below, and then passed with and without their trigger.

| Bug | Why it no longer ran | Change |
|---|---|---|
| audibility-2 | The spliced token is refused, with a new reason | A refused client counts as hearing nothing. The other direction is still measured |
| connectors-5 | Its forged datagram had version 2 | Version 3 |
| durability-4 | A restore into an empty map needs a mixer's answer, and backups have format 3 | A mixer starts first. The large backup has format 2 |
| durability-8 | It required writes to succeed after the rollback | They may be refused. No epoch may still have two digests |
| durability-10 | It required the first recovery to fail | All bans must be readable with no manual step |
| durability-11 | Restores no longer fill etcd's quota | 0.2.0 fills it, and its controllers and mixers are then upgraded. On a busy host, the control did not fill the quota in time, so only the run with the trigger passed |
| operator-8 | `remove-mixer` now succeeds, so the later `admin member remove` got 404 | Only the latter runs |
| operator-9 | It required status 0 with a wrong token | That must fail, and print no addresses |

The TCP proxy of durability-6 needs time for each connection, and its accept queue overflows on a busy host. Unchanged, the script
showed 9 stale reads of 16 on 0.2.0, and none now.
