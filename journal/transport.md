# The transport

## Problem

A round moves 441 GB each way and must end within 1.3x the time of bare TLS sockets, including
checksums and folding. The first transport (aiohttp on aiofastnet, commit 97d0500) alone took 2.1x
the time of bare aiofastnet at 400 connections per process. A call to a saturated process took over
2 s, long enough to get a healthy worker evicted.

## Method

`benchmarks/transfer_floor.py local`, 400 sites, 4 server and 4 site processes sharing 8 vCPUs of
an AMD EPYC (family 26), 8-16 GB each way, all 1,600 connections active unless stated. Other work
kept the machine's load average between 12 and 86, so wall times are noisy and differences in CPU
below about 15% mean little. "CPU" is seconds per GB for both sides together, averaged over both
directions. Nothing here was measured on a real network interface or at full size.

## Result

Three alternating runs of 10 GB, taken before the receive buffer lock below was added:

| Stack | Wall, s | CPU | Slowest call, s |
|---|---|---|---|
| aiohttp on aiofastnet | 10.80, 11.08, 10.79 | 2.76, 2.62, 2.65 | 2.45, 2.15, 2.08 |
| Bare aiofastnet, the interpreter's OpenSSL 3.0 | 6.65, 4.94, 5.26 | 1.82, 1.57, 1.54 | 1.86, 1.76, 2.05 |
| **This transport** | 3.87, 4.34, 3.65 | 1.23, 1.27, 1.19 | 0.16, 0.22, 0.17 |
| Bare `TlsStream`, the bundled OpenSSL 4.1 | 3.67, 3.58, 3.77 | 1.05, 1.09, 1.12 | 1.23, 1.37, 1.51 |

The transport beats any bare socket that we found on the interpreter's OpenSSL, only because it
uses a faster library. So the floor benchmark includes that library too, and against it the
transport costs 6-17% more CPU. Blocking `ssl` sockets were no candidate: 13.6 s against aiofastnet's
9.8 s with few threads, and 45 s against 11 s with one thread per connection.

A new connection with its first call costs 5.3 ms and 186 KB for both ends, including loading the
credentials; aiohttp took 17.1 ms and 408 KB. A later call costs 0.47 ms against 0.49 ms.

## Each change

### The TLS library

The plan was an HTTP upgrade to a `BufferedProtocol` on aiofastnet. That was a wrong guess: its
best case is the bare aiofastnet row, and `perf` put 54% of that in libcrypto. OpenSSL 3.0 has no
VAES code and ran AES-GCM at 2.2 GB/s on the loaded machine. `cryptography`, already a dependency,
bundles OpenSSL 4.1. In memory, without sockets, in s/GB:

| | Encrypt | Decrypt |
|---|---|---|
| `ssl.SSLObject`, AES-256 | 0.62 | 0.66 |
| pyOpenSSL's public methods, AES-256 | 0.28 | 0.45 |
| Its bindings, called directly, AES-256 | 0.25 | 0.27 |
| The same with AES-128 | 0.24 | 0.26 |

The direct calls are private API. They are confined to `direct_session.py`. A pin on pyOpenSSL's major
version would also hold back `cryptography`, and with it OpenSSL's security fixes. So each process
runs one handshake and one payload through the direct calls, and uses the public methods if that
raises. A change that crashes the process instead would not be caught.
A record layer of our own on `AESGCM` was rejected unbuilt: we write no cryptography.
Asking users for a newer interpreter would leave the default slow.

aiohttp cannot run on that library, hence the small HTTP/1.1 layer: h11 parses heads, and bodies go
from the socket to their buffers. The wire format did not change, and there is one path for calls
and bulk transfers.

### Memory BIOs or a socket BIO

`alternatives/tls_bio_modes.py`, two noisy runs, write / read in s/GB:

| | First | Second |
|---|---|---|
| Socket BIO | 0.41 / 0.57 | 0.37 / 0.34 |
| Socket BIO with `TCP_CORK` | 0.32 / 0.27 | 0.38 / 0.43 |
| **Memory BIOs, 256 KiB per system call** | 0.26 / 0.20 | 0.36 / 0.22 |
| Memory BIOs, 64 KiB per system call | 0.28 / 0.28 | 0.47 / 0.22 |

The socket BIO is simpler but makes one or two system calls for each 16 KiB record. In the whole
transport, 128 KiB and 512 KiB per call were within noise of 256 KiB.

### Socket buffers

| Change | Gain by itself |
|---|---|
| `TCP_NOTSENT_LOWAT` of 128 KiB | Bare aiofastnet: 6.4-6.7 s to 4.3 s |
| Receive buffer grown at once to fit a frame | CPU 2.06 to 1.26-1.28. With the default 128 KiB, a frame took many wake-ups and went cold between them. |
| The same through `SO_RCVBUF` | CPU 1.25-1.29, but it is capped by `rmem_max` and ends autotuning on long links. Rejected. |
| A small `SO_RCVBUF` of 128 KiB, to keep data in cache | CPU 3.1: a wrong guess |
| Waking once per frame with `SO_RCVLOWAT` (`alternatives/transport_frame_wakeup.patch`) | CPU 2.06 to 1.46-1.55, and nothing on top of the grown buffer. Its real effect was that Linux grows the buffer to fit the mark, which is how the buffer is grown now. |
| Locking the receive buffer on links of at most 2 ms | No CPU gain. Queued bytes at one saturated server with 400 connections: 1,063-1,264 MB to 790-873 MB, and now bounded. |
| CUBIC instead of BBR; 64 KiB BIOs in aiofastnet | None |

### Turns

An event loop iteration that serves 400 ready connections takes hundreds of milliseconds, and a
call needs several. Sites' transfers now wait in a FIFO queue that releases four per iteration. The
bare `TlsStream` row above has no queue: the slowest call took 1.2-1.5 s against 0.2 s. Releasing 1
or 16 made no measurable difference in CPU. Transfers between nodes skip the queue, because a backup
on one connection would otherwise get 1/400 of a worker.

## Known costs

- A receiver that falls behind still holds about 2 MB of kernel memory per active connection. Only
  a limit on concurrent transfers reduces that: with one transfer for each pair of processes, all
  TCP memory was 23 MB.
- The bindings release the GIL for each record. A thread that runs pure Python without pause in the
  same process should slow transfers sharply; this was not measured.
