# A topology names each host's site

**Problem.** `hosts` were dealt to the sites in turn. A list of 120 hosts, written city by city, gave 108 the wrong site, and without `mixers_per_site` left 108 unused.

| Case | Decision (reasoned) |
|---|---|
| More hosts than sites | `cluster init` refuses the list, because both orders are plausible. `[[host]]` tables replace it. The load test keeps the old assignment, on hosts that have no real site |
| One host has most etcd members | It is printed, not refused: two hosts cannot avoid it |
| A repeated `add-mixer` | It names the mixer that an earlier `add-mixer` put in that site and host. Refusing every second mixer on a host would break the released way to add one beside the topology's |
| Secondary addresses | etcd compared a peer's source address, which the kernel picks, with its certificate. That check is off; the authority and the common name remain. Certificates no longer list 127.0.0.1, so `DeploymentTest.*`, whose connections all come from there, cover it |
