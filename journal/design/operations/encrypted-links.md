# Encrypted links, and secrets that change

2027-01-10

## The problem

A capture of the loopback showed every key and value, and whoever could alter a connection after its handshake could write to the pool. A leaked secret took a new cluster, and every bidder could run `accept-loss`.
A memory server has one core, which is the store's limit, so each byte that it encrypts costs rate.

## The records

| Option | For | Against |
|---|---|---|
| TLS records, through rustls's buffers | The usual way | Records of 16 KiB, each with an allocation and copies. [Measured earlier](../lookups/transport.md#where-encryption-goes) at 0.14 ns a byte to seal and 0.17 to open, on a Xeon. |
| Keys from the exporter, and the AEAD called directly | No copy at all | The nonces, the limit of a key and its update would be ours to get right. Not built. |
| TLS in the kernel | No change to the buffers | It needs a module, and rustls gives no exporter value on that path. Not built. |
| **rustls's interface for QUIC** | It does the nonces, the limits and the key updates, and works in place on records of up to 64 KiB. | The stream is not TLS on the wire, so packet tools do not decode it. |

A frame is decrypted where it was read, and moved only if it spans records. A send is copied once, into a buffer that the thread keeps warm.

In a profile of a memory server on a Xeon with AVX-512, at 0.6 of its share of the target, encrypting took 8.0% of its time, decrypting 3.3%, the calls around them about 1.3%, and that copy about 2%.
**Encrypting replies in place gained nothing that could be measured.** It needs a vectored send (commit `a0b43ebd`). Offered its whole share, a server on an EPYC served 0.85 to 0.98 of it with the copy, and 0.89 to 1.00 without, with medians of 0.96 and 0.945 in six trials each.

`hmac` and `sha2` went, so aws-lc does all cryptography. The acceptor's key is a raw Ed25519 key, which needs no crate for certificates. The exchange is X25519 alone, since coordinators dial the pool about 100 times a second each, and the leader up to 200 more.

## The handshake

The acceptor speaks first, as memory servers of 0.5.0 do, and its hello says whether the link is encrypted. The dialer then sends the proof that it always did, and only after that does the acceptor do any work for TLS. The price is that an observer can still test guesses at the secret.

It takes four round trips, where it took three. With the acceptor as the TLS client it would take three. But the acceptor would then prove itself first, to any stranger, and a late handshake could carry verbs. The limit on a dial between coordinators grew by a quarter, so the longest round trip between them is what it was.

What holds against someone on the path who has no secret:

- All proofs cover both hellos. A hello that is changed from "encrypted" to "plain" gives no link at either end.
- Only a memory server may be plain. A dial that is led to a plain server in place of another process is refused by its role or incarnation, before any key is sent.
- A plain link can be taken over after its handshake. That gives all of that server's region, including the words that coordinators keep there, and nothing of the other links.

## Storms

| Option | Verdict |
|---|---|
| Serve every handshake that is ready, as before | With TLS, the connected clients lose a quarter of their frames. |
| A thread for handshakes, as the Redis port has | Not built. A memory server has one core, so the scheduler would decide the delay, in slices of milliseconds. |
| **After each turn, one step, or a quarter of the turn's time** | Chosen. An idle process spends all its time on handshakes. |

26 clients sent half of a server's share, while 64 threads that had the secret connected and left as fast as they could (`load storm 26:600:0.5`, on an EPYC, three runs each).

| | Served, of 0.50 | p50, ms | p99, ms |
|---|---|---|---|
| No storm | 0.50, 0.50, 0.50 | 0.20, 0.22, 0.28 | 1.8, 1.7, 1.4 |
| A storm, not paced | 0.39, 0.37, 0.38 | 3.6, 3.8, 3.6 | 9.4, 10.4, 9.9 |
| A storm, paced | 0.50, 0.50, 0.50 | 0.71, 1.00, 0.84 | 2.0, 4.3, 2.2 |

