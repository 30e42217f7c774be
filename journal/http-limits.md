# HTTP limits that did not hold (connectors-1, connectors-9, client2-11)

- **Found by** a model-run tester.
- **Symptom.** A header of many short fields took 305 MB. Busy connections or a lack of descriptors blocked `/healthz`. `7%2Fban` was routed
  as two segments. The bridge closed large messages with 1009.
- **Cause.** Beast's header limit counts only unparsed bytes, and its message limit closes by itself. Every connection could be busy.
  Paths were decoded before routing.
- **Fix.** The connection counts header bytes, and the bridge message bytes. Beyond 240 requests the answer is 503. The acceptor frees
  an idle connection or backs off. Only path parameters are decoded.
- **Cost.** 240 requests may be in progress, not 256.
- **Tests.** `HttpServerTest.LimitsTheSumOfTheHeaderFields`, `.RequestsWithoutTheirBodyDoNotBlockHealthChecks`,
  `.EscapedSlashDoesNotSeparateSegments`, `StatusTest.AnswersHealthChecksAtTheLimitOfOpenFiles`, and playground.test.js.

**An incomplete fix.** Of 300 simultaneous writes, 3 still got no answer. The 240 requests in progress left 16 connections, so a new one
closed another whose header had not arrived. Now 512 remain. Delaying the acceptance instead was rejected on paper, since a few hundred
idle connections a second would then block health checks. Test: `HttpServerTest.RequestsInProgressDoNotDisplaceABurstOfNewConnections`.
