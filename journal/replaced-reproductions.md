# Reproductions whose set-up a fix made impossible

Model-run testers showed each bug of 0.2.0 with a script on real processes. Eight of those scripts depended on the behaviour that was
fixed, or on an old format, and durability-6 had a faulty harness. A model-run reviewer who wrote none of the fixes changed them as below.

All nine pass at 72a2281, with and without their trigger. On 0.2.0, all nine fail with it and pass without it. Each was measured once or twice, on two shared cores.

| Bug | Why it no longer ran | Change | Result on 0.2.0 |
|---|---|---|---|
| audibility-2 | The spliced token is refused, with a new reason | The harness knows that reason. The script is unchanged | Gains of 1.00 and 0.99 |
| connectors-5 | Its forged datagram had version 2 | It sends versions 2 and 3 | Two gaps of 0.41 s |
| durability-4 | A restore into an empty map needs a mixer's answer, and backups have format 3 | A mixer runs during the first restore. The large backup has format 2. The restarted mixer must also serve | Three controllers abort |
| durability-6 | Its proxy's accept queue overflowed on a busy host | A longer queue, and a query for one socket instead of the kernel's whole table. A connection before the last member's start cannot end the accepting thread | 8 stale reads of 16 |
| durability-8 | It required writes to succeed after the rollback | They may be refused. No epoch that is acknowledged or read may have two digests | 10 epochs with two digests |
| durability-10 | It required the first recovery to fail | All bans must be readable with no manual step. Only the control on 0.2.0 may use that release's step | 0 of 20 bans |
| durability-11 | Restores no longer fill etcd's quota | 0.2.0 fills it until `defrag` frees less than one snapshot. Its controllers and mixers are then upgraded. All 700 writes must succeed, and every ban be readable | 1 and 39 writes in two runs |
| operator-8 | `remove-mixer` now succeeds, so the later `admin member remove` got 404 | Only the latter runs. `cluster up` must also exit 0 | No process is ready |
| operator-9 | It required status 0 with a wrong token | That must fail, and print no addresses | Wrong addresses in both cases |

**Failed attempts.** The first version of durability-11 filled the quota only once, and passed on 0.2.0 too. The restarted leader presumably compacted in the space that `defrag` had freed.
The first version of durability-4 kept its mixer running, and a restore then failed on 0.2.0 before the trigger.

**Limit.** Like the original, durability-11 permits the runbook's step twice. The one run at 72a2281 whose log was read needed both: the alarm returned after 493 writes, and the second `defrag` left 1.4 MB.
