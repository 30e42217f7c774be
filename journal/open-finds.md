# Finds that are open without an attempt

Model-run testers showed each on real processes, with a passing control. The causes were read, not traced.

| ID | Symptom | Suspected cause |
|---|---|---|
| check-logins-6 | A mixer with a wrong clock ends joins if all other mixers need TLS | Its refusal confirms UDP, so TLS is not tried before the refusal takes effect |
| check-notices-3 | An isolated mixer passes joins on unchecked: 47 to 58 listeners for a limit of 24, as in 0.2.0 | It sees no peer's excess, and its listeners leave without a capacity check |
