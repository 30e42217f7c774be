# Wrong gains under overload

Overloaded real runs of `world` had `wrong_samples`, and all nine reports that were examined were invalid because the load generator
fell behind. The gains followed the players' motion, but about 80 to 600 ms early or late. That suggested misdated poses.

A temporary trace logged each moving pose with the time that its mixer gave it. The true time follows from the position, up to one
constant per mixer, for which the median error was used. Measured on a shared host: 12 mixers, Opus, 15 s,
`--capacity 3000 --settle-seconds 3`, with `taskset` to starve one side.

| Players | Cores of mixers | Cores of bots | Valid | Delivered | Poses over 50 ms wrong | `wrong_samples` |
|---|---|---|---|---|---|---|
| 2,000 | 2, shared | The same | No | | 64% | 442 |
| 2,500 | 4 | 1 | No | 0.5% | 63% | 452 |
| 1,400 | 3, shared | The same | No (dropped datagrams) | 50% | 0.007% | 0 |
| 1,000 | 1 | 4 | Yes | 7% | 0.003% | 0 |
| 2,000 | 1 | 4 | Yes | 20% | 0.5%, at most 162 ms | 0 |
| 2,000 | 1 | 4 | Yes | 42% | 0.7%, at most 123 ms | 0 |
| 2,500 | 2 | 3 | No (5.7 ms late at p99) | 13% | 0.001% | 0 |

A late bot sends a packet long after its stamp. Round trips rose to a second, with unequal directions, so the clock offsets were wrong.
A wrong guess was the speed limit: it clamped no pose. Four simulations with `--cpu-delay` and `--cost-scale` 10 to 200 had no violation either.

Starved mixers alone also misdate some poses, always too early, probably because a packet leaves well after the poll that stamped it.
That caused no violation here, but 162 ms is 2.4 m at 15 m/s, so it could. Not tried: a send deadline for hello replies and standbys'
keepalives, which would also drop the packets that report the backlog; and stamping at the send time, which needs a clock in the sender.
