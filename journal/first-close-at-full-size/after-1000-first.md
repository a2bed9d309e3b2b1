# after-1000-first: 6000 queries in 7.9 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 2.87 | 5.34 | 6.94 | 1.14 | 4.44 | 0.26 / 1.89 | 0.39 / 2.91 | 0.06 / 0.43 | 0.03 / 0.96 | 0.02 / 0.47 |
| medium | 0 | 3.47 | 5.54 | 7.02 | 1.98 | 4.50 | 0.29 / 1.46 | 0.44 / 2.91 | 0.06 / 0.42 | 0.67 / 2.33 | 0.00 / 0.40 |
| wide | 0 | 4.03 | 5.84 | 6.81 | 2.32 | 5.08 | 0.41 / 1.54 | 0.70 / 2.94 | 0.08 / 0.46 | 0.79 / 2.41 | -0.01 / 0.39 |
| giant | 0 | 5.88 | 6.94 | 7.88 | 4.29 | 6.51 | 0.55 / 2.41 | 1.62 / 2.52 | 0.07 / 0.37 | 1.76 / 4.68 | -0.03 / 0.16 |
| all | 0 | 3.13 | 5.54 | 7.88 | 1.49 | 4.92 | 0.28 / 1.78 | 0.46 / 2.91 | 0.06 / 0.44 | 0.11 / 2.33 | 0.01 / 0.44 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 3.33 | 3.45 | 3.60 |
| hosts | 6.53 | 6.99 | 7.70 |
| workers | 6.22 | 7.02 | 7.85 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 6894 | 7794 |
| driver (s) | 1503 | 1519 |
| io (s) | 266 | 273 |
| jit (s) | 1275 | 1290 |
| gc (s) | 140 | 141 |
| other (s) | 164 | 184 |
| kernel (s) | 334 | 346 |
| host softirq (s) | 162 | 177 |
| host idle (s) | 2134 | 2886 |
| host iowait (s) | 1.12 | 1.31 |
| host steal (s) | 328 | 361 |
| tx (GB) | 35.1 | 35.7 |
| disk_read (GB) | 0.03 | 0.03 |
| disk_written (GB) | 0.10 | 0.14 |
| tx_packets | 6512711 | 6667766 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 97160 | 97446 |
| workers runnable (s) | 2684 | 2700 |
| workers link (s) | 107 | 107 |
| workers credit (s) | 10.3 | 11.1 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 3516 | 3793 |
| workers latch (s) | 0.00 | 0.02 |
| workers no_task (s) | 561 | 1146 |
| drivers runnable (s) | 13236 | 13254 |
| drivers link (s) | 453 | 453 |
| drivers credit (s) | 23.1 | 24.2 |
| drivers sleep (s) | 0.00 | 0.00 |
| drivers input (s) | 27248 | 27551 |
| drivers latch (s) | 0.28 | 0.30 |
| coordinators (s) | 120 | 122 |
| busiest coordinator (s) | 7.19 | 7.33 |
| managers (s) | 30.9 | 32.5 |
| busiest manager (s) | 7.12 | 7.47 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 204 | 1025 | 68.5 | 92.4 | 36.3 | 55.3 | 99.0 | 397 | 12 | 0 | 0 | 338 | 0 | 237 |
| 2 | 1854 | 591 | 65.2 | 88.0 | 26.9 | 53.7 | 80.2 | 312 | 6 | 0 | 0 | 663 | 0 | 3 |
| 3 | 1535 | 545 | 73.5 | 88.8 | 29.2 | 44.3 | 87.4 | 500 | 1 | 1 | 0 | 475 | 0 | 8 |
| 4 | 845 | 580 | 78.2 | 89.5 | 56.6 | 82.4 | 201 | 551 | 6 | 2 | 0 | 416 | 0 | 10 |
| 5 | 501 | 306 | 78.7 | 89.3 | 68.1 | 108 | 167 | 526 | 23 | 4 | 0 | 430 | 0 | 1 |
| 6 | 170 | 144 | 60.2 | 85.2 | 48.4 | 75.5 | 168 | 329 | 42 | 2 | 0 | 593 | 0 | 18 |
| 7 | 0 | 10 | 24.2 | 67.9 | 11.7 | 50.8 | 164 | 70 | 17 | 2 | 0 | 603 | 0 | 291 |
| 8 | 0 | 0 | 10.7 | 44.4 | 4.19 | 14.0 | 41.6 | 16 | 0 | 1 | 0 | 284 | 0 | 682 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 1.54 | 0.28 | 1.31 | 0.14 | 0.19 | 0.35 | 2.74 | 0.11 | 0.01 | 3.86 | 6.41 | 1.31 |
| worker-host55-4 | 2.87 | 0.32 | 2.23 | 0.22 | 0.27 | 0.46 | 5.79 | 0.00 | 0.00 | 0.62 | 6.19 | 54.1 |
| worker-host33-6 | 2.80 | 0.34 | 2.17 | 0.18 | 0.19 | 0.42 | 3.63 | 0.00 | 0.00 | 3.01 | 6.50 | 0.29 |
| worker-host90-3 | 2.76 | 0.46 | 2.06 | 0.17 | 0.16 | 0.40 | 4.49 | 0.00 | 0.06 | 2.64 | 6.10 | 1.44 |
| worker-host73-5 | 2.74 | 0.42 | 1.88 | 0.15 | 0.19 | 0.47 | 4.53 | 0.66 | 0.00 | 1.96 | 7.05 | 2.63 |
| worker-host139-4 | 2.69 | 0.31 | 1.85 | 0.15 | 0.14 | 0.49 | 3.96 | 0.01 | 0.00 | 2.03 | 6.01 | 0.33 |
| worker-host73-2 | 2.68 | 0.35 | 1.95 | 0.28 | 0.22 | 0.45 | 4.14 | 0.00 | 0.00 | 2.80 | 6.87 | 1.92 |
| worker-host60-5 | 1.86 | 0.34 | 2.62 | 0.04 | 0.38 | 0.60 | 4.94 | 0.04 | 0.00 | 0.78 | 5.94 | 268 |
| worker-host60-2 | 2.03 | 0.31 | 2.76 | 0.04 | 0.33 | 0.67 | 5.13 | 0.00 | 0.00 | 1.79 | 6.19 | 77.2 |
| worker-host65-0 | 2.59 | 0.33 | 2.39 | 0.22 | 0.31 | 0.69 | 5.21 | 0.00 | 0.00 | 1.91 | 6.07 | 71.7 |
| worker-host55-1 | 2.43 | 0.31 | 2.12 | 0.25 | 0.27 | 0.55 | 5.41 | 0.01 | 0.00 | 1.51 | 6.22 | 66.8 |
| worker-host59-6 | 2.03 | 0.26 | 1.84 | 0.20 | 0.25 | 0.40 | 3.76 | 0.01 | 0.00 | 2.47 | 6.13 | 42.9 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 58.3 | 4.64 | 290 | 296 | 792 | 6.60 |
| host81 | 60.1 | 0.62 | 400 | 362 | 908 | 6.62 |
| host52 | 61.0 | 0.93 | 386 | 306 | 918 | 6.22 |
| host122 | 59.1 | 1.43 | 382 | 243 | 930 | 6.22 |
| host90 | 60.1 | 1.58 | 375 | 329 | 880 | 6.19 |
| host56 | 65.4 | 0.77 | 333 | 594 | 919 | 6.96 |
| host92 | 55.6 | 24.7 | 290 | 507 | 9556 | 7.02 |
| host77 | 58.3 | 1.08 | 288 | 469 | 587 | 6.44 |
| host34 | 58.5 | 1.59 | 305 | 457 | 667 | 6.53 |
| host100 | 59.9 | 22.2 | 233 | 136 | 716 | 7.70 |
| host51 | 59.1 | 5.85 | 210 | 266 | 253 | 7.70 |
| host142 | 63.1 | 14.1 | 206 | 146 | 446 | 7.61 |
| host47 | 55.4 | 19.8 | 221 | 142 | 505 | 7.55 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 262 | 7.01 | 383 | 397 | 1.37 | 3.27 | 6.76 |
| underpriced_accounts | 24 | 126 | 5.13 | 419 | 1153 | 2.36 | 5.50 | 7.16 |
| depot_transfer_times | 24 | 113 | 7.80 | 400 | 426 | 1.80 | 3.43 | 7.45 |
| transit_statistics | 75 | 111 | 0.90 | 375 | 380 | 1.12 | 2.07 | 6.67 |
| missing_delivery_scans | 24 | 99.9 | 6.36 | 457 | 1250 | 2.85 | 4.77 | 7.88 |
| incident_search | 75 | 88.3 | 0.33 | 373 | 378 | 0.99 | 2.99 | 6.69 |
| currency_translation | 75 | 82.7 | 0.02 | 402 | 403 | 0.90 | 2.25 | 6.24 |
| top_consignees | 24 | 74.7 | 2.75 | 392 | 400 | 1.33 | 2.99 | 7.27 |
| unbilled_consignments | 75 | 69.4 | 0.17 | 371 | 371 | 0.73 | 2.27 | 6.48 |
| receivables_aging | 155 | 66.4 | 0.18 | 101 | 101 | 1.12 | 2.84 | 6.46 |
| haulier_accruals | 75 | 59.2 | 0.10 | 389 | 390 | 0.70 | 2.36 | 6.55 |
| trial_balance | 75 | 55.7 | 0.01 | 386 | 387 | 0.69 | 2.44 | 6.79 |
| audit_export | 24 | 54.9 | 1.59 | 412 | 412 | 1.49 | 2.92 | 7.32 |
| overhead_allocation | 75 | 46.6 | 0.66 | 381 | 390 | 0.79 | 3.09 | 6.81 |
| days_to_pay | 154 | 45.6 | 0.26 | 101 | 201 | 0.95 | 2.56 | 6.44 |
| unreferenced_receipts | 154 | 40.8 | 0.09 | 101 | 101 | 0.85 | 3.15 | 6.48 |
| billing_cube | 155 | 40.0 | 0.57 | 100 | 201 | 0.86 | 2.33 | 7.02 |
| inactive_accounts | 154 | 30.8 | 0.28 | 101 | 301 | 0.68 | 3.00 | 6.44 |
| revenue_concentration | 154 | 22.5 | 0.44 | 101 | 104 | 0.69 | 2.65 | 6.87 |
| billing_variance | 154 | 21.8 | 0.06 | 100 | 201 | 0.48 | 2.87 | 6.73 |
| latest_scans | 350 | 19.2 | 0.01 | 46.1 | 47.1 | 0.24 | 2.19 | 6.23 |
| disputed_charges | 350 | 15.4 | 0.01 | 42.8 | 43.8 | 0.24 | 1.69 | 6.44 |
| contract_haulage_cost | 350 | 14.2 | 0.03 | 22.6 | 23.6 | 0.16 | 1.78 | 6.92 |
| ledger_movements | 350 | 10.6 | 0.01 | 27.6 | 28.4 | 0.15 | 1.67 | 6.44 |
| contract_service_totals | 350 | 9.77 | 0.08 | 11.5 | 11.9 | 0.10 | 0.97 | 6.87 |
| contract_revenue | 350 | 9.02 | 0.00 | 14.2 | 14.7 | 0.11 | 1.46 | 6.94 |
| consignment_search | 350 | 7.42 | 0.04 | 14.2 | 14.7 | 0.14 | 2.17 | 6.28 |
| vehicle_idle_times | 350 | 5.23 | 0.13 | 16.4 | 16.7 | 0.12 | 1.00 | 6.81 |
| account_statement | 350 | 5.10 | 0.18 | 3.02 | 3.32 | 0.12 | 1.75 | 6.44 |
| credit_utilization | 350 | 4.68 | 0.02 | 8.61 | 11.2 | 0.16 | 2.50 | 6.21 |
| claim_statistics | 350 | 3.06 | 0.29 | 4.44 | 5.00 | 0.13 | 0.71 | 6.92 |
| open_items | 350 | 2.12 | 0.00 | 2.67 | 2.93 | 0.07 | 1.16 | 6.62 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 373 | 2.61 | 0.02 | 0.92 | 10.1 | 9.62 | 93.4 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 371 | 1.41 | 0.01 | 0.86 | 10.9 | 0.10 | 12.0 | 0.00 |
| incident_search | 0 of 3 | 73 | 369 | 1.11 | 0.01 | 0.72 | 15.3 | 0.57 | 4.33 | 0.00 |
| currency_translation | 0 of 2 | 75 | 402 | 1.10 | 0.01 | 0.80 | 16.9 | 0.01 | 0.25 | 0.00 |
| depot_transfer_times | 0 of 4 | 24 | 384 | 1.86 | 0.02 | 1.23 | 20.7 | 16.5 | 309 | 0.00 |
| network_activity | 1 of 3 | 75 | 23.0 | 0.88 | 0.05 | 1.30 | 0.00 | 0.00 | 0.01 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 27.8 | 2.66 | 0.15 | 1.86 | 0.00 | 1.58 | 15.8 | 0.00 |
| receivables_aging | 0 of 2 | 155 | 100 | 0.42 | 0.01 | 1.05 | 3.40 | 0.14 | 1.14 | 0.00 |
| unbilled_consignments | 0 of 2 | 72 | 371 | 0.89 | 0.01 | 0.51 | 24.9 | 0.13 | 2.23 | 0.00 |
| haulier_accruals | 0 of 2 | 75 | 389 | 0.78 | 0.01 | 0.56 | 9.75 | 0.08 | 1.29 | 0.00 |
| audit_export | 0 of 2 | 24 | 411 | 2.12 | 0.02 | 0.75 | 13.6 | 0.99 | 61.7 | 0.00 |
| top_consignees | 0 of 3 | 23 | 371 | 1.92 | 0.02 | 0.91 | 11.0 | 8.11 | 110 | 0.00 |
| trial_balance | 0 of 2 | 75 | 386 | 0.74 | 0.01 | 0.56 | 7.60 | 0.00 | 0.10 | 0.00 |
| unreferenced_receipts | 0 of 2 | 152 | 100 | 0.26 | 0.01 | 0.78 | 1.33 | 0.04 | 0.59 | 0.00 |
| days_to_pay | 1 of 3 | 154 | 100 | 0.23 | 0.01 | 0.62 | 3.18 | 0.04 | 0.76 | 0.00 |
| underpriced_accounts | 4 of 12 | 15 | 372 | 1.92 | 0.01 | 1.96 | 21.1 | 8.62 | 74.9 | 0.00 |
| billing_cube | 1 of 3 | 155 | 100 | 0.18 | 0.00 | 0.63 | 1.23 | 0.00 | 0.05 | 0.00 |
| top_consignees | 1 of 3 | 23 | 11.7 | 1.13 | 0.13 | 1.38 | 0.00 | 0.00 | 0.12 | 0.00 |
| overhead_allocation | 1 of 4 | 60 | 332 | 0.39 | 0.00 | 0.29 | 7.10 | 1.17 | 6.80 | 0.00 |
| underpriced_accounts | 5 of 12 | 15 | 372 | 1.09 | 0.01 | 0.53 | 10.9 | 8.22 | 99.7 | 0.00 |
| revenue_concentration | 0 of 5 | 154 | 100 | 0.12 | 0.00 | 0.46 | 2.58 | 0.08 | 1.37 | 0.00 |
| underpriced_accounts | 1 of 9 | 8 | 368 | 1.90 | 0.01 | 0.96 | 24.0 | 12.1 | 105 | 0.00 |
| underpriced_accounts | 6 of 12 | 15 | 14.0 | 1.28 | 0.12 | 2.24 | 0.00 | 0.00 | 0.00 | 0.00 |
| missing_delivery_scans | 3 of 8 | 11 | 372 | 1.43 | 0.01 | 2.09 | 11.3 | 3.25 | 56.5 | 0.00 |
| latest_scans | 0 of 2 | 350 | 46.1 | 0.05 | 0.00 | 0.13 | 0.47 | 0.00 | 0.02 | 0.00 |
| underpriced_accounts | 2 of 9 | 8 | 367 | 1.36 | 0.01 | 0.96 | 12.0 | 10.4 | 129 | 0.00 |
| disputed_charges | 0 of 2 | 350 | 42.8 | 0.04 | 0.00 | 0.12 | 0.41 | 0.00 | 0.02 | 0.00 |
| contract_haulage_cost | 0 of 2 | 350 | 22.6 | 0.04 | 0.00 | 0.08 | 0.11 | 0.00 | 0.08 | 0.00 |
| underpriced_accounts | 3 of 9 | 8 | 14.0 | 1.69 | 0.15 | 1.68 | 0.00 | 0.00 | 0.00 | 0.00 |
| billing_cube | 0 of 3 | 155 | 100 | 0.07 | 0.00 | 0.36 | 0.32 | 0.32 | 3.60 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| missing_delivery_scans | team_02 | 1 | 7.32 | 0.07 | 0.00 | 0.02 | 0.50 | -0.03 |
| depot_transfer_times | team_02 | 1 | 6.97 | 0.05 | 0.00 | 0.03 | 0.41 | -0.01 |
| audit_export | team_02 | 1 | 0.75 | 1.12 | 2.40 | 0.08 | 2.84 | 0.13 |
| missing_delivery_scans | team_02 | 1 | 1.48 | 0.61 | 2.45 | 0.05 | 2.81 | -0.09 |
| audit_export | team_02 | 1 | 2.54 | 0.21 | 2.15 | 0.16 | 2.24 | 0.00 |
| top_consignees | team_05 | 1 | 6.94 | 0.12 | 0.00 | 0.02 | 0.28 | -0.09 |
| missing_delivery_scans | team_02 | 1 | 3.80 | 0.16 | 1.33 | 0.02 | 1.89 | -0.01 |
| underpriced_accounts | team_02 | 1 | 4.65 | 0.38 | 0.50 | 0.07 | 1.54 | 0.02 |
| depot_transfer_times | team_02 | 1 | 1.49 | 0.52 | 2.46 | 0.21 | 2.41 | -0.04 |
| underpriced_accounts | team_02 | 1 | 4.70 | 0.44 | 0.54 | 0.23 | 1.19 | -0.06 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 2327421 |
| Probe | 638880 |
| QueryReport | 458845 |
| DiskReport | 38734 |
| Heartbeat | 38039 |
| SpeedReport | 21665 |
| HealthReport | 3017 |
| StreamCredit | 1624 |
| KeepAlive | 618 |
| Finished | 85 |

## Other log events

| message | count |
|---|---|
| The warm-up finished after N ms  | 22 |
| avoiding worker-hostN-N: it is slow, because its host loses packets  | 8 |
| The longest recent step held the lock for N ms, including garbage collection  | 3 |
| worker-hostN-N is no longer slow  | 1 |
