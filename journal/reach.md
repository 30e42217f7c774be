# Reaching players without IPv4 or UDP

The options marked "not built" were rejected by reasoning, not by measurement.

## Several addresses

- Sending every address of every mixer to the client: not built. A directory has 800 bytes, which 19 sites already
  overflowed with one address each.
- Choosing by the packet's source: not built. The source of a tunnelled client is the gateway.
- Chosen: the Hello names its destination, and the mixer picks the matching address of each other mixer.

A member's digest stays that of format version 1 while it has no extra address, because stored deltas name it.

For replies from a wildcard socket, a table from client to local address would need a lookup for each packet, and
expiry. Instead the source address carries one byte, the number of the local address.

## TLS

- The client uses Mbed TLS, because games should not have to build OpenSSL. The server already has OpenSSL.
- The gateway gives each connection a UDP socket of its own. That costs a second descriptor and a loopback
  hop, but the mixer needs no change, and its path challenge moves a client between UDP and TLS.
- Windows cannot report a socket's unsent bytes, so the receiver drops late datagrams by a timestamp in each frame.
- The first certificate was a bare authority, whose key usage made OpenSSL refuse every TLS 1.2 handshake.
- We first took any arriving datagram as proof that UDP works. A firewall that blocks only outgoing packets then
  cost 3.9 s, because the mixer's keepalives kept arriving. Counting only echoes made it 0.4 s.

Measured in network namespaces without added delay, by `ReachTest`: after its mixer is paused, an IPv6-only
client hears nothing for about 0.2 s, and so does one without UDP. This kernel has no netem, so TLS under real loss is not measured.
