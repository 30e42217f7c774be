# The default capacity exceeded a core (K52)

The project's own sizing runs had 535 to 610 `world` players on a core, and the default admitted 750 per thread. Players who join in
silence pass the measured limit, so admitted listeners lost frames once they talked.

**Cause.** One constant was both the load model's unit and the default. **Fix.** The default is the planning figure, 400 per thread and
at most 6,400. The load model, the calibration and the load test keep the modeled 750.

**Cost.** A new cluster admits 47% fewer players unless `capacity` is set. Stored capacities stay as they are. No load run was repeated
at the new default, and a surge of joins can still exceed a limit.

**Test.** `ClusterLayoutTest.DefaultCapacityIsBelowWhatAMeasuredCoreCarries`.

## 600 for each thread in 0.4.0

On test hosts, mixers of four threads were 95 to 98% busy with 3,400 listeners (measured, invalid, before the mixes of 20 ms). That is 750 for each thread at 85%, and the default is 0.8 of it, as before.
It stays at most 6,400, because no run has put more than 3,500 on one mixer's first core. The regional peak needs about 1,100 on hosts of five threads, which no measurement supports yet.

Raising the figure for slow hosts from 500 to 750 too, while the simulator also charged Hellos and attachments, failed five tests of overload. We did not separate the two, and kept both as they were.

| `world`, 3,000 players, two threads, one run each | Measured players per core | Simulated | Simulated / measured CPU time |
|---|---|---|---|
| 12 sites, before the mixes of 20 ms | 641 to 655 | 704 | 0.92 |
| 4 sites, with them | 1,025 | 1,328 | 0.77 |

The datagrams agree within 1% in the second row. The host was heavily loaded, so the coefficients were not refitted: the tests of overload are calibrated against them.
