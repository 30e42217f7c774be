# An overloaded cluster moved listeners back and forth (K68)

[The load model's journal](load-model.md) blamed rounding for one such listener, and `CrowdSizeTest` tolerated it. A model-run search of 200 crowd sizes,
from 100 to 1,493, found 62 that never converged. With a crowd of 800, every solve moved over 560 listeners.

**Cause.** A site's capacity is estimated for listeners like its own. A site with scattered players seemed to have room for 613, took the crowd, and then had room for 49.

| Change, cumulative | Sizes that oscillate |
|---|---|
| A site keeps one listener beyond its rounded limit | 51 |
| The cluster's excess fills sites up to their share of the mixers' capacity, instead of scaling their estimates | 12 |
| While sites are overfull, the others' room is also estimated for the listeners that those shed | 0 |

**Cost.** One more bisection for each site while one is overfull.

**Test.** `CrowdSizeTest` tolerates no move any more, and has seven of the sizes that failed.
