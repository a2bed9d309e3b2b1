# Replace certificates without a restart

## Problem and evidence

The client ports could present only the cluster's own certificate, which lasted ten years, so Apple's clients refused it. Replacing the nodes' keys needed a restart of all
nodes at once. The unit and the image passed a data directory that silently overrode the configured one.

## Options

The losing options were not built.

| Question | Option | Verdict |
| --- | --- | --- |
| Rotation | Several authorities in `ca.crt`, read at the start | Three rolling restarts of every node. |
| | The same, and a context that follows its files | Chosen. The client ports needed that anyway. |
| What is replaced | Only the key manager inside one context | A resumed session would outlive the old certificate. |
| | The whole context | Chosen. Its callers did not change. |
| Apple's limit of 825 days | A shorter certificate for the nodes | A cluster would stop after 27 months unless someone rotates. |
| | A second certificate for the client ports, and the nodes' after its expiry | Chosen. No client that worked before stops working. |
| PEM keys | The JDK | It reads only PKCS #8, and its PEM decoder is a preview. `openssl ecparam -genkey` and older tools write other formats. |
| | Bouncy Castle's parser | Chosen, for coordinators only. Its provider is not installed. |

A reload checks that the key belongs to the certificate, and that `ca.crt` has the authority of `node.p12`, because two files are never replaced at one instant.

## The unit

`systemd-analyze security --offline=true` rates the unit's exposure at 1.7, and at 8.5 before. A small local cluster that started, loaded a table, queried it and stopped
made 91 kinds of system call under `strace`, all of which `@system-service` allows.

## Not verified

No Apple client was available. The unit was not started, because the build machines do not run systemd. The switch to the nodes' certificate after 824 days has no test.
