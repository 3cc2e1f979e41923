# Overload as a seeded test

## Problem

A collapse under overload could be seen only on real processes, in minutes, and differently each time.

## Model

Each front end has one core, on which the socket readers and the worker take turns. A message, a read and a write each cost a fixed time, and a
task's output leaves when its time has passed. Consensus costs nothing, as if it had other cores. *Saturation* is the rate at which reads and writes alone
would fill the four cores; messages make it unreachable. The load is 95% reads, open loop: half of saturation, three times, then half again.

The costs are far above the real ones (50 µs a message, 100 µs a read), so that a run has 165,000 operations and takes 5 s. The host's
time constants are not scaled, so a full frame is far slower here than in the product, and the figures do not predict the product's.

## What it found

With 100 hosts, no read was answered within 500 ms from the surge's first half second until 2.5 s after its end.

| Guess | Test | Result |
|---|---|---|
| The written key causes second rounds | Read another key | Second rounds fell to zero, and the collapse stayed |
| Callers never give up | Cancel after 2 s | No change |
| Retries | Count widened reads | 1.2 to 1.7 per read |

Under overload every relay is late. The host then sent all reads of the late frame again, with those that had arrived since, while the first relay still worked on
them. The retry budget counts frames and refills with time, so the retried *reads* grow with the number of hosts and the size of their frames.

Now the frame that replaces a late one holds one read. If the relay was the cause, that read returns at once and the rest follow one round trip later.
Otherwise the first frame's answer arrives, and little was added.

| Hosts; message and read cost | Before: on-time reads in the third second of the surge | After | After, fifth second | Before: 99% on time again | After |
|---|---|---|---|---|---|
| 100; 50 and 100 µs | 0 | 1,558 | 6,895 | not within 3 s | 1 s |
| 100; 20 and 35 µs | 0 | 978 | 13,696 | 2 s | 0.5 s |
| 16; 50 and 100 µs | 698 | 3,983 | 6,558 | 1.5 s | 0.5 s |

The surge lasted 3 s before and 5 s after. In the fifth second, reads and writes on time were 65 to 70% of saturation with the higher costs, and 56% and rising with the lower.

## Open when this was measured

- For the first 2 to 3 s of a surge few reads are on time. Refusals begin after four slow frames and 300 ms, and the backlog of that time is served oldest first.
- Writes were hardly refused, and reads mostly. The test's writes have no key check, by which the client keeps the mix.

`TestOverloadEndsWithSurge` bounds the messages in flight by the hosts' windows, and requires goodput after the onset and recovery within 1 s.
The mutant `no_window` fails it.
