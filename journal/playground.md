# The playground's bridge

A browser cannot send UDP, and a second client in JavaScript would duplicate the protocol. So a local
process runs the C API for the page.

## Pacing

| Option | Consequence |
|---|---|
| The bridge pulls the mix on its own timer and streams it (not built) | Two clocks: the page needs drift compensation, and the bridge a bounded write queue |
| **Each microphone block is answered with as much of the mix** | The browser's audio clock is the library's device clock, whose drift the library already absorbs. No timer and no queue |

The cost is that each block passes through the page's main thread. The worklet's queue grows with each
underrun, and once a second drops the blocks that it did not need.

## Geography

The load test delays a bot's datagrams by driving `Client` directly. The C API owns its socket, and
learns mixer addresses from encrypted directories, so a relay cannot be put in its way without a test
hook in the library or a cluster that advertises the relay. Delaying only client links would also
mislead: with no delay between sites, Sydney would reach London in a few milliseconds. The city is
therefore the preferred site, and the page says that its delays are over loopback.

## One port

A second port for the WebSocket would have left `HttpServer` unchanged, but needs a wider content
security policy, and its own header limits and token check. `AddUpgradeRoute` reuses those instead.
