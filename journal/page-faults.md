# Wrong or missing states on the pages (pages-1 to pages-5)

- **Found by** a model-run tester.
- **Symptom.** The dashboard showed a new leader's empty figures, had no form after another role's token, and no links after the form.
  The playground called paused sites a dead server, and named dead sites.
- **Cause.** The status did not say that it was incomplete. Only 401 led to the form. Hosts came only from the URL. Readiness probes ran
  in sequence. Site 0 stood for no site.
- **Fix.** `/v1/status` has `is_warming_up`, and 403 leads to the form. A controller lists the controllers of its cluster.toml. Probes run
  concurrently. An avatar without a mixer has no site, and the failover text ends with the mixer.
- **Cost.** The figures are unknown for about 1.5 s after an election. Without a cluster.toml, only the URL gives links.
- **Also tried or considered.** A test that watched the page during a real election passed without the fix, because the page polls once a second.
  It now gets a scripted status.
- **Tests.** dashboard.test.js, playground.test.js, `PlacementServiceTest.IsWarmingUpUntilItsStatusCoversTheReports`.
