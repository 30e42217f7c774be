# Kicks of format version 1 expired (C11)

**Found by** a model-run review of the upgrade from 0.1.0. A kick was permanent there. It has no record of its tokens, and
`MapMaintainer` deleted it after an assumed 48 hours, which readmitted longer-lived tokens.

**Fix.** Such a kick stays until `clear-sanction`. A later kick of the same player gives it a record, and so an expiry.

**Test.** `CommandPlannerTest.AKickInFormatVersion1NeverExpires`.
