# The default capacity exceeded a core (K52)

The project's own sizing runs had 535 to 610 `world` players on a core, and the default admitted 750 per thread. Players who join in
silence pass the measured limit, so admitted listeners lost frames once they talked.

**Cause.** One constant was both the load model's unit and the default. **Fix.** The default is the planning figure, 400 per thread and
at most 6,400. The load model, the calibration and the load test keep the modeled 750.

**Cost.** A new cluster admits 47% fewer players unless `capacity` is set. Stored capacities stay as they are. No load run was repeated
at the new default, and a surge of joins can still exceed a limit.

**Test.** `ClusterLayoutTest.DefaultCapacityIsBelowWhatAMeasuredCoreCarries`.