So such a storm still adds half a millisecond. This server had no idle time left even without it. The time for handshakes is left out of the load that a process shows, or a storm would lengthen every node's period.
A node paces only inbound handshakes, because its own lookups wait for its dials. With about 16,000 strangers a second at the port of a node, a memory server or a coordinator, nothing failed and nobody was evicted. That host was too crowded to time it.

40 nodes were started at once against 190 memory servers, all on 12 crowded cores. The cluster was healthy after 1.4 to 2.2 s in five runs with a secret, and after 1.1 to 1.8 s in three without. No dial failed.
In an earlier build, two of five runs with a secret and one of three without took 30 s or more, and the leader's probes were late. I first blamed the handshakes. That build's leader also spent its ticks on packing tables and did not yield, and the host was busier. I did not tell those two apart.

## What it costs

In a profile on a Xeon, encryption took a seventh of a busy memory server's time. [The release's figures](../../measurements/figures-0.6.0.md#short-runs) came later.
These are three runs of 5 s each, in a plain build of `a0b43ebd`, with 6M keys, or 4M for the slice, which has 26 bidders here. They ran on an EPYC without AVX-512, where the cipher has no vector code. No run had a wrong answer.

| Set-up | Links to the pool | p50 | p99 | p99 of updates | Cores of the memory servers |
|---|---|---|---|---|---|
| Full shape, 5M | Plain | 3.63, 3.73, 3.46 | 7.94, 9.98, 7.68 | 31.1, 33.5, 30.7 | 4.83, 4.90, 4.82 |
| | Encrypted | 6.14, 5.12, 4.99 | 14.3, 12.1, 12.0 | 46.3, 40.7, 40.4 | 5.05, 5.17, 5.21 |
| Quarter scale, 5M | Plain | 1.16, 1.00, 1.10 | 1.91, 1.70, 1.76 | 8.77, 8.06, 8.45 | 2.45, 2.33, 2.47 |
| | Encrypted | 4.19, 2.11, 1.66 | 69.1, 28.0, 52.0 | 110, 50.7, 87.0 | 2.89, 2.76, 2.69 |
| Pool slice, 4.17M | Plain | 2.04, 1.94, 1.96 | 3.66, 3.55, 3.62 | 12.1, 12.2, 12.3 | 1.86, 1.83, 1.86 |
| | Encrypted | 11.1, 8.19, 9.02 | 67.1, 111, 47.9 | 126, 219, 94.7 | 1.95, 1.95, 1.93 |

The encrypted runs had `bench --secret`. The slice's plain runs had `--secret --plain-pool-links`, and the other plain ones no secret.

Links without a secret are as fast as they were: offered its share, a server took 21.7 to 23.0 µs a frame, against 22.1 to 23.3 before.

| Run | Frames to the pool for each lookup, plain | Encrypted | Cores of the coordinators, plain | Encrypted |
|---|---|---|---|---|
| Pool slice, 4.17M | 0.017 to 0.018 | 0.008 to 0.009 | 0.62, with a secret | 0.67 to 0.76 |
| Full shape, 5M | 0.045 to 0.048 | 0.028 to 0.034 | 0.81 to 0.89 | 0.93 to 0.98 |
| Quarter scale, 5M | 0.018 to 0.020 | 0.010 to 0.014 | 0.36 to 0.42 | 0.45 to 0.49 |

I had guessed that a seventh more work would show as a little more latency. But the servers were already at 80 to 93% in these runs. The nodes answer a higher load with longer periods, and then the servers are full, so the p99 of two of the three set-ups rose more than tenfold.
The highest rate that passes with encryption was not searched for.

**What stands in the way is the cipher.** That EPYC has VAES and no AVX-512, and aws-lc 0.48 has vector code only for AVX-512, so it runs the older AES-NI code there.

## Other providers

`trial/ciphers` in commit aa3173ff seals one record in place. These are nanoseconds at the best of nine tries, on that kind of EPYC and on a crowded Xeon with AVX-512.

| | EPYC: 64 bytes | 2,000 | 8,000 | 32,000 | Xeon: 64 | 2,000 | 8,000 | 32,000 |
|---|---|---|---|---|---|---|---|---|
| **aws-lc, AES-128-GCM** | 215 | 1,098 | 3,875 | 14,930 | 100 | 235 | 633 | 3,527 |
| ring 0.17.14 | 100 | 519 | 1,784 | 6,921 | 87 | 291 | 899 | 3,386 |
| graviola 0.4.6 | 165 | 927 | 3,270 | 12,713 | 118 | 373 | 782 | 2,723 |
| aws-lc, ChaCha20-Poly1305 | 240 | 1,562 | 5,633 | 21,949 | 233 | 1,248 | 4,361 | 16,959 |
| A copy | 9 | 33 | 183 | 822 | 16 | 16 | 57 | 819 |

A record's fixed cost is that of 400 to 1,000 bytes, and a busy server's replies have over 10,000. So larger records have nothing to give, and neither has the other cipher. The copy is a twentieth of the cipher's cost on the EPYC, where the cost matters most.

The same commit has ring on the links behind a switch. These are runs of 1 s in the pool slice on that EPYC, from a host that withheld much time. Times are in ms, and a dash stands for a pair of runs that completed under 99%.

| Links to the pool | 3M: p50 | p99 | 4.17M: lookups completed, M a second | p99 |
|---|---|---|---|---|
| Plain | 1.6, 2.0 | 2.5, 3.1 | All | 4.4, 3.7 |
| aws-lc | 2.4, 6.6, - | 4.3, 35, - | 4.2, 4.0, 3.7, 3.9 | - |
| ring | 3.1, 3.2, 2.3, 2.8 | 7.2, 8.5, 3.3, 8.3 | Over 99% | 24, 170, 28, 12.5 |

**ring halves the cipher's cost on processors that have VAES and no AVX-512, and we still kept aws-lc.**

- It gains nothing on the Xeon, and a full server still misses the latency limits with it.
- As the one crate, it would take from the Redis port what 0.5.0 has: certificates with P-521 or with RSA keys of over 4,096 bits, and the post-quantum key exchange. An upgrade would then stop a port that works today.
- Cargo joins features. With both providers switched on, rustls has no default, and `ClientConfig::builder()` panics in a bidder that uses rustls with its default features. That also holds if only the links use ring.

**So what limits encryption is aws-lc's AES-GCM without AVX-512,** at 0.47 ns a byte against 0.11 with it. Memory servers should have AVX-512 until aws-lc has vector code for AVX2, which would need no change here.

## Changing the secret

| Option | Verdict |
|---|---|
| Leave open links alone | Whoever had the leaked secret stays in. |
| Close each link whose secret has gone | Every link of the cluster closes within moments. Kept for plain links, which cannot carry a proof safely. The longest request took 83 and 113 ms in two runs of the scenario with those, and 51 and 36 ms with encrypted ones. |
| **Prove every secret again inside the link** | Chosen. By the time that the old one goes, each end has proofs of the new one, so nothing is sent or closed. It costs an atomic load for each frame. |

The acceptor answers with the secret that the dialer used, and not with its own first. Otherwise a caller that has only the second line would refuse the answer.

A file with several lines was one secret to 0.5.0, and `openssl rand -base64 64` makes such a file. Reading its first line would have locked an upgraded cluster out of its own pool.
So the whole file is a secret too, and a dialer that a plain server refuses tries its next secret there.

To `load` and the other commands, SIGHUP means that the terminal has closed. They read their file five times a second instead.

systemd's `LoadCredential` copies a file only at the start, so the units now copy it themselves, at a reload too. All but the coordinator's were checked with `systemd-analyze verify`, and none on a booted host.

## The admin secret

Roles in a hello are self-declared, so each question carries a proof of the admin secret, bound to its link. Requests are listed as harmless one by one, so a new kind is guarded until someone decides otherwise.
Coordinators without an admin secret go on taking the cluster's. Requiring one would have stopped `accept-loss` in every upgraded cluster, at the moment when it is needed.

## Name servers

Dials already looked names up on threads of their own. But a node that started asked for each coordinator's name in turn, up to three times, and waited for each. It now asks for all at once and waits a second.
