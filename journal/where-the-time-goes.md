# Where the time goes in the full close on 400 workers

## Question

One machine shows neither a real network nor the skew of 400 shards. Does scheduling by work, with the send window, shorten the
close on 400 one-core workers against 0.5.0? How far is it from the limit of those machines, and do they compute, send or wait?
