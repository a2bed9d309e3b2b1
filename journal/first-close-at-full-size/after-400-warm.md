# after-400-warm: 6000 queries in 5.5 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 1.97 | 3.94 | 5.17 | 0.53 | 2.54 | 0.04 / 0.16 | 0.40 / 2.45 | 0.01 / 0.10 | 0.02 / 0.82 | -0.01 / 0.05 |
| medium | 0 | 2.73 | 4.46 | 5.19 | 1.63 | 3.41 | 0.05 / 0.17 | 0.41 / 2.50 | 0.01 / 0.07 | 0.90 / 2.48 | -0.02 / 0.04 |
| wide | 0 | 2.94 | 4.50 | 5.26 | 1.74 | 3.77 | 0.05 / 0.15 | 0.41 / 2.47 | 0.02 / 0.08 | 1.01 / 2.63 | -0.02 / 0.03 |
| giant | 0 | 4.81 | 5.30 | 5.52 | 3.29 | 4.53 | 0.05 / 0.14 | 0.76 / 2.51 | 0.02 / 0.09 | 1.93 / 4.44 | -0.01 / 0.19 |
| all | 0 | 2.25 | 4.19 | 5.52 | 1.05 | 3.62 | 0.05 / 0.16 | 0.41 / 2.46 | 0.01 / 0.09 | 0.05 / 2.44 | -0.01 / 0.06 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 2.54 | 2.63 | 2.67 |
| hosts | 5.17 | 5.26 | 5.30 |
| workers | 5.13 | 5.30 | 5.34 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 2103 | 2208 |
| driver (s) | 843 | 853 |
| io (s) | 118 | 120 |
| jit (s) | 147 | 149 |
| gc (s) | 24.8 | 25.0 |
| other (s) | 38.3 | 39.9 |
| kernel (s) | 121 | 123 |
| host softirq (s) | 60.5 | 62.2 |
| host idle (s) | 430 | 509 |
| host iowait (s) | 0.16 | 0.17 |
| host steal (s) | 86.5 | 89.0 |
| tx (GB) | 27.4 | 27.8 |
| disk_read (GB) | 0.00 | 0.00 |
| disk_written (GB) | 0.03 | 0.03 |
| tx_packets | 2630858 | 2666488 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 11865 | 12021 |
| workers runnable (s) | 1479 | 1485 |
| workers link (s) | 15.6 | 15.7 |
| workers credit (s) | 1.84 | 2.07 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 560 | 593 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 46.0 | 110 |
| drivers runnable (s) | 26095 | 26101 |
| drivers link (s) | 396 | 396 |
| drivers credit (s) | 8.15 | 8.40 |
| drivers sleep (s) | 0.00 | 0.00 |
| drivers input (s) | 25246 | 25317 |
| drivers latch (s) | 0.21 | 0.21 |
| coordinators (s) | 52.6 | 53.0 |
| busiest coordinator (s) | 2.75 | 2.78 |
| managers (s) | 10.9 | 11.1 |
| busiest manager (s) | 3.31 | 3.37 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1718 | 646 | 77.7 | 81.6 | 95.4 | 138 | 167 | 343 | 3 | 0 | 0 | 18 | 0 | 37 |
| 2 | 1710 | 504 | 79.6 | 90.9 | 87.0 | 136 | 134 | 276 | 2 | 0 | 0 | 122 | 0 | 0 |
| 3 | 889 | 516 | 83.8 | 89.4 | 107 | 157 | 209 | 328 | 1 | 0 | 0 | 71 | 0 | 0 |
| 4 | 403 | 359 | 79.6 | 90.3 | 133 | 171 | 216 | 288 | 6 | 0 | 0 | 106 | 0 | 0 |
| 5 | 0 | 60 | 67.9 | 81.4 | 103 | 148 | 182 | 222 | 3 | 1 | 0 | 173 | 0 | 0 |
| 6 | 0 | 0 | 17.3 | 26.8 | 19.3 | 38.5 | 62.5 | 30 | 1 | 1 | 0 | 105 | 0 | 265 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 2.13 | 0.30 | 0.37 | 0.06 | 0.10 | 0.31 | 3.71 | 0.04 | 0.01 | 1.48 | 5.10 | 4.71 |
| worker-host44-3 | 3.05 | 0.36 | 0.45 | 0.06 | 0.07 | 0.34 | 4.43 | 0.01 | 0.00 | 0.81 | 4.91 | 0.43 |
| worker-host35-4 | 3.02 | 0.30 | 0.46 | 0.05 | 0.13 | 0.28 | 4.97 | 0.00 | 0.00 | 0.21 | 5.17 | 78.1 |
| worker-host44-6 | 3.00 | 0.37 | 0.42 | 0.07 | 0.07 | 0.35 | 4.47 | 0.01 | 0.00 | 0.80 | 5.26 | 4.07 |
| worker-host40-6 | 2.98 | 0.38 | 0.49 | 0.07 | 0.17 | 0.38 | 4.90 | 0.02 | 0.00 | 0.35 | 5.21 | 39.9 |
| worker-host41-6 | 2.98 | 0.33 | 0.44 | 0.05 | 0.09 | 0.41 | 4.37 | 0.02 | 0.00 | 0.90 | 5.13 | 0.30 |
| worker-host53-5 | 2.96 | 0.31 | 0.37 | 0.06 | 0.12 | 0.30 | 4.63 | 0.07 | 0.00 | 0.59 | 5.17 | 38.8 |
| worker-host45-5 | 2.65 | 0.25 | 0.37 | 0.03 | 0.12 | 0.36 | 4.83 | 0.00 | 0.00 | 0.49 | 4.87 | 198 |
| worker-host37-1 | 2.60 | 0.30 | 0.67 | 0.06 | 0.09 | 0.30 | 4.50 | 0.00 | 0.00 | 0.70 | 5.13 | 114 |
| worker-host42-4 | 2.76 | 0.30 | 0.38 | 0.05 | 0.14 | 0.35 | 4.58 | 0.03 | 0.00 | 0.63 | 4.91 | 89.8 |
| worker-host48-4 | 2.28 | 0.28 | 0.37 | 0.09 | 0.13 | 0.38 | 4.69 | 0.00 | 0.00 | 0.48 | 4.87 | 76.9 |
| worker-host37-7 | 2.48 | 0.29 | 0.38 | 0.07 | 0.10 | 0.38 | 4.33 | 0.03 | 0.00 | 0.94 | 4.91 | 74.8 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 72.9 | 4.03 | 556 | 558 | 240 | 5.15 |
| host73 | 74.2 | 1.71 | 756 | 668 | 398 | 5.21 |
| host36 | 72.0 | 2.30 | 668 | 504 | 190 | 5.00 |
| host51 | 66.0 | 1.74 | 656 | 690 | 350 | 5.08 |
| host79 | 72.2 | 2.51 | 651 | 571 | 166 | 5.13 |
| host56 | 71.8 | 1.96 | 572 | 783 | 231 | 5.13 |
| host67 | 70.5 | 4.70 | 501 | 769 | 223 | 5.30 |
| host62 | 68.7 | 1.73 | 540 | 746 | 140 | 5.26 |
| host57 | 71.6 | 0.87 | 579 | 741 | 201 | 5.08 |
| host45 | 77.2 | 6.24 | 557 | 481 | 457 | 5.26 |
| host47 | 78.9 | 3.92 | 559 | 510 | 277 | 5.26 |
| host53 | 75.6 | 4.91 | 606 | 615 | 532 | 5.26 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 156 | 5.81 | 157 | 167 | 1.55 | 3.24 | 5.12 |
| depot_transfer_times | 24 | 90.2 | 7.92 | 171 | 211 | 2.02 | 4.14 | 5.30 |
| underpriced_accounts | 24 | 88.4 | 5.00 | 191 | 526 | 2.20 | 4.27 | 5.39 |
| missing_delivery_scans | 24 | 61.3 | 4.53 | 186 | 514 | 2.21 | 4.81 | 5.52 |
| top_consignees | 24 | 53.1 | 2.56 | 155 | 159 | 1.62 | 3.61 | 5.23 |
| transit_statistics | 75 | 52.7 | 0.37 | 155 | 160 | 1.07 | 2.30 | 5.26 |
| incident_search | 75 | 47.7 | 0.26 | 153 | 156 | 1.20 | 2.26 | 4.88 |
| currency_translation | 75 | 44.8 | 0.01 | 172 | 173 | 0.93 | 2.25 | 4.90 |
| unbilled_consignments | 75 | 40.9 | 0.17 | 151 | 152 | 1.03 | 2.66 | 4.83 |
| receivables_aging | 155 | 35.0 | 0.18 | 40.8 | 41.1 | 1.15 | 2.74 | 4.94 |
| audit_export | 24 | 29.0 | 0.22 | 180 | 542 | 1.55 | 3.38 | 5.43 |
| overhead_allocation | 75 | 24.4 | 0.03 | 162 | 164 | 0.75 | 2.25 | 5.05 |
| trial_balance | 75 | 23.0 | 0.00 | 165 | 166 | 0.97 | 2.13 | 4.77 |
| haulier_accruals | 75 | 22.9 | 0.04 | 167 | 168 | 0.79 | 2.06 | 4.86 |
| unreferenced_receipts | 154 | 21.6 | 0.09 | 40.8 | 41.5 | 0.92 | 2.71 | 4.94 |
| days_to_pay | 154 | 19.8 | 0.21 | 40.8 | 81.0 | 0.92 | 2.77 | 5.01 |
| billing_cube | 155 | 19.0 | 0.72 | 40.0 | 81.0 | 1.08 | 2.93 | 5.14 |
| inactive_accounts | 154 | 14.6 | 0.27 | 42.8 | 121 | 0.94 | 2.29 | 5.01 |
| revenue_concentration | 154 | 12.4 | 0.45 | 41.6 | 44.0 | 0.84 | 2.85 | 4.91 |
| billing_variance | 154 | 8.65 | 0.06 | 40.5 | 81.0 | 0.25 | 2.04 | 5.19 |
| latest_scans | 350 | 7.69 | 0.00 | 19.7 | 20.7 | 0.06 | 0.82 | 5.06 |
| disputed_charges | 350 | 5.16 | 0.00 | 19.2 | 20.2 | 0.06 | 0.76 | 4.66 |
| contract_haulage_cost | 350 | 4.58 | 0.02 | 9.85 | 10.8 | 0.04 | 1.16 | 4.78 |
| contract_service_totals | 350 | 4.41 | 0.06 | 5.02 | 5.35 | 0.03 | 1.49 | 4.97 |
| account_statement | 350 | 3.83 | 0.14 | 1.79 | 1.94 | 0.02 | 2.41 | 5.03 |
| contract_revenue | 350 | 3.65 | 0.00 | 6.05 | 6.42 | 0.03 | 1.32 | 4.97 |
| ledger_movements | 350 | 3.46 | 0.01 | 12.0 | 12.6 | 0.04 | 0.54 | 4.95 |
| consignment_search | 350 | 3.39 | 0.02 | 6.09 | 6.47 | 0.02 | 1.31 | 5.04 |
| claim_statistics | 350 | 2.63 | 0.29 | 4.45 | 5.00 | 0.05 | 0.93 | 5.17 |
| vehicle_idle_times | 350 | 2.31 | 0.13 | 7.03 | 7.28 | 0.03 | 1.85 | 5.15 |
| credit_utilization | 350 | 2.10 | 0.01 | 4.92 | 7.15 | 0.04 | 0.48 | 4.65 |
| open_items | 350 | 1.14 | 0.00 | 1.46 | 1.64 | 0.02 | 0.88 | 5.03 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 151 | 1.45 | 0.02 | 1.35 | 8.13 | 9.06 | 77.5 | 0.00 |
| depot_transfer_times | 0 of 4 | 24 | 150 | 1.16 | 0.02 | 1.72 | 19.5 | 16.5 | 309 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 48.4 | 2.45 | 0.08 | 2.12 | 0.00 | 2.00 | 20.8 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 152 | 0.67 | 0.01 | 0.98 | 9.66 | 0.04 | 4.91 | 0.00 |
| network_activity | 1 of 3 | 75 | 15.7 | 0.63 | 0.06 | 1.61 | 0.00 | 0.00 | 0.01 | 0.00 |
| incident_search | 0 of 3 | 75 | 152 | 0.60 | 0.01 | 1.07 | 12.2 | 0.47 | 3.45 | 0.00 |
| currency_translation | 0 of 2 | 75 | 172 | 0.59 | 0.01 | 1.00 | 14.3 | 0.00 | 0.11 | 0.00 |
| top_consignees | 0 of 3 | 24 | 152 | 1.16 | 0.02 | 1.17 | 9.73 | 8.11 | 107 | 0.00 |
| unbilled_consignments | 0 of 2 | 75 | 151 | 0.53 | 0.01 | 1.03 | 20.5 | 0.13 | 2.24 | 0.00 |
| underpriced_accounts | 2 of 10 | 21 | 152 | 1.17 | 0.02 | 1.70 | 21.2 | 9.56 | 83.0 | 0.00 |
| receivables_aging | 0 of 2 | 148 | 40.0 | 0.21 | 0.01 | 1.13 | 3.10 | 0.13 | 1.19 | 0.00 |
| missing_delivery_scans | 3 of 8 | 24 | 150 | 0.90 | 0.01 | 2.20 | 9.91 | 3.04 | 51.5 | 0.00 |
| underpriced_accounts | 3 of 10 | 21 | 152 | 0.74 | 0.01 | 0.95 | 10.4 | 8.88 | 105 | 0.00 |
| top_consignees | 1 of 3 | 24 | 6.79 | 1.05 | 0.19 | 1.71 | 0.00 | 0.00 | 0.07 | 0.00 |
| underpriced_accounts | 4 of 10 | 21 | 13.2 | 1.19 | 0.13 | 2.13 | 0.00 | 0.00 | 0.00 | 0.00 |
| overhead_allocation | 1 of 3 | 75 | 162 | 0.32 | 0.00 | 0.78 | 6.13 | 0.01 | 0.05 | 0.00 |
| haulier_accruals | 0 of 2 | 75 | 167 | 0.30 | 0.01 | 0.83 | 6.45 | 0.03 | 0.56 | 0.00 |
| trial_balance | 0 of 2 | 75 | 165 | 0.30 | 0.01 | 0.89 | 5.12 | 0.00 | 0.06 | 0.00 |
| missing_delivery_scans | 2 of 8 | 24 | 6.96 | 0.82 | 0.17 | 1.97 | 0.00 | 3.04 | 19.7 | 0.00 |
| audit_export | 0 of 5 | 24 | 180 | 0.86 | 0.01 | 1.11 | 8.04 | 0.00 | 0.00 | 0.00 |
| unreferenced_receipts | 0 of 2 | 142 | 40.0 | 0.13 | 0.01 | 0.91 | 1.20 | 0.04 | 0.59 | 0.00 |
| days_to_pay | 1 of 3 | 154 | 40.0 | 0.11 | 0.00 | 0.69 | 3.02 | 0.02 | 0.43 | 0.00 |
| billing_cube | 1 of 3 | 155 | 40.0 | 0.10 | 0.00 | 0.74 | 1.06 | 0.00 | 0.02 | 0.00 |
| missing_delivery_scans | 0 of 8 | 24 | 150 | 0.25 | 0.00 | 1.16 | 21.2 | 9.44 | 57.3 | 0.00 |
| missing_delivery_scans | 1 of 8 | 24 | 150 | 0.22 | 0.00 | 1.15 | 12.8 | 8.57 | 53.7 | 0.00 |
| revenue_concentration | 0 of 5 | 153 | 40.0 | 0.06 | 0.00 | 0.78 | 2.34 | 0.08 | 1.43 | 0.00 |
| billing_cube | 0 of 3 | 155 | 40.0 | 0.03 | 0.00 | 0.78 | 0.32 | 0.32 | 4.65 | 0.00 |
| latest_scans | 0 of 2 | 350 | 19.7 | 0.02 | 0.00 | 0.06 | 0.37 | 0.00 | 0.01 | 0.00 |
| missing_delivery_scans | 5 of 8 | 24 | 3.00 | 0.26 | 0.12 | 2.32 | 0.00 | 0.40 | 3.68 | 0.00 |
| inactive_accounts | 0 of 4 | 154 | 40.0 | 0.04 | 0.00 | 0.20 | 4.40 | 0.08 | 0.99 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| missing_delivery_scans | team_02 | 1 | 3.07 | 0.05 | 1.22 | 0.01 | 1.19 | -0.02 |
| missing_delivery_scans | team_02 | 1 | 4.62 | 0.05 | 0.15 | 0.02 | 0.66 | -0.02 |
| audit_export | team_02 | 1 | 1.27 | 0.04 | 2.18 | 0.01 | 1.78 | 0.14 |
| missing_delivery_scans | team_02 | 1 | 4.95 | 0.04 | 0.00 | 0.03 | 0.41 | -0.01 |
| audit_export | team_02 | 1 | 2.79 | 0.04 | 1.33 | 0.03 | 0.94 | 0.27 |
| underpriced_accounts | team_02 | 1 | 3.24 | 0.02 | 1.16 | 0.01 | 0.96 | -0.00 |
| audit_export | team_02 | 1 | 0.95 | 0.03 | 2.46 | 0.06 | 1.72 | 0.15 |
| audit_export | team_05 | 1 | 4.07 | 0.08 | 0.00 | 0.02 | 1.03 | 0.15 |
| missing_delivery_scans | team_05 | 1 | 4.00 | 0.11 | 0.00 | 0.04 | 1.20 | -0.02 |
| audit_export | team_02 | 1 | 3.76 | 0.04 | 0.76 | 0.02 | 0.60 | 0.12 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 923655 |
| Probe | 271896 |
| QueryReport | 194858 |
| DiskReport | 10919 |
| Heartbeat | 10772 |
| SpeedReport | 6731 |
| KeepAlive | 2130 |
| StreamCredit | 388 |
| Finished | 80 |
| ReadChunk | 8 |

## Other log events

| message | count |
|---|---|
