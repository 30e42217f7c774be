# `add-mixer` took over a removed mixer after a restore (operator6-1)

**Found by** a model-run tester, on real processes.

**How it showed.** An operator saved a backup, removed a mixer, restored the backup, and added a mixer on the same host. The command succeeded,
but the mixer had the removed one's ID, drain, capacity and public address.

**Cause.** The restore lists the removed member again. `add-mixer` took it for the remainder of its own failed attempt (`resizing-transactions.md`).
It could not know better, because `GET /v1/map` omitted a removal once its ID was a member again.

**Fix.** `removed.member_ids` lists every removal, and `add-mixer` adopts no such member. It fails instead, and names the member and `admin member remove`.
It does not remove the member itself, since that mixer may be running again.

**Test.** `ResizeTest.ARemovedMixerThatARestoreListsIsNotAdopted`, which failed with the previous program.
