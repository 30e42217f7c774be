# The TLS gateway used a whole core while no descriptor was free

**Found by** a model-run tester, who saw it in the HTTP server and read the same in the gateway. The test below confirmed it.

**Cause.** After `EMFILE` the connection stays pending, so `epoll_wait` returned at once.

**Fix.** The listener leaves the epoll set for up to 100 ms.

**Test.** `TlsGatewayTest.WaitsWithoutSpinningWhileNoDescriptorIsFree`: 499 ms of CPU time in 500 ms before the fix.
