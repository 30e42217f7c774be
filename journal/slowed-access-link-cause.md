# A slowed access link was blamed on placement (overload4-8)

**Found by** a model-run tester. After a listener's link gained 200 ms each way, `over_budget` had the cause `placement` for 55 s.

**Cause.** A pair's best route uses the lowest delays of the last 30 to 60 s, so that a slow mixer is not blamed on physics. That also hid a rise of the access link.

**Fix.** The client adds the rise that all of its measured sites share, if there are at least two and it is 20 ms or more. With one site, a client cannot tell the two causes apart.

**Test.** `ClientReporterTest.LowestDelaysFollowOnlyARiseThatAllSitesShare`, which failed before the fix.

A model-run tester found that the first version took one holder's jitter, which is added to every site's delay, for a shared rise. It is now subtracted: `JitterOfTheHolderIsNoSharedRise`.
A model-run reviewer removed the subtraction, and saw that test fail.
