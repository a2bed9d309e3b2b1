# after-1000-warm: 6000 queries in 6.0 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 2.37 | 4.42 | 5.91 | 0.84 | 3.46 | 0.16 / 0.63 | 0.33 / 2.77 | 0.05 / 0.44 | 0.02 / 1.00 | 0.02 / 0.41 |
| medium | 0 | 2.88 | 4.67 | 5.68 | 1.53 | 3.60 | 0.17 / 0.59 | 0.36 / 2.78 | 0.06 / 0.60 | 0.46 / 2.40 | 0.01 / 0.39 |
| wide | 0 | 3.34 | 4.84 | 5.96 | 1.76 | 4.13 | 0.18 / 0.72 | 0.33 / 2.75 | 0.08 / 0.54 | 0.70 / 3.36 | 0.01 / 0.32 |
| giant | 0 | 4.96 | 5.65 | 5.98 | 3.55 | 5.55 | 0.19 / 0.93 | 0.35 / 2.44 | 0.09 / 0.50 | 1.60 / 5.20 | -0.00 / 0.19 |
| all | 0 | 2.63 | 4.58 | 5.98 | 1.10 | 4.03 | 0.16 / 0.64 | 0.33 / 2.77 | 0.06 / 0.48 | 0.06 / 2.70 | 0.01 / 0.39 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 2.76 | 2.85 | 3.08 |
| hosts | 5.37 | 5.51 | 5.61 |
| workers | 5.23 | 5.56 | 5.93 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 5426 | 5895 |
| driver (s) | 1407 | 1423 |
| io (s) | 241 | 245 |
| jit (s) | 563 | 571 |
| gc (s) | 26.7 | 27.0 |
| other (s) | 114 | 122 |
| kernel (s) | 270 | 276 |
| host softirq (s) | 152 | 159 |
| host idle (s) | 1789 | 2170 |
| host iowait (s) | 0.97 | 1.08 |
| host steal (s) | 301 | 318 |
| tx (GB) | 36.6 | 37.2 |
| disk_read (GB) | 0.01 | 0.01 |
| disk_written (GB) | 0.10 | 0.11 |
| tx_packets | 6909358 | 7033019 |
| tx_dropped | 1375 | 1375 |
| retransmits | 108356 | 108665 |
| workers runnable (s) | 2349 | 2370 |
| workers link (s) | 80.2 | 80.3 |
| workers credit (s) | 47.1 | 48.4 |
| workers sleep (s) | 0.05 | 0.05 |
| workers input (s) | 2777 | 2911 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 171 | 475 |
| drivers runnable (s) | 10190 | 10212 |
| drivers link (s) | 646 | 647 |
| drivers credit (s) | 101 | 102 |
| drivers sleep (s) | 0.20 | 0.20 |
| drivers input (s) | 39329 | 39628 |
| drivers latch (s) | 0.16 | 0.16 |
| coordinators (s) | 88.9 | 89.9 |
| busiest coordinator (s) | 4.73 | 4.98 |
| managers (s) | 22.3 | 23.1 |
| busiest manager (s) | 5.04 | 5.23 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 984 | 943 | 67.6 | 79.4 | 73.7 | 100 | 148 | 516 | 17 | 0 | 0 | 291 | 0 | 160 |
| 2 | 1889 | 535 | 56.2 | 85.6 | 35.5 | 84.3 | 104 | 322 | 30 | 0 | 0 | 631 | 0 | 0 |
| 3 | 968 | 636 | 65.1 | 85.9 | 40.2 | 64.1 | 124 | 473 | 16 | 1 | 0 | 494 | 0 | 1 |
| 4 | 484 | 441 | 72.4 | 87.9 | 70.9 | 93.4 | 162 | 557 | 11 | 30 | 0 | 386 | 0 | 0 |
| 5 | 0 | 180 | 60.9 | 78.6 | 60.6 | 94.9 | 140 | 414 | 5 | 13 | 0 | 551 | 0 | 0 |
| 6 | 0 | 0 | 24.0 | 39.6 | 18.2 | 33.0 | 64.1 | 89 | 1 | 4 | 0 | 557 | 0 | 333 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 1.45 | 0.25 | 0.58 | 0.03 | 0.12 | 0.28 | 2.41 | 0.08 | 0.05 | 2.96 | 5.29 | 1.20 |
| worker-host119-3 | 2.60 | 0.28 | 0.77 | 0.06 | 0.13 | 0.39 | 4.78 | 0.01 | 0.02 | 0.71 | 5.42 | 82.4 |
| worker-host147-4 | 2.46 | 0.29 | 0.72 | 0.03 | 0.14 | 0.36 | 3.98 | 0.00 | 0.00 | 1.48 | 5.05 | 2.06 |
| worker-host46-3 | 2.44 | 0.28 | 0.59 | 0.03 | 0.16 | 0.28 | 3.68 | 0.01 | 0.11 | 1.80 | 5.09 | 0.11 |
| worker-host65-0 | 2.42 | 0.27 | 0.70 | 0.02 | 0.16 | 0.46 | 4.69 | 0.00 | 0.00 | 0.88 | 5.37 | 92.3 |
| worker-host90-5 | 2.40 | 0.30 | 0.80 | 0.03 | 0.16 | 0.40 | 3.77 | 0.00 | 0.00 | 1.80 | 4.95 | 0.24 |
| worker-host57-4 | 2.36 | 0.31 | 0.67 | 0.02 | 0.12 | 0.33 | 3.21 | 0.08 | 0.05 | 2.28 | 5.56 | 1.11 |
| worker-host60-2 | 2.26 | 0.25 | 0.43 | 0.02 | 0.18 | 0.36 | 4.43 | 0.00 | 0.00 | 1.06 | 5.09 | 93.9 |
| worker-host55-4 | 0.75 | 0.27 | 0.74 | 0.01 | 0.22 | 0.48 | 2.54 | 1.94 | 0.07 | 0.48 | 4.58 | 93.0 |
| worker-host60-5 | 2.23 | 0.30 | 0.56 | 0.04 | 0.15 | 0.50 | 4.34 | 0.00 | 0.00 | 1.26 | 5.09 | 70.6 |
| worker-host119-6 | 2.31 | 0.27 | 0.86 | 0.03 | 0.15 | 0.47 | 4.47 | 0.00 | 0.00 | 1.07 | 5.14 | 55.1 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 57.8 | 5.40 | 302 | 309 | 883 | 5.35 |
| host90 | 64.5 | 2.56 | 396 | 370 | 878 | 5.37 |
| host36 | 60.3 | 2.31 | 386 | 348 | 822 | 5.47 |
| host57 | 61.2 | 1.45 | 375 | 484 | 679 | 5.47 |
| host119 | 71.5 | 4.64 | 371 | 163 | 604 | 5.28 |
| host71 | 57.9 | 0.87 | 345 | 573 | 946 | 5.47 |
| host128 | 56.0 | 0.19 | 326 | 474 | 514 | 5.33 |
| host125 | 53.8 | 0.21 | 347 | 471 | 702 | 5.37 |
| host47 | 54.7 | 29.6 | 262 | 334 | 7351 | 5.61 |
| host152 | 58.7 | 0.99 | 296 | 389 | 476 | 5.56 |
| host34 | 60.2 | 2.54 | 295 | 452 | 481 | 5.56 |
| host40 | 61.0 | 6.16 | 271 | 227 | 1293 | 5.56 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 257 | 7.24 | 454 | 470 | 1.38 | 4.28 | 5.96 |
| underpriced_accounts | 24 | 116 | 5.10 | 532 | 1452 | 1.87 | 5.50 | 5.82 |
| transit_statistics | 75 | 112 | 1.06 | 441 | 447 | 0.97 | 4.25 | 5.29 |
| depot_transfer_times | 24 | 109 | 8.13 | 440 | 479 | 2.14 | 5.29 | 5.64 |
| missing_delivery_scans | 24 | 93.6 | 6.83 | 509 | 1443 | 2.24 | 5.13 | 5.74 |
| incident_search | 75 | 86.3 | 0.35 | 435 | 442 | 0.91 | 3.22 | 5.64 |
| currency_translation | 75 | 80.1 | 0.02 | 453 | 460 | 0.88 | 2.67 | 5.29 |
| top_consignees | 24 | 75.8 | 2.77 | 487 | 497 | 1.14 | 3.55 | 5.76 |
| unbilled_consignments | 75 | 67.9 | 0.20 | 431 | 436 | 0.78 | 3.14 | 5.64 |
| audit_export | 24 | 61.4 | 2.22 | 484 | 494 | 1.39 | 5.36 | 5.98 |
| receivables_aging | 155 | 59.2 | 0.18 | 101 | 101 | 0.80 | 2.54 | 5.43 |
| haulier_accruals | 75 | 54.8 | 0.11 | 444 | 450 | 0.61 | 3.52 | 5.29 |
| trial_balance | 75 | 52.1 | 0.01 | 426 | 431 | 0.71 | 3.02 | 5.68 |
| overhead_allocation | 75 | 43.5 | 0.71 | 446 | 459 | 0.69 | 3.44 | 5.46 |
| days_to_pay | 154 | 38.9 | 0.27 | 101 | 201 | 0.73 | 2.91 | 5.48 |
| billing_cube | 155 | 35.0 | 0.57 | 100 | 201 | 0.63 | 2.80 | 5.68 |
| unreferenced_receipts | 154 | 34.9 | 0.09 | 101 | 101 | 0.51 | 2.46 | 5.64 |
| inactive_accounts | 154 | 26.5 | 0.28 | 102 | 301 | 0.52 | 3.15 | 5.66 |
| revenue_concentration | 154 | 20.2 | 0.44 | 101 | 104 | 0.51 | 3.53 | 5.16 |
| billing_variance | 154 | 18.7 | 0.06 | 101 | 201 | 0.35 | 2.28 | 5.11 |
| latest_scans | 350 | 16.1 | 0.01 | 47.0 | 48.0 | 0.13 | 1.41 | 5.18 |
| disputed_charges | 350 | 12.4 | 0.01 | 44.2 | 45.2 | 0.15 | 1.47 | 5.43 |
| contract_haulage_cost | 350 | 10.5 | 0.03 | 22.9 | 23.9 | 0.11 | 1.72 | 5.91 |
| ledger_movements | 350 | 8.31 | 0.01 | 28.3 | 29.1 | 0.11 | 2.11 | 5.70 |
| contract_service_totals | 350 | 7.74 | 0.08 | 11.6 | 12.0 | 0.08 | 2.38 | 5.43 |
| contract_revenue | 350 | 7.64 | 0.00 | 14.4 | 14.9 | 0.09 | 2.99 | 5.64 |
| consignment_search | 350 | 6.32 | 0.04 | 14.4 | 14.8 | 0.09 | 1.57 | 5.43 |
| account_statement | 350 | 4.76 | 0.18 | 3.02 | 3.35 | 0.09 | 3.86 | 5.64 |
| vehicle_idle_times | 350 | 4.36 | 0.13 | 16.7 | 17.0 | 0.09 | 1.88 | 5.66 |
| credit_utilization | 350 | 3.68 | 0.02 | 8.61 | 11.2 | 0.11 | 1.41 | 5.66 |
| claim_statistics | 350 | 3.05 | 0.29 | 4.44 | 5.00 | 0.09 | 0.66 | 5.68 |
| open_items | 350 | 1.82 | 0.00 | 2.67 | 2.93 | 0.06 | 1.25 | 5.68 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 447 | 2.58 | 0.02 | 0.98 | 10.0 | 9.72 | 96.5 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 438 | 1.43 | 0.01 | 0.72 | 10.8 | 0.12 | 14.1 | 0.00 |
| incident_search | 0 of 3 | 71 | 429 | 1.09 | 0.01 | 0.59 | 15.3 | 0.59 | 4.54 | 0.00 |
| depot_transfer_times | 0 of 4 | 23 | 421 | 1.69 | 0.01 | 1.43 | 20.6 | 16.3 | 306 | 0.00 |
| network_activity | 1 of 3 | 75 | 21.6 | 0.84 | 0.05 | 1.42 | 0.00 | 0.00 | 0.01 | 0.00 |
| top_consignees | 0 of 3 | 24 | 483 | 2.00 | 0.01 | 0.83 | 10.9 | 8.11 | 115 | 0.00 |
| depot_transfer_times | 1 of 4 | 23 | 26.6 | 2.49 | 0.15 | 2.19 | 0.00 | 1.54 | 16.2 | 0.00 |
| receivables_aging | 0 of 2 | 155 | 100 | 0.37 | 0.01 | 0.67 | 3.40 | 0.14 | 1.14 | 0.00 |
| currency_translation | 0 of 2 | 50 | 402 | 0.99 | 0.01 | 0.67 | 16.8 | 0.01 | 0.25 | 0.00 |
| unbilled_consignments | 0 of 2 | 54 | 394 | 0.82 | 0.01 | 0.60 | 24.6 | 0.13 | 2.22 | 0.00 |
| trial_balance | 0 of 2 | 58 | 389 | 0.64 | 0.01 | 0.47 | 7.51 | 0.00 | 0.10 | 0.00 |
| haulier_accruals | 0 of 2 | 53 | 397 | 0.67 | 0.01 | 0.48 | 9.58 | 0.08 | 1.31 | 0.00 |
| unreferenced_receipts | 0 of 2 | 151 | 100 | 0.22 | 0.01 | 0.42 | 1.32 | 0.04 | 0.59 | 0.00 |
| days_to_pay | 1 of 3 | 154 | 100 | 0.20 | 0.01 | 0.57 | 3.09 | 0.04 | 0.79 | 0.00 |
| currency_translation | 0 of 3 | 25 | 542 | 1.17 | 0.01 | 0.50 | 17.2 | 0.01 | 0.33 | 0.00 |
| audit_export | 0 of 3 | 12 | 550 | 2.09 | 0.01 | 0.50 | 13.1 | 0.98 | 68.1 | 0.00 |
| audit_export | 0 of 2 | 12 | 405 | 2.01 | 0.02 | 1.35 | 13.6 | 1.00 | 62.1 | 0.00 |
| top_consignees | 1 of 3 | 24 | 13.5 | 1.16 | 0.13 | 1.26 | 0.00 | 0.00 | 0.13 | 0.00 |
| billing_cube | 1 of 3 | 155 | 100 | 0.17 | 0.00 | 0.54 | 1.22 | 0.00 | 0.05 | 0.00 |
| overhead_allocation | 1 of 4 | 50 | 393 | 0.39 | 0.01 | 0.37 | 7.31 | 1.22 | 7.07 | 0.00 |
| haulier_accruals | 0 of 3 | 22 | 544 | 0.82 | 0.01 | 0.42 | 9.58 | 0.11 | 1.75 | 0.00 |
| underpriced_accounts | 5 of 13 | 8 | 528 | 1.84 | 0.01 | 1.30 | 21.4 | 8.78 | 76.4 | 0.00 |
| missing_delivery_scans | 3 of 8 | 10 | 486 | 1.30 | 0.01 | 1.12 | 11.0 | 4.43 | 92.1 | 0.00 |
| revenue_concentration | 0 of 5 | 154 | 100 | 0.11 | 0.00 | 0.31 | 2.57 | 0.08 | 1.37 | 0.00 |
| unbilled_consignments | 0 of 3 | 18 | 519 | 0.96 | 0.01 | 0.41 | 25.3 | 0.13 | 2.29 | 0.00 |
| underpriced_accounts | 1 of 9 | 7 | 468 | 1.81 | 0.02 | 0.69 | 24.0 | 12.0 | 105 | 0.00 |
| latest_scans | 0 of 2 | 350 | 47.0 | 0.04 | 0.00 | 0.05 | 0.47 | 0.00 | 0.02 | 0.00 |
| trial_balance | 0 of 3 | 17 | 538 | 0.83 | 0.01 | 0.24 | 7.46 | 0.00 | 0.11 | 0.00 |
| underpriced_accounts | 2 of 9 | 7 | 470 | 1.20 | 0.01 | 0.66 | 12.0 | 10.4 | 125 | 0.00 |
| disputed_charges | 0 of 2 | 350 | 44.2 | 0.03 | 0.00 | 0.03 | 0.41 | 0.00 | 0.02 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| audit_export | team_05 | 1 | 4.83 | 0.62 | 0.00 | 0.08 | 0.44 | 0.01 |
| network_activity | team_02 | 1 | 5.78 | 0.08 | 0.00 | 0.01 | 0.15 | -0.06 |
| contract_haulage_cost | team_00 | 1 | 5.87 | 0.08 | 0.00 | 0.00 | 0.00 | -0.05 |
| audit_export | team_00 | 1 | 0.84 | 0.93 | 2.63 | 0.36 | 1.03 | 0.08 |
| underpriced_accounts | team_02 | 1 | 3.43 | 0.13 | 0.82 | 0.07 | 1.39 | -0.02 |
| underpriced_accounts | team_05 | 1 | 2.64 | 0.29 | 0.23 | 0.09 | 2.63 | -0.06 |
| underpriced_accounts | team_02 | 1 | 2.09 | 0.20 | 2.05 | 0.11 | 1.37 | -0.04 |
| audit_export | team_02 | 1 | 0.14 | 0.60 | 0.00 | 0.50 | 4.51 | 0.03 |
| top_consignees | team_05 | 1 | 5.59 | 0.07 | 0.00 | 0.02 | 0.13 | -0.05 |
| missing_delivery_scans | team_05 | 1 | 2.34 | 0.06 | 0.71 | 0.12 | 2.52 | -0.00 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 2572810 |
| Probe | 598646 |
| QueryReport | 501705 |
| DiskReport | 29370 |
| Heartbeat | 28853 |
| SpeedReport | 18863 |
| StreamCredit | 5712 |
| KeepAlive | 5139 |
| HealthReport | 1585 |
| Finished | 294 |

## Other log events

| message | count |
|---|---|
| avoiding worker-hostN-N: it is slow, because its host loses packets  | 6 |
| worker-hostN-N is no longer slow  | 6 |
| The longest recent step held the lock for N ms, including garbage collection  | 3 |
