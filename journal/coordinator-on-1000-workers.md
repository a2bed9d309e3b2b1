# Cut a coordinator's work for each worker of a query

## Problem and evidence

In a warm close on 1,000 workers, the median query spent 0.29 s on planning, start messages and its result, against 0.05 s on 400. The 24 coordinators' hosts, of two cores each, were 75 to 95% busy or stolen.
In each second, a host spent about 0.7 s in the coordinator and as much on its 7,500 sent packets and their replies.

## Method

A real coordinator on two cores and a real manager ran with TLS against 1,000 stub workers in one JVM. The stubs reported the row counts and statistics of scale 4, and answered each start message after 10 to 400 ms with an empty result, so no answer
was checked here. 500 clients sent 1,500 queries of the close, with 95,000 start messages. Each variant got a new coordinator three times, alternately. Cells are its CPU seconds, with compilers and the clients' logins.

## Options

| Variant | First close | Second close |
|---|---|---|
| Before | 26.0, 20.0, 23.1 | 15.0, 12.7, 12.9 |
| **A grant checks a replicated table's replicas once.** It had listed all 1,000 for each task, which was 14% of the profile. | 21.9, 20.0, 20.4 | 11.1, 13.3, 11.1 |
| **Also, a plan reads each worker's delay once, and takes the median of 64 to 127 workers** | 19.6, 20.0, 19.7 | 11.1, 10.9, 11.6 |

The relay of tiny exchanges saves only connections, so it no longer applies where [all are open](connections-in-advance.md). That was measured with 96 real workers in one JVM, 600 queries and checked answers, in each new coordinator's third close:

| Tiny exchanges | Coordinator's packets with workers | Its CPU seconds |
|---|---|---|
| Relayed | 19,482, 19,867, 19,650 | 5.4, 5.8, 4.6 |
| **Direct** | 16,297, 16,547, 15,626 | 4.9, 5.3, 4.3 |

The profile is now flat: planning and its reviews 18%, start messages 12%, and socket I/O with reports 27%.

## On 1,000 workers

In one run with other changes too, the coordinators used 83 CPU seconds in a warm close instead of 106. **Their hosts are still saturated**: in the two busiest seconds, the coordinator had 45% of the two cores, the tunnels and the kernel about 30%, and the hypervisor 19%.
The median query still spends 0.36 s outside admission and its run. Each of 500,000 start messages and reports is a packet with its own acknowledgement, so what is left is more cores for coordinators, or fewer workers for each query.
