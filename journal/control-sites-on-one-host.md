# One host had a majority of etcd (operator2-6)

- **Found by** a model-run tester.
- **Symptom.** With 8 sites on 3 hosts, one host's loss stopped every change.
- **Cause.** `ChooseControlSites` spaced the sites evenly and ignored their hosts.
- **Fix.** It takes the next site whose host has the fewest members.
- **Cost.** Existing deployments keep their members.
- **Tests.** `ClusterLayoutTest.DefaultControlSitesSurviveTheLossOfAnyHost`.
