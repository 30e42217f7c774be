# A backlogged mixer refused failovers (C6)

A model-run review of the documents found that "a failover is always admitted" contradicted the refusal of all attachments under a backlog.
In virtual time, a listener whose only remaining mixer was 50 ms behind got no mixer.

**Fix.** Such a mixer answers and admits a stranded client, which has had no emission for 500 ms. Others are still refused, because
their searches once [collapsed a cluster](overload-collapse.md).

**Failed attempt.** That alone took about 2.7 s: the client had been refused just before it was stranded, and waited 2 s. It now waits 500 ms.

**Cost.** A refused standby sends up to four times as many Hellos to a backlogged mixer.

**Test.** `BacklogTest.BackloggedMixerAdmitsAFailover`.
