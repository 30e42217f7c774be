# A starved mixer's wait counted as network delay (overload-5, K51)

A model-run tester saw frames played over 500 ms late, and wrong `over_budget` estimates, on mixers that shared two cores.

**Cause, in part.** Packets carried the start of their poll, and left after its mixing, which can take over 100 ms there. A new link took that
wait for its downlink's delay, so its clock offset and its transit floor were wrong.

**Fix.** Hello replies, and the packets of attachments that are not being mixed, read the clock when they are queued. **Cost.** A clock
reading for each, and a flush after each batch of replies.

**Test.** `BacklogTest.ALongPollDoesNotCountAsTheDelayOfANewLink`.

**Still open.** Valid real runs of 250 players had 30 and 67 `old_frame` without the change, and 0, 7 and 14 with it, two of them
with other experiments. Two runs with only those experiments had 1 and 8, so no gain is shown on real processes. Emissions and packets between servers keep the poll's time.

**Failed attempt.** Stamping emissions too left 0 to 14 `old_frame`. The checker dates a mix by its stamp, and then found 11 to 16 `out_of_range` in each of four
valid runs, by up to 23 cm in the examples, and up to 2 after a teleport. So a mix that is right at the start of its poll can be wrong when it leaves. By reading, stale positions
get their margin at that start, and `ReadProgress::GetMixDeadline` allows 80 ms more. [late-mixes.md](late-mixes.md) fixes that, and stamps emissions too.
