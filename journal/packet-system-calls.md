# The kernel's cost for each datagram

## Problem

In `world` with 1,000 Opus players on 4 mixers, the kernel took 450 us for each player-second: 79% in `sendmmsg` and 14% in `recvmmsg`.
Of `sendmmsg`, the receiver's stack on loopback was 35%, building the packet 20%, the route lookup 10% and the IP ID 3%.
Clock reads took under 5 us. All figures are measured on an 8-core AMD EPYC virtual machine of a shared host.

## Options

Microseconds for each datagram of 160 bytes over a veth pair, in batches of 16 to one destination. Medians of nine alternating rounds.

| Method | Sender alone | With the receiver's stack | Result |
|---|---|---|---|
| `sendmmsg` | 3.23 | 4.06 | The default |
| One call for each datagram | 3.57 | 4.42 | |
| A bound source address | 3.24 | 4.09 | No gain |
| `IP_PKTINFO`; a dual-stack socket | 3.34; 3.30 | 4.21; 4.19 | Kept where they are needed |
| The socket is in an epoll set | 3.38 | 4.19 | |
| No UDP checksum | 3.18 | 4.06 | No gain |
| Don't Fragment, which needs no IP ID | 3.08 | 3.97 | Rejected: a path with an MTU below 1,228 would lose large packets |
| A connected socket | 2.82 | 3.76 | Rejected: a socket for each client needs a call for each datagram |
| io_uring | 3.54 | 4.37 | Slower |
| GSO with 2, 4 and 16 segments | 1.67, 0.84, 0.23 | 2.68, 1.54, 0.67 | Kept between servers |
| AF_XDP in copy mode | 1.26 | 2.10 | Kept behind `xdp_interface` |

`recvmmsg` takes 0.53 us for each datagram, of which the timestamp is 0.08, and 0.52 for an empty read. `IP_PKTINFO` adds 0.04.
That leaves GRO little to gain, so it is not built. We had expected a few large items such as the route lookup, but no
socket option gains more than 13%. What pays is [fewer datagrams](forwarding-cost.md#datagrams-and-bytes), or bypassing the stack.

GSO is a separate call of the sink. A socket group on the same host steers a whole message by its first segment, which would
take the uplinks of several bots to one core.

## AF_XDP

A prototype sent all of the servers' datagrams into a veth pair, in a private network namespace whose link emulator was not bound to the
loopback interface. The other runs used `sendmmsg` on loopback. The workload is the one above, in three alternating runs:

| | `mixer_cores` | The mixers' kernel time, in us for each player-second |
|---|---|---|
| `sendmmsg` | 1.62, 1.45, 1.50 | 394, 333, 386 |
| AF_XDP | 1.35, 1.42, 1.38 | 243, 269, 286 |

With `sendmmsg`, the same players on 12 mixers take 618, 618 and 623 us, against a budget of 450.

The product's version adds a cache of the kernel's routes and the deadline check. It has carried a conversation between real processes
over veth, but its cost is not measured: the load test's routes are local, and it leaves those to the kernel.

In zero-copy mode a driver reads the ring at any time, so a frame could leave after its lease. In copy mode it is read only during a system call,
which the restartable sequence guards as it does `sendmmsg`. The descriptors of a cancelled call are made invalid, and the kernel skips them.

It is off by default, because it needs `CAP_NET_RAW` and bypasses the host's firewall.
