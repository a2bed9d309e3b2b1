# A new leader marked every live worker dead

## Symptoms

In a run of `bin/test-faults --isolated random`, the leader was paused for 3 s. Its successor logged "marking worker-N dead: its connection was lost"
for all four workers, none of which had a fault, and 17 requests failed with 58030. The checker allows errors during a fault, so it reported nothing.

## Cause

The successor had been cut off for 12 s, half a minute earlier. The workers had closed their connections to it, and their kernels had given those up before the partition ended.
The limit of 1 s on TCP's backoff probably hastens that. The workers then connected again, but `Transport` kept the old connection for sending, since the process was the same.
A follower sends nothing to workers. Its first replies as the leader met an RST.

## Options

| Option | Assessment |
|---|---|
| Ignore lost connections just after an election | A killed worker would be noticed seconds later, and other nodes would still lose their first message. |
| Replace the old connection | If both sides connect at once, the old one is alive, and the order of frames would break. |
| **Probe the old connection when its peer connects again** | A dead one closes at once, while the manager is still a follower. A live one costs a ping. |

Cutting off each follower for 12 s and pausing the leader 10 s later gave four false deaths and ten 58030 errors without the probe, and none with it, in one run each.
A first attempt with longer waits reproduced nothing, probably because TCP's keep-alive finds such a connection after 60 s. `TransportTest` fails without the probe.
