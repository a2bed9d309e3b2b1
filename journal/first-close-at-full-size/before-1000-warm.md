# before-1000-warm: 6000 queries in 6.9 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 2.83 | 5.28 | 6.42 | 1.12 | 4.30 | 0.19 / 0.95 | 0.48 / 3.35 | 0.05 / 0.48 | 0.03 / 1.02 | 0.04 / 0.61 |
| medium | 0 | 3.56 | 5.65 | 6.42 | 1.89 | 4.57 | 0.20 / 1.01 | 0.57 / 3.37 | 0.06 / 0.43 | 0.54 / 2.39 | 0.02 / 0.50 |
| wide | 0 | 3.68 | 5.65 | 6.52 | 2.12 | 4.86 | 0.21 / 0.81 | 0.57 / 3.36 | 0.10 / 0.64 | 0.70 / 2.79 | 0.02 / 0.53 |
| giant | 0 | 5.40 | 6.25 | 6.86 | 3.92 | 5.28 | 0.22 / 0.87 | 1.22 / 3.15 | 0.09 / 0.41 | 1.38 / 4.25 | 0.01 / 0.50 |
| all | 0 | 3.15 | 5.43 | 6.86 | 1.39 | 4.76 | 0.20 / 0.95 | 0.52 / 3.35 | 0.06 / 0.49 | 0.08 / 2.41 | 0.03 / 0.57 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 3.22 | 3.35 | 3.67 |
| hosts | 6.09 | 6.19 | 6.78 |
| workers | 6.03 | 6.25 | 6.84 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 6199 | 6884 |
| driver (s) | 1607 | 1630 |
| io (s) | 308 | 315 |
| jit (s) | 766 | 776 |
| gc (s) | 51.6 | 52.1 |
| other (s) | 180 | 192 |
| kernel (s) | 331 | 340 |
| host softirq (s) | 184 | 195 |
| host idle (s) | 1794 | 2348 |
| host iowait (s) | 1.08 | 1.24 |
| host steal (s) | 368 | 391 |
| tx (GB) | 46.0 | 46.7 |
| disk_read (GB) | 0.00 | 0.00 |
| disk_written (GB) | 0.35 | 0.36 |
| tx_packets | 7158228 | 7331700 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 36691 | 37335 |
| workers runnable (s) | 3206 | 3228 |
| workers link (s) | 6.54 | 6.56 |
| workers credit (s) | 81.8 | 88.2 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 2756 | 2939 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 144 | 602 |
| drivers runnable (s) | 18244 | 18273 |
| drivers link (s) | 87.1 | 87.2 |
| drivers credit (s) | 198 | 204 |
| drivers sleep (s) | 0.00 | 0.00 |
| drivers input (s) | 61793 | 62119 |
| drivers latch (s) | 1.54 | 1.56 |
| coordinators (s) | 105 | 106 |
| busiest coordinator (s) | 5.50 | 5.76 |
| managers (s) | 18.1 | 19.0 |
| busiest manager (s) | 5.32 | 5.60 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 692 | 963 | 64.9 | 74.9 | 45.2 | 58.5 | 66.8 | 589 | 1 | 1 | 0 | 295 | 0 | 114 |
| 2 | 2061 | 533 | 68.7 | 85.0 | 48.1 | 68.6 | 108 | 520 | 0 | 14 | 0 | 466 | 0 | 0 |
| 3 | 1480 | 527 | 59.3 | 86.7 | 36.7 | 60.8 | 78.0 | 407 | 0 | 1 | 0 | 592 | 0 | 0 |
| 4 | 754 | 592 | 74.7 | 89.7 | 71.5 | 104 | 136 | 653 | 1 | 3 | 0 | 341 | 0 | 1 |
| 5 | 507 | 388 | 73.9 | 88.3 | 96.5 | 138 | 235 | 626 | 3 | 20 | 0 | 350 | 0 | 1 |
| 6 | 10 | 139 | 57.5 | 69.9 | 66.9 | 89.1 | 130 | 391 | 1 | 39 | 0 | 560 | 0 | 9 |
| 7 | 0 | 0 | 16.7 | 60.3 | 9.51 | 19.2 | 54.9 | 44 | 0 | 9 | 0 | 335 | 0 | 612 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 1.63 | 0.32 | 0.78 | 0.05 | 0.19 | 0.34 | 3.23 | 0.01 | 0.09 | 2.94 | 6.04 | 1.46 |
| worker-host134-2 | 2.93 | 0.46 | 1.09 | 0.02 | 0.20 | 0.38 | 4.62 | 0.00 | 0.05 | 1.74 | 5.98 | 0.40 |
| worker-host106-2 | 2.83 | 0.41 | 0.92 | 0.15 | 0.14 | 0.41 | 5.32 | 0.00 | 0.10 | 1.00 | 5.76 | 188 |
| worker-host93-4 | 2.82 | 0.42 | 1.06 | 0.02 | 0.21 | 0.48 | 5.17 | 0.00 | 0.00 | 1.12 | 6.14 | 10.1 |
| worker-host37-1 | 2.80 | 0.44 | 0.84 | 0.08 | 0.15 | 0.48 | 4.68 | 0.00 | 0.03 | 1.55 | 6.17 | 5.02 |
| worker-host91-7 | 2.78 | 0.41 | 0.87 | 0.05 | 0.19 | 0.34 | 4.88 | 0.00 | 0.00 | 1.50 | 5.87 | 1.14 |
| worker-host122-6 | 2.72 | 0.40 | 1.11 | 0.04 | 0.19 | 0.43 | 4.96 | 0.01 | 0.12 | 0.90 | 6.01 | 19.5 |
| worker-host114-6 | 2.27 | 0.40 | 1.40 | 0.28 | 0.74 | 0.71 | 6.00 | 0.00 | 0.00 | 0.24 | 6.27 | 176 |
| worker-host102-2 | 1.73 | 0.29 | 0.82 | 0.05 | 0.36 | 0.53 | 5.65 | 0.00 | 0.00 | 0.58 | 6.11 | 150 |
| worker-host102-6 | 1.01 | 0.26 | 0.73 | 0.00 | 0.74 | 0.60 | 4.01 | 0.00 | 0.23 | 1.46 | 6.17 | 68.9 |
| worker-host102-0 | 1.52 | 0.32 | 0.87 | 0.07 | 0.63 | 0.62 | 4.99 | 0.00 | 0.23 | 1.48 | 6.22 | 39.7 |
| worker-host56-3 | 1.05 | 0.28 | 0.61 | 0.02 | 0.54 | 0.51 | 4.35 | 0.00 | 0.30 | 1.76 | 5.82 | 32.7 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 60.2 | 5.67 | 374 | 379 | 299 | 6.09 |
| host37 | 67.3 | 1.09 | 513 | 488 | 428 | 6.17 |
| host106 | 73.1 | 2.86 | 493 | 298 | 303 | 5.98 |
| host129 | 64.2 | 0.99 | 483 | 455 | 236 | 6.19 |
| host150 | 63.9 | 0.37 | 472 | 571 | 302 | 6.14 |
| host40 | 57.4 | 0.54 | 384 | 592 | 392 | 5.90 |
| host31 | 64.3 | 0.89 | 443 | 573 | 357 | 5.98 |
| host100 | 60.8 | 3.07 | 421 | 559 | 267 | 6.19 |
| host56 | 56.4 | 32.0 | 170 | 118 | 302 | 6.78 |
| host112 | 70.1 | 0.99 | 362 | 407 | 328 | 6.38 |
| host81 | 65.3 | 2.79 | 390 | 394 | 237 | 6.33 |
| host135 | 65.0 | 0.84 | 370 | 547 | 176 | 6.30 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 284 | 7.92 | 411 | 485 | 1.19 | 3.41 | 6.48 |
| depot_transfer_times | 24 | 180 | 15.9 | 722 | 1089 | 1.43 | 3.67 | 6.35 |
| underpriced_accounts | 24 | 121 | 7.02 | 526 | 1476 | 1.57 | 4.34 | 6.50 |
| transit_statistics | 75 | 103 | 0.89 | 367 | 377 | 0.86 | 2.45 | 6.02 |
| missing_delivery_scans | 24 | 93.5 | 6.44 | 617 | 1857 | 1.99 | 4.48 | 6.86 |
| top_consignees | 24 | 88.8 | 2.93 | 387 | 422 | 1.42 | 3.54 | 6.43 |
| currency_translation | 75 | 84.8 | 0.02 | 453 | 469 | 0.78 | 2.65 | 6.18 |
| incident_search | 75 | 82.3 | 0.34 | 379 | 395 | 0.92 | 2.83 | 6.27 |
| unbilled_consignments | 75 | 73.6 | 0.31 | 386 | 400 | 0.75 | 2.67 | 6.28 |
| audit_export | 24 | 68.3 | 2.82 | 449 | 465 | 1.38 | 4.41 | 6.25 |
| receivables_aging | 154 | 66.7 | 0.38 | 126 | 131 | 0.71 | 2.48 | 6.28 |
| haulier_accruals | 75 | 60.5 | 0.11 | 444 | 459 | 0.81 | 2.60 | 6.37 |
| trial_balance | 75 | 59.9 | 0.01 | 466 | 482 | 0.80 | 4.00 | 6.52 |
| days_to_pay | 154 | 47.5 | 0.30 | 126 | 231 | 0.78 | 2.81 | 6.37 |
| overhead_allocation | 75 | 45.6 | 0.56 | 419 | 445 | 0.79 | 2.99 | 6.14 |
| billing_cube | 154 | 40.2 | 0.56 | 126 | 231 | 0.62 | 2.87 | 6.42 |
| unreferenced_receipts | 154 | 39.5 | 0.18 | 126 | 131 | 0.56 | 2.85 | 6.37 |
| inactive_accounts | 155 | 34.6 | 0.43 | 133 | 361 | 0.68 | 2.89 | 6.26 |
| revenue_concentration | 155 | 26.2 | 0.63 | 126 | 134 | 0.63 | 2.53 | 6.37 |
| billing_variance | 154 | 25.6 | 0.13 | 130 | 261 | 0.61 | 2.37 | 6.22 |
| latest_scans | 350 | 19.0 | 0.01 | 52.6 | 54.8 | 0.16 | 2.60 | 6.37 |
| disputed_charges | 350 | 18.1 | 0.01 | 57.3 | 59.7 | 0.17 | 2.43 | 6.37 |
| contract_haulage_cost | 350 | 14.8 | 0.04 | 30.3 | 31.8 | 0.13 | 2.04 | 6.42 |
| ledger_movements | 350 | 11.4 | 0.01 | 35.9 | 37.5 | 0.13 | 2.45 | 6.08 |
| contract_revenue | 350 | 9.33 | 0.00 | 16.9 | 17.7 | 0.12 | 2.54 | 6.41 |
| contract_service_totals | 350 | 8.16 | 0.09 | 11.0 | 11.5 | 0.11 | 2.31 | 6.34 |
| account_statement | 350 | 6.08 | 0.27 | 3.54 | 4.42 | 0.12 | 2.54 | 6.37 |
| consignment_search | 350 | 5.61 | 0.04 | 12.2 | 12.8 | 0.10 | 2.40 | 6.37 |
| vehicle_idle_times | 350 | 4.87 | 0.20 | 16.4 | 17.2 | 0.09 | 1.21 | 6.28 |
| credit_utilization | 350 | 4.33 | 0.02 | 9.08 | 11.6 | 0.11 | 1.41 | 6.41 |
| claim_statistics | 350 | 2.72 | 0.30 | 4.00 | 5.00 | 0.10 | 0.61 | 6.37 |
| open_items | 350 | 1.91 | 0.00 | 2.70 | 2.97 | 0.07 | 1.23 | 6.28 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 68 | 369 | 2.52 | 0.02 | 0.82 | 10.4 | 9.86 | 96.0 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 367 | 1.32 | 0.01 | 0.77 | 11.4 | 0.10 | 11.9 | 0.00 |
| currency_translation | 0 of 3 | 75 | 437 | 1.10 | 0.01 | 0.74 | 19.3 | 0.01 | 0.27 | 0.00 |
| depot_transfer_times | 1 of 5 | 22 | 520 | 2.08 | 0.01 | 1.09 | 0.00 | 16.9 | 308 | 0.00 |
| depot_transfer_times | 2 of 5 | 22 | 98.9 | 3.21 | 0.05 | 1.29 | 0.00 | 2.69 | 27.2 | 0.00 |
| depot_transfer_times | 0 of 5 | 22 | 368 | 1.59 | 0.01 | 0.90 | 20.9 | 16.9 | 312 | 0.00 |
| incident_search | 0 of 3 | 66 | 368 | 1.01 | 0.01 | 0.81 | 14.6 | 0.52 | 4.13 | 0.00 |
| top_consignees | 0 of 3 | 22 | 367 | 2.38 | 0.02 | 1.00 | 11.2 | 8.22 | 112 | 0.00 |
| unbilled_consignments | 0 of 3 | 70 | 368 | 0.89 | 0.01 | 0.72 | 28.1 | 0.13 | 2.26 | 0.00 |
| receivables_aging | 0 of 3 | 154 | 100 | 0.38 | 0.01 | 0.69 | 3.24 | 0.13 | 1.12 | 0.00 |
| haulier_accruals | 0 of 3 | 75 | 427 | 0.77 | 0.01 | 0.67 | 9.78 | 0.08 | 1.41 | 0.00 |
| network_activity | 1 of 3 | 68 | 23.7 | 0.84 | 0.05 | 1.03 | 0.00 | 0.00 | 0.01 | 0.00 |
| trial_balance | 0 of 3 | 75 | 450 | 0.76 | 0.01 | 0.71 | 7.12 | 0.00 | 0.10 | 0.00 |
| audit_export | 0 of 3 | 24 | 432 | 2.04 | 0.01 | 1.01 | 16.6 | 0.99 | 65.9 | 0.00 |
| unreferenced_receipts | 0 of 3 | 154 | 100 | 0.23 | 0.01 | 0.59 | 1.30 | 0.04 | 0.59 | 0.00 |
| days_to_pay | 1 of 4 | 154 | 100 | 0.22 | 0.01 | 0.73 | 3.24 | 0.04 | 0.73 | 0.00 |
| billing_cube | 1 of 4 | 154 | 100 | 0.18 | 0.00 | 0.57 | 1.19 | 0.00 | 0.05 | 0.00 |
| top_consignees | 1 of 3 | 22 | 10.9 | 1.03 | 0.12 | 1.41 | 0.00 | 0.00 | 0.11 | 0.00 |
| network_activity | 1 of 5 | 7 | 716 | 2.68 | 0.02 | 2.38 | 0.00 | 9.83 | 101 | 0.00 |
| audit_export | 1 of 3 | 24 | 31.2 | 0.69 | 0.04 | 1.34 | 0.00 | 0.74 | 47.2 | 0.00 |
| overhead_allocation | 2 of 5 | 53 | 250 | 0.40 | 0.01 | 0.70 | 3.44 | 0.62 | 3.84 | 0.00 |
| network_activity | 0 of 5 | 7 | 366 | 2.67 | 0.02 | 2.04 | 10.6 | 9.83 | 97.6 | 0.00 |
| revenue_concentration | 0 of 6 | 151 | 100 | 0.11 | 0.00 | 0.45 | 2.38 | 0.08 | 1.35 | 0.00 |
| network_activity | 2 of 5 | 7 | 254 | 2.52 | 0.02 | 2.56 | 0.00 | 0.01 | 0.10 | 0.00 |
| underpriced_accounts | 5 of 14 | 7 | 370 | 1.59 | 0.01 | 1.23 | 21.5 | 7.56 | 65.8 | 0.00 |
| billing_variance | 0 of 5 | 154 | 100 | 0.08 | 0.00 | 0.48 | 0.90 | 0.01 | 0.22 | 0.00 |
| overhead_allocation | 1 of 5 | 53 | 201 | 0.21 | 0.00 | 0.43 | 3.49 | 0.62 | 3.98 | 0.00 |
| billing_cube | 0 of 4 | 154 | 100 | 0.06 | 0.00 | 0.46 | 0.32 | 0.32 | 3.60 | 0.00 |
| latest_scans | 0 of 3 | 98 | 114 | 0.12 | 0.00 | 0.16 | 1.15 | 0.00 | 0.06 | 0.00 |
| depot_transfer_times | 2 of 7 | 2 | 340 | 5.36 | 0.04 | 2.88 | 0.00 | 4.60 | 48.9 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| missing_delivery_scans | team_00 | 1 | 5.18 | 0.11 | 0.59 | 0.13 | 0.84 | 0.01 |
| trial_balance | team_02 | 1 | 6.31 | 0.05 | 0.00 | 0.09 | 0.06 | 0.01 |
| underpriced_accounts | team_05 | 1 | 4.59 | 0.76 | 0.00 | 0.33 | 0.81 | 0.01 |
| missing_delivery_scans | team_02 | 1 | 4.06 | 0.06 | 0.90 | 0.03 | 1.47 | -0.02 |
| underpriced_accounts | team_02 | 1 | 4.17 | 0.07 | 0.90 | 0.04 | 1.33 | -0.01 |
| network_activity | team_00 | 1 | 5.89 | 0.35 | 0.00 | 0.12 | 0.12 | 0.01 |
| underpriced_accounts | team_02 | 1 | 4.10 | 0.10 | 0.88 | 0.03 | 1.38 | -0.01 |
| underpriced_accounts | team_02 | 1 | 4.81 | 0.07 | 0.40 | 0.09 | 1.10 | -0.01 |
| top_consignees | team_02 | 1 | 4.59 | 0.63 | 0.34 | 0.10 | 0.75 | 0.01 |
| contract_haulage_cost | team_00 | 1 | 5.89 | 0.37 | 0.00 | 0.08 | 0.03 | 0.05 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 2676964 |
| Probe | 564151 |
| QueryReport | 538268 |
| DiskReport | 34337 |
| Heartbeat | 33658 |
| SpeedReport | 29685 |
| StreamCredit | 6500 |
| KeepAlive | 2088 |
| Finished | 130 |
| ReadChunk | 26 |

## Other log events

| message | count |
|---|---|
| The warm-up finished after N ms  | 1 |
| Query ended  | 1 |
