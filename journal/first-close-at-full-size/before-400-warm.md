# before-400-warm: 6000 queries in 6.3 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 2.09 | 4.48 | 5.96 | 0.58 | 3.01 | 0.04 / 0.20 | 0.32 / 2.85 | 0.01 / 0.12 | 0.03 / 1.31 | -0.00 / 0.09 |
| medium | 0 | 3.01 | 5.08 | 5.95 | 1.90 | 3.77 | 0.04 / 0.19 | 0.40 / 2.92 | 0.01 / 0.08 | 0.86 / 2.70 | -0.00 / 0.05 |
| wide | 0 | 3.30 | 5.07 | 5.90 | 2.03 | 4.09 | 0.04 / 0.18 | 0.39 / 2.75 | 0.02 / 0.10 | 1.15 / 3.15 | -0.00 / 0.04 |
| giant | 0 | 5.42 | 5.95 | 6.26 | 4.03 | 5.39 | 0.04 / 0.14 | 1.08 / 2.73 | 0.02 / 0.12 | 2.23 / 4.77 | -0.00 / 0.14 |
| all | 0 | 2.46 | 4.77 | 6.26 | 1.20 | 4.13 | 0.04 / 0.20 | 0.35 / 2.87 | 0.01 / 0.11 | 0.08 / 2.82 | -0.00 / 0.08 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 2.84 | 2.94 | 2.98 |
| hosts | 5.72 | 5.77 | 5.87 |
| workers | 5.67 | 5.82 | 6.16 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 2308 | 2507 |
| driver (s) | 865 | 879 |
| io (s) | 127 | 130 |
| jit (s) | 270 | 275 |
| gc (s) | 38.5 | 39.1 |
| other (s) | 44.4 | 47.3 |
| kernel (s) | 137 | 140 |
| host softirq (s) | 64.2 | 67.1 |
| host idle (s) | 403 | 556 |
| host iowait (s) | 0.32 | 0.37 |
| host steal (s) | 145 | 153 |
| tx (GB) | 27.0 | 27.6 |
| disk_read (GB) | 0.02 | 0.02 |
| disk_written (GB) | 0.04 | 0.04 |
| tx_packets | 2732387 | 2796337 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 13602 | 14090 |
| workers runnable (s) | 1769 | 1782 |
| workers link (s) | 10.2 | 10.7 |
| workers credit (s) | 97.9 | 138 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 399 | 436 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 32.4 | 138 |
| drivers runnable (s) | 32352 | 32367 |
| drivers link (s) | 285 | 285 |
| drivers credit (s) | 254 | 307 |
| drivers sleep (s) | 0.00 | 0.00 |
| drivers input (s) | 27712 | 27867 |
| drivers latch (s) | 0.55 | 0.65 |
| coordinators (s) | 65.2 | 66.2 |
| busiest coordinator (s) | 3.63 | 3.66 |
| managers (s) | 14.0 | 14.5 |
| busiest manager (s) | 3.99 | 4.11 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1722 | 700 | 79.6 | 84.2 | 61.6 | 102 | 96.9 | 351 | 1 | 0 | 0 | 19 | 0 | 30 |
| 2 | 1621 | 581 | 76.4 | 83.8 | 75.7 | 110 | 158 | 276 | 1 | 0 | 0 | 123 | 0 | 0 |
| 3 | 933 | 611 | 82.3 | 89.9 | 93.3 | 141 | 158 | 346 | 1 | 0 | 0 | 53 | 0 | 0 |
| 4 | 721 | 435 | 86.2 | 90.3 | 128 | 187 | 209 | 366 | 2 | 0 | 0 | 32 | 0 | 0 |
| 5 | 215 | 207 | 77.0 | 87.2 | 118 | 162 | 181 | 286 | 3 | 13 | 0 | 98 | 0 | 0 |
| 6 | 0 | 7 | 50.4 | 68.7 | 70.3 | 109 | 123 | 155 | 2 | 112 | 0 | 104 | 0 | 26 |
| 7 | 0 | 0 | 6.25 | 14.0 | 2.02 | 7.11 | 46.3 | 2 | 0 | 13 | 0 | 8 | 0 | 376 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 2.20 | 0.32 | 0.69 | 0.10 | 0.12 | 0.35 | 4.45 | 0.03 | 0.35 | 1.09 | 5.67 | 5.38 |
| worker-host43-3 | 3.23 | 0.34 | 0.91 | 0.10 | 0.11 | 0.41 | 5.29 | 0.00 | 0.15 | 0.65 | 5.72 | 48.3 |
| worker-host36-3 | 3.21 | 0.37 | 0.65 | 0.06 | 0.11 | 0.39 | 5.47 | 0.00 | 0.06 | 0.43 | 5.92 | 4.75 |
| worker-host62-6 | 3.14 | 0.39 | 0.54 | 0.07 | 0.14 | 0.42 | 5.14 | 0.00 | 0.00 | 0.79 | 5.63 | 2.31 |
| worker-host42-2 | 3.13 | 0.38 | 0.71 | 0.11 | 0.14 | 0.42 | 5.52 | 0.00 | 0.33 | 0.12 | 5.82 | 6.26 |
| worker-host44-2 | 3.06 | 0.35 | 0.76 | 0.11 | 0.11 | 0.31 | 5.50 | 0.00 | 0.00 | 0.43 | 5.67 | 48.2 |
| worker-host38-3 | 3.06 | 0.42 | 0.58 | 0.13 | 0.14 | 0.33 | 5.32 | 0.00 | 0.28 | 0.40 | 5.72 | 2.98 |
| worker-host44-7 | 2.28 | 0.26 | 0.77 | 0.19 | 0.12 | 0.40 | 5.08 | 0.02 | 0.20 | 0.76 | 5.63 | 242 |
| worker-host49-5 | 2.67 | 0.31 | 0.49 | 0.09 | 0.16 | 0.40 | 5.17 | 0.01 | 0.43 | 0.18 | 5.53 | 176 |
| worker-host59-5 | 2.11 | 0.18 | 0.84 | 0.06 | 0.11 | 0.45 | 5.24 | 0.03 | 0.33 | 0.34 | 5.72 | 142 |
| worker-host51-3 | 2.84 | 0.34 | 0.57 | 0.09 | 0.11 | 0.44 | 5.19 | 0.00 | 0.00 | 0.78 | 5.63 | 80.4 |
| worker-host58-1 | 2.73 | 0.32 | 0.71 | 0.10 | 0.12 | 0.40 | 5.08 | 0.02 | 0.38 | 0.41 | 5.72 | 78.1 |
| worker-host48-0 | 2.25 | 0.21 | 0.73 | 0.03 | 0.10 | 0.40 | 5.16 | 0.12 | 0.69 | 0.06 | 5.67 | 70.9 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 71.7 | 6.09 | 552 | 554 | 282 | 5.72 |
| host34 | 73.8 | 4.17 | 778 | 571 | 343 | 5.72 |
| host41 | 73.7 | 1.67 | 666 | 758 | 168 | 5.77 |
| host58 | 75.7 | 3.34 | 645 | 612 | 271 | 5.72 |
| host49 | 73.7 | 5.31 | 632 | 494 | 260 | 5.77 |
| host66 | 69.7 | 3.61 | 577 | 771 | 221 | 5.72 |
| host46 | 76.4 | 1.94 | 606 | 769 | 350 | 5.67 |
| host72 | 70.5 | 4.77 | 587 | 755 | 217 | 5.77 |
| host31 | 76.5 | 6.34 | 608 | 582 | 328 | 5.87 |
| host32 | 77.8 | 4.86 | 551 | 424 | 277 | 5.82 |
| host36 | 75.2 | 2.57 | 618 | 513 | 228 | 5.82 |
| host59 | 55.3 | 28.6 | 391 | 420 | 330 | 5.82 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 164 | 5.93 | 158 | 167 | 1.96 | 3.48 | 5.75 |
| depot_transfer_times | 24 | 82.2 | 8.19 | 173 | 206 | 2.23 | 4.82 | 5.91 |
| underpriced_accounts | 24 | 80.3 | 4.60 | 195 | 540 | 2.20 | 5.34 | 6.23 |
| missing_delivery_scans | 24 | 62.0 | 3.96 | 203 | 654 | 2.91 | 4.61 | 6.26 |
| top_consignees | 24 | 59.2 | 2.62 | 155 | 161 | 2.22 | 4.47 | 5.95 |
| transit_statistics | 75 | 56.0 | 0.37 | 156 | 161 | 1.26 | 2.90 | 5.73 |
| currency_translation | 75 | 43.3 | 0.01 | 182 | 184 | 1.07 | 2.16 | 5.79 |
| incident_search | 75 | 43.0 | 0.25 | 152 | 155 | 0.98 | 3.37 | 5.64 |
| unbilled_consignments | 75 | 42.8 | 0.17 | 151 | 152 | 1.14 | 2.71 | 5.59 |
| receivables_aging | 154 | 35.0 | 0.18 | 40.9 | 41.0 | 1.15 | 3.12 | 5.73 |
| audit_export | 24 | 30.3 | 0.22 | 179 | 539 | 1.79 | 4.59 | 6.15 |
| haulier_accruals | 75 | 26.1 | 0.04 | 173 | 175 | 0.74 | 2.44 | 5.44 |
| trial_balance | 75 | 25.7 | 0.00 | 176 | 178 | 1.04 | 2.42 | 5.90 |
| overhead_allocation | 75 | 25.7 | 0.03 | 178 | 183 | 1.07 | 2.64 | 5.90 |
| days_to_pay | 154 | 21.8 | 0.21 | 40.9 | 81.1 | 1.00 | 3.08 | 5.59 |
| unreferenced_receipts | 154 | 21.7 | 0.09 | 40.9 | 41.1 | 0.87 | 3.13 | 5.95 |
| billing_cube | 154 | 19.2 | 0.72 | 40.0 | 81.0 | 0.91 | 2.73 | 5.79 |
| inactive_accounts | 155 | 16.1 | 0.27 | 42.2 | 121 | 0.98 | 2.40 | 5.64 |
| revenue_concentration | 155 | 12.7 | 0.45 | 41.5 | 44.0 | 0.81 | 2.72 | 5.65 |
| billing_variance | 154 | 9.90 | 0.07 | 41.2 | 81.0 | 0.69 | 2.16 | 5.55 |
| latest_scans | 350 | 7.93 | 0.00 | 19.1 | 20.1 | 0.09 | 2.19 | 5.77 |
| disputed_charges | 350 | 6.95 | 0.00 | 21.5 | 22.5 | 0.10 | 0.81 | 5.43 |
| contract_haulage_cost | 350 | 6.31 | 0.02 | 11.7 | 12.7 | 0.07 | 2.45 | 5.64 |
| account_statement | 350 | 5.29 | 0.23 | 2.22 | 2.42 | 0.03 | 3.12 | 5.69 |
| ledger_movements | 350 | 4.59 | 0.01 | 13.5 | 14.1 | 0.05 | 0.95 | 5.90 |
| contract_revenue | 350 | 4.57 | 0.00 | 6.65 | 7.01 | 0.03 | 2.13 | 5.66 |
| contract_service_totals | 350 | 4.48 | 0.05 | 4.65 | 4.99 | 0.03 | 2.41 | 5.48 |
| claim_statistics | 350 | 3.00 | 0.30 | 4.47 | 5.00 | 0.05 | 1.33 | 5.54 |
| consignment_search | 350 | 2.87 | 0.01 | 5.00 | 5.34 | 0.03 | 1.33 | 5.96 |
| credit_utilization | 350 | 2.45 | 0.01 | 4.85 | 7.11 | 0.05 | 0.82 | 5.44 |
| vehicle_idle_times | 350 | 2.22 | 0.11 | 6.19 | 6.41 | 0.03 | 1.87 | 5.93 |
| open_items | 350 | 1.16 | 0.00 | 1.41 | 1.58 | 0.02 | 1.65 | 5.36 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 151 | 1.56 | 0.02 | 1.51 | 7.96 | 9.29 | 79.1 | 0.00 |
| depot_transfer_times | 0 of 4 | 24 | 152 | 1.10 | 0.02 | 1.57 | 19.1 | 17.2 | 321 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 152 | 0.71 | 0.01 | 1.15 | 10.1 | 0.04 | 4.91 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 42.2 | 2.17 | 0.07 | 2.19 | 0.00 | 1.93 | 20.0 | 0.00 |
| top_consignees | 0 of 3 | 24 | 152 | 1.49 | 0.02 | 1.64 | 9.68 | 8.17 | 109 | 0.00 |
| network_activity | 1 of 3 | 75 | 15.4 | 0.62 | 0.05 | 1.91 | 0.00 | 0.00 | 0.01 | 0.00 |
| unbilled_consignments | 0 of 2 | 75 | 151 | 0.55 | 0.01 | 1.10 | 21.1 | 0.13 | 2.25 | 0.00 |
| incident_search | 0 of 3 | 75 | 151 | 0.54 | 0.01 | 1.10 | 9.82 | 0.44 | 3.37 | 0.00 |
| currency_translation | 0 of 2 | 73 | 176 | 0.56 | 0.01 | 1.02 | 14.4 | 0.00 | 0.11 | 0.00 |
| receivables_aging | 0 of 2 | 152 | 40.0 | 0.22 | 0.01 | 1.11 | 2.91 | 0.13 | 1.15 | 0.00 |
| underpriced_accounts | 2 of 10 | 23 | 153 | 1.07 | 0.01 | 1.77 | 19.8 | 8.76 | 76.1 | 0.00 |
| underpriced_accounts | 3 of 10 | 23 | 153 | 0.65 | 0.01 | 1.24 | 9.69 | 8.30 | 98.8 | 0.00 |
| missing_delivery_scans | 5 of 10 | 23 | 148 | 0.89 | 0.01 | 2.24 | 9.52 | 2.85 | 47.2 | 0.00 |
| haulier_accruals | 0 of 2 | 73 | 167 | 0.33 | 0.01 | 0.89 | 6.28 | 0.03 | 0.56 | 0.00 |
| underpriced_accounts | 4 of 10 | 23 | 12.7 | 1.07 | 0.12 | 2.19 | 0.00 | 0.00 | 0.00 | 0.00 |
| top_consignees | 1 of 3 | 24 | 8.46 | 0.98 | 0.16 | 2.33 | 0.00 | 0.00 | 0.08 | 0.00 |
| trial_balance | 0 of 2 | 72 | 167 | 0.32 | 0.01 | 0.89 | 5.64 | 0.00 | 0.06 | 0.00 |
| overhead_allocation | 1 of 3 | 70 | 162 | 0.32 | 0.01 | 0.89 | 5.99 | 0.01 | 0.05 | 0.00 |
| audit_export | 0 of 5 | 24 | 179 | 0.88 | 0.01 | 1.34 | 8.20 | 0.00 | 0.00 | 0.00 |
| unreferenced_receipts | 0 of 2 | 151 | 40.0 | 0.13 | 0.01 | 1.00 | 1.10 | 0.04 | 0.59 | 0.00 |
| missing_delivery_scans | 4 of 10 | 23 | 10.7 | 0.72 | 0.10 | 2.19 | 0.00 | 2.85 | 18.6 | 0.00 |
| days_to_pay | 1 of 3 | 151 | 40.0 | 0.12 | 0.01 | 0.85 | 2.93 | 0.02 | 0.41 | 0.00 |
| billing_cube | 1 of 3 | 154 | 40.0 | 0.10 | 0.00 | 0.80 | 1.06 | 0.00 | 0.02 | 0.00 |
| missing_delivery_scans | 2 of 10 | 23 | 148 | 0.33 | 0.01 | 1.85 | 19.5 | 6.60 | 39.6 | 0.00 |
| missing_delivery_scans | 3 of 10 | 23 | 149 | 0.21 | 0.00 | 0.99 | 9.52 | 7.90 | 50.9 | 0.00 |
| revenue_concentration | 0 of 5 | 154 | 40.0 | 0.06 | 0.00 | 0.79 | 2.30 | 0.08 | 1.42 | 0.00 |
| billing_cube | 0 of 3 | 154 | 40.0 | 0.03 | 0.00 | 0.78 | 0.32 | 0.32 | 4.69 | 0.00 |
| latest_scans | 0 of 2 | 350 | 19.1 | 0.02 | 0.00 | 0.10 | 0.30 | 0.00 | 0.01 | 0.00 |
| inactive_accounts | 0 of 4 | 155 | 40.0 | 0.04 | 0.00 | 0.26 | 4.40 | 0.08 | 0.99 | 0.00 |
| disputed_charges | 0 of 2 | 350 | 21.5 | 0.02 | 0.00 | 0.08 | 0.17 | 0.00 | 0.01 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| missing_delivery_scans | team_05 | 1 | 5.23 | 0.04 | 0.00 | 0.02 | 0.99 | -0.01 |
| underpriced_accounts | team_02 | 1 | 4.74 | 0.03 | 0.13 | 0.01 | 1.31 | 0.01 |
| underpriced_accounts | team_02 | 1 | 3.99 | 0.04 | 0.66 | 0.02 | 1.53 | -0.01 |
| audit_export | team_02 | 1 | 5.50 | 0.02 | 0.00 | 0.01 | 0.43 | 0.19 |
| missing_delivery_scans | team_00 | 1 | 4.03 | 0.03 | 1.25 | 0.01 | 0.81 | -0.00 |
| missing_delivery_scans | team_05 | 1 | 2.44 | 0.04 | 0.61 | 0.02 | 2.98 | -0.00 |
| underpriced_accounts | team_02 | 1 | 4.93 | 0.04 | 0.00 | 0.01 | 1.13 | -0.01 |
| missing_delivery_scans | team_02 | 1 | 3.71 | 0.05 | 0.90 | 0.02 | 1.42 | -0.01 |
| audit_export | team_02 | 1 | 4.43 | 0.03 | 0.40 | 0.01 | 1.06 | 0.14 |
| audit_export | team_02 | 1 | 3.50 | 0.04 | 1.08 | 0.02 | 1.31 | 0.09 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 962200 |
| Probe | 283182 |
| QueryReport | 199432 |
| DiskReport | 12500 |
| Heartbeat | 12297 |
| SpeedReport | 10455 |
| StreamCredit | 2091 |
| KeepAlive | 1398 |
| Finished | 118 |
| HealthReport | 50 |

## Other log events

| message | count |
|---|---|
| The longest recent step held the lock for N ms, including garbage collection  | 1 |
