# Operating a cluster

Measurements are from two pinned cores of an AMD EPYC virtual machine whose other cores were busy.

## TLS on the HTTP ports

The admin token can ban players and replace the map, and it crossed the network in clear.

| Option | Why not |
|---|---|
| A warning in the guide | The first version. The default stayed unsafe |
| Bind to loopback, and tunnel | The game's backend and Prometheus would need a tunnel to each of 125 processes |
| TLS everywhere | The local dashboard would open with a certificate warning |
| A `tls` setting | A client with the wrong value sends the token before it learns of the mistake |
| **TLS unless the address is 127.0.0.1** | Chosen. Server and client apply the same rule, and tests use 127.0.0.2 |

The certificate shares etcd's authority, which accepts any client certificate that it issued. It
therefore has only the `serverAuth` usage; otherwise every mixer host could write to etcd.

A new host needs a new certificate, so the runbook's manual edits became `cluster add-mixer`. Those
edits had also left `cluster status` and the bootstrap addresses without the new mixer.

## The package under systemd

Four QEMU guests with a minimal Debian 12 followed the deployment guide and the runbook: install,
reinstall, a rolling restart, a key rotation, adding and removing a site, SIGKILL of one host's units,
a power loss of all guests with one disk replaced, and removal. A ban survived all of it. The guests
were emulated in software, so the run says nothing about delay.

A Debian 12 root from `debootstrap`, with only `make` added, passed `make demo`. After `make
test-packages` it passed the process tests, with Debian's Node.js 18.

Preparing the guests found three faults: removing the package left its servers running, `scp -r` nested the
directory when it was repeated, and `hosts/` kept the keys from before a rotation.

## Small and large inputs

| Operation | Before | After |
|---|---|---|
| Bans through the CLI | 30 a second, in a shell loop | 665-670 a second, for 10,000 IDs in one command |
| Bans through HTTP, 32 at once | 670 a second | Unchanged |
| A body of 32 MB, to the leader | 0.32-0.34 s | 0.07-0.11 s |
| An invalid backup of 32 MB, to a follower | 4.1-4.3 s | 0.10-0.13 s |

The first guess for the 4 s was Beast, which reads 512 bytes at a time into an empty buffer. That was
only the third row. The rest was the paced server link to the leader, within a fixed timeout of 5 s,
and it failed a test on a busy host. A follower now validates a request before it forwards it, and the
timeouts grow with the size.

A CLI call takes 23 ms before `main` does anything, mostly to load shared libraries, against 0.05 ms
for a token from the C API. That stays: a backend links the library.

## The demo on two cores

| Setting | CPU time of a 43 s run | Feasible pairs over 150 ms |
|---|---|---|
| 50 players, five control sites (6 runs) | 68-76 s | 9-63% |
| The same, with etcd at nice 10 (2 runs) | 68-74 s | 22-34% |
| The same, with `GOMAXPROCS=1` (1 run) | 74 s | 37% |
| **30 players, three control sites** (2 runs) | 55-57 s | 13-14% |
| The same on a later commit and a less busy host (4 runs) | 43-47 s | 2.9-8.7% |

None of these runs had a violation, but an earlier one of the first setting had 13 omissions. There,
etcd took 22% of the two cores and the mixers 35%, and 9% were idle. The simulator gives 2.9% for
the chosen setting.

## The time of `make test`

On 32 cores with a partly warm compiler cache: linters 120 s, the three builds 156 s, unit tests 28 s,
thread tests 38 s, and process tests 378 s. The last mostly wait in real time and ran one at a time.
They now reserve four cores each, so a small machine still runs them alone.

On two cores, the process tests take 451 s. Two sanitizer tests did not fit:

| Test | Cause | Change |
|---|---|---|
| `ThreadedMixerTest` failed: its mixer refused joins for load | 24 instrumented `talk` processes took 88% of both cores | The 18 listeners run in the test's process and pull no samples. It passes in 66-89 s |
| The single-stepping `PauseTest` took 350 s | It stepped through AddressSanitizer's `_exit`, in quadratic time | The child exits by a raw system call: 3 s |

## An hour of churn

    localemix-loadtest --players 500 --codec opus --seconds 3600 --seed 41 \
        --sites Frankfurt,Washington,Tokyo --mixers-per-site 1 --threads-per-mixer 2 --latency MATRIX

At commit cc2b600, on four cores, the run had no violation. 2% of the players are replaced each minute.

| Resident MiB at minute | 1 | 10 | 30 | 60 |
|---|---|---|---|---|
| The three mixers | 48.1, 45.7, 41.3 | 53.8, 52.2, 46.2 | 54.6, 52.9, 46.3 | 55.0, 53.1, 46.7 |
| The largest controller | 19.6 | 20.0 | 20.3 | 20.5 |

## A rolling restart under load

    printf 'time_ms,action,target,value\n3000,rotate-keys,all,20000\n5000,rolling-restart,all,12000\n' > faults.csv
    localemix-loadtest --players 500 --codec opus --seconds 255 --faults faults.csv --seed 61 --latency MATRIX \
        --sites Frankfurt,Washington,Tokyo,Sydney,Dallas --mixers-per-site 2 --threads-per-mixer 1

At commit b2fc79c, on eight cores, seeds 61 to 63 had no violation and no failover. The p99 of the handover gap
was 20, 0 and 0 ms, over about 2,000 handovers each.
