# The tools ignored the map's membership (operator-6, operator-8, operator-9)

- **Found by** a model-run tester.
- **Symptom.** `cluster status` succeeded with a running mixer that the map lacked, `cluster up` waited for a removed mixer and then
  killed everything, and `bootstrap_addresses` came from cluster.toml when the map differed or was unreadable.
- **Cause.** Such a mixer reported `draining` or `starting`, and `ApplyAdvertisedAddresses` only patched cluster.toml and ignored failures.
- **Fix.** Mixers and controllers report `not-member`, which fails `cluster status` and raises an alert, but which `up` and `restart`
  do not wait out. The addresses come from a linearizable read of the map. Without the map they are omitted, and the command fails.
- **Cost.** `cluster status --json` fails while the workstation's `admin.token` is refused.
- **Tests.** `StatusTest.*OutsideTheMap*`, `StatusTest.BootstrapAddressesAreThoseOfTheMapOrTheCommandFails`,
  `StatusTest.PrintsNoBootstrapAddressesWithoutAccessToTheMap`.
