# MT4: the first close on 1,000 workers took five times as long as the second

- **Found by** the run of 0.6.0 on 1,000 workers.
- **Cause.** Above 512 workers no connection was opened in advance, so the close made the TLS handshakes, on JVMs whose warm-up had yielded to the load. The stalls then drew [false verdicts](MT3-verdicts-without-a-fault.md).
- **Fix.** [Connections in advance](../connections-in-advance.md), and [an earlier warm-up](../first-close-compilation.md).
- **Test.** It is a speed target, so [a benchmark](../first-close-at-full-size.md) shows it: 30.2 s before, and 7.7 and 7.9 s after.
- **Open.** A close directly after a load, and clusters above 1,024 workers.
