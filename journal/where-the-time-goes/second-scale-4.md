# The fourth close at scale 4, second run: 6000 queries in 14.0 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 5.80 | 10.8 | 13.5 | 1.68 | 9.20 | 0.03 / 0.24 | 1.40 / 8.93 | 0.01 / 0.18 | 0.02 / 3.19 | -0.01 / 0.06 |
| medium | 0 | 8.59 | 11.7 | 13.5 | 4.58 | 11.6 | 0.04 / 0.27 | 1.71 / 9.00 | 0.01 / 0.14 | 1.65 / 10.90 | -0.01 / 0.05 |
| wide | 0 | 9.02 | 12.1 | 13.3 | 5.60 | 11.5 | 0.04 / 1.98 | 1.77 / 9.12 | 0.02 / 0.12 | 2.15 / 11.18 | -0.01 / 0.04 |
| giant | 0 | 12.4 | 13.3 | 14.0 | 9.59 | 13.1 | 0.05 / 2.37 | 2.25 / 8.47 | 0.02 / 0.14 | 3.10 / 13.00 | -0.00 / 0.15 |
| all | 0 | 6.96 | 11.4 | 14.0 | 2.53 | 11.3 | 0.04 / 0.63 | 1.51 / 9.00 | 0.01 / 0.17 | 0.08 / 9.82 | -0.01 / 0.06 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 7.38 | 7.57 | 7.85 |
| hosts | 12.9 | 13.2 | 13.3 |
| workers | 12.9 | 13.5 | 13.8 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 5309 | 5622 |
| driver (s) | 1235 | 1251 |
| io (s) | 160 | 162 |
| jit (s) | 471 | 476 |
| gc (s) | 153 | 155 |
| other (s) | 91.1 | 95.7 |
| kernel (s) | 213 | 217 |
| tunnel process 2 (s) | 217 | 222 |
| tunnel process 1 (s) | 213 | 219 |
| :kworker (s) | 103 | 106 |
| other nodes (s) | 31.3 | 33.3 |
| host softirq (s) | 121 | 125 |
| host idle (s) | 2173 | 2423 |
| host iowait (s) | 3.42 | 3.70 |
| host steal (s) | 294 | 304 |
| tx (GB) | 25.4 | 26.1 |
| disk_read (GB) | 0.00 | 0.00 |
| disk_written (GB) | 0.09 | 0.09 |
| tx_packets | 4313757 | 4403372 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 13360 | 13833 |
| workers runnable (s) | 2365 | 2381 |
| workers link (s) | 8.79 | 10.4 |
| workers credit (s) | 8.36 | 8.56 |
| workers sleep (s) | 2.73 | 2.73 |
| workers input (s) | 2870 | 2979 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 38.1 | 218 |
| drivers runnable (s) | 36738 | 36756 |
| drivers link (s) | 74.6 | 76.7 |
| drivers credit (s) | 18.4 | 18.6 |
| drivers sleep (s) | 119 | 119 |
| drivers input (s) | 69378 | 69573 |
| drivers latch (s) | 0.00 | 0.00 |
| coordinators (s) | 130 | 131 |
| busiest coordinator (s) | 4.31 | 4.36 |
| managers (s) | 23.3 | 23.9 |
| busiest manager (s) | 6.51 | 6.65 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1945 | 711 | 81.2 | 86.1 | 37.1 | 85.3 | 65.7 | 359 | 0 | 0 | 0 | 9 | 0 | 32 |
| 2 | 2211 | 597 | 71.4 | 88.8 | 60.4 | 91.1 | 92.7 | 275 | 2 | 0 | 0 | 124 | 0 | 0 |
| 3 | 2156 | 530 | 34.6 | 83.1 | 9.93 | 59.5 | 38.2 | 119 | 0 | 0 | 0 | 280 | 0 | 0 |
| 4 | 2109 | 495 | 20.4 | 61.9 | 7.52 | 36.7 | 21.8 | 48 | 0 | 0 | 0 | 352 | 0 | 0 |
| 5 | 1911 | 497 | 37.8 | 52.3 | 11.5 | 17.0 | 31.5 | 96 | 0 | 0 | 0 | 304 | 0 | 0 |
| 6 | 1647 | 494 | 45.0 | 64.2 | 16.9 | 23.7 | 42.3 | 131 | 0 | 0 | 0 | 269 | 0 | 0 |
| 7 | 1377 | 486 | 44.2 | 66.0 | 19.2 | 36.8 | 43.9 | 127 | 0 | 0 | 0 | 273 | 0 | 0 |
| 8 | 1137 | 479 | 56.5 | 84.3 | 70.8 | 83.4 | 108 | 199 | 2 | 0 | 0 | 199 | 0 | 0 |
| 9 | 897 | 471 | 58.5 | 84.0 | 48.0 | 58.3 | 97.0 | 196 | 1 | 0 | 0 | 204 | 0 | 0 |
| 10 | 633 | 456 | 67.5 | 86.9 | 56.2 | 71.3 | 93.9 | 250 | 0 | 0 | 0 | 150 | 0 | 0 |
| 11 | 297 | 355 | 66.7 | 87.0 | 59.6 | 81.4 | 119 | 228 | 1 | 1 | 0 | 170 | 0 | 0 |
| 12 | 11 | 202 | 61.9 | 84.3 | 52.0 | 75.7 | 117 | 212 | 2 | 1 | 1 | 184 | 0 | 0 |
| 13 | 0 | 43 | 44.0 | 63.0 | 40.7 | 66.6 | 93.3 | 114 | 1 | 3 | 1 | 281 | 0 | 1 |
| 14 | 0 | 0 | 17.8 | 34.8 | 17.5 | 28.2 | 47.6 | 29 | 2 | 1 | 0 | 182 | 0 | 186 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 3.13 | 0.41 | 1.19 | 0.39 | 0.24 | 0.54 | 5.95 | 0.03 | 0.02 | 7.45 | 13.0 | 12.9 |
| worker-51-5 | 5.01 | 0.61 | 1.48 | 0.88 | 0.31 | 0.94 | 9.44 | 0.01 | 0.00 | 3.68 | 12.7 | 26.8 |
| worker-56-4 | 4.73 | 0.58 | 2.34 | 0.63 | 0.34 | 0.75 | 9.83 | 0.00 | 0.00 | 3.73 | 12.6 | 17.4 |
| worker-52-0 | 4.39 | 0.46 | 1.56 | 0.80 | 0.35 | 0.78 | 11.1 | 0.00 | 0.00 | 2.08 | 12.8 | 107 |
| worker-69-1 | 4.30 | 0.58 | 1.49 | 0.54 | 0.33 | 0.55 | 8.15 | 0.01 | 0.00 | 5.10 | 13.3 | 5.57 |
| worker-41-3 | 4.29 | 0.58 | 1.51 | 0.85 | 0.31 | 0.65 | 7.36 | 0.00 | 0.01 | 6.37 | 13.0 | 9.23 |
| worker-56-0 | 4.26 | 0.54 | 2.07 | 0.62 | 0.28 | 0.69 | 9.08 | 0.00 | 0.00 | 4.46 | 12.5 | 0.88 |
| worker-29-5 | 3.29 | 0.36 | 1.35 | 0.80 | 0.27 | 1.07 | 13.2 | 0.00 | 0.00 | 0.06 | 13.2 | 1218 |
| worker-29-1 | 3.16 | 0.32 | 1.24 | 0.42 | 0.28 | 0.79 | 12.3 | 0.00 | 0.00 | 1.07 | 12.4 | 757 |
| worker-29-4 | 3.09 | 0.36 | 1.31 | 0.40 | 0.28 | 0.90 | 12.3 | 0.00 | 0.00 | 1.07 | 12.3 | 612 |
| worker-38-2 | 3.62 | 0.42 | 1.72 | 0.61 | 0.32 | 0.95 | 12.0 | 0.00 | 0.00 | 1.19 | 11.9 | 470 |
| worker-38-5 | 3.48 | 0.40 | 1.58 | 0.57 | 0.30 | 0.91 | 11.6 | 0.00 | 0.00 | 1.97 | 12.2 | 424 |
| worker-38-4 | 3.42 | 0.39 | 1.77 | 0.57 | 0.32 | 1.07 | 12.3 | 0.00 | 0.00 | 0.87 | 12.3 | 246 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 51.4 | 5.42 | 521 | 525 | 277 | 13.0 |
| host31 | 49.3 | 9.19 | 570 | 495 | 316 | 12.9 |
| host54 | 49.5 | 12.7 | 565 | 495 | 350 | 12.9 |
| host20 | 47.8 | 0.35 | 562 | 631 | 225 | 13.0 |
| host34 | 50.8 | 0.44 | 558 | 666 | 226 | 13.1 |
| host43 | 48.2 | 0.50 | 548 | 666 | 203 | 13.0 |
| host65 | 48.4 | 0.81 | 520 | 648 | 205 | 13.1 |
| host48 | 51.5 | 0.70 | 518 | 647 | 222 | 13.1 |
| host28 | 51.9 | 0.45 | 516 | 547 | 223 | 13.3 |
| host69 | 60.2 | 5.42 | 505 | 563 | 269 | 13.3 |
| host22 | 47.3 | 0.83 | 507 | 528 | 160 | 13.3 |
| host25 | 52.0 | 5.25 | 518 | 575 | 316 | 13.3 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 285 | 5.19 | 194 | 216 | 4.71 | 12.5 | 12.9 |
| depot_transfer_times | 24 | 107 | 8.31 | 191 | 252 | 3.60 | 13.0 | 14.0 |
| underpriced_accounts | 24 | 103 | 4.75 | 238 | 667 | 3.64 | 12.5 | 13.4 |
| top_consignees | 24 | 91.8 | 2.40 | 207 | 224 | 3.18 | 12.9 | 13.3 |
| incident_search | 75 | 72.3 | 0.16 | 199 | 205 | 2.08 | 8.92 | 12.8 |
| missing_delivery_scans | 24 | 71.0 | 3.34 | 221 | 774 | 3.18 | 13.2 | 13.8 |
| transit_statistics | 75 | 70.9 | 0.07 | 196 | 205 | 2.15 | 12.7 | 13.2 |
| unbilled_consignments | 75 | 55.6 | 0.13 | 188 | 189 | 1.97 | 8.86 | 12.9 |
| currency_translation | 75 | 53.4 | 0.01 | 199 | 201 | 2.89 | 12.6 | 13.0 |
| audit_export | 24 | 42.4 | 0.15 | 210 | 635 | 2.92 | 12.9 | 13.5 |
| receivables_aging | 154 | 39.7 | 0.09 | 40.0 | 41.1 | 2.03 | 12.9 | 13.2 |
| overhead_allocation | 75 | 38.5 | 0.03 | 198 | 203 | 2.14 | 11.5 | 12.7 |
| haulier_accruals | 75 | 37.8 | 0.02 | 191 | 193 | 1.85 | 8.86 | 13.3 |
| trial_balance | 75 | 31.8 | 0.00 | 188 | 190 | 1.86 | 12.8 | 13.2 |
| days_to_pay | 154 | 24.9 | 0.16 | 40.0 | 81.1 | 1.40 | 12.8 | 13.1 |
| unreferenced_receipts | 155 | 24.6 | 0.05 | 40.0 | 41.7 | 2.02 | 12.1 | 13.5 |
| billing_cube | 154 | 21.5 | 0.73 | 40.0 | 81.0 | 1.50 | 12.6 | 13.2 |
| inactive_accounts | 155 | 19.9 | 0.20 | 44.0 | 121 | 1.82 | 10.9 | 12.7 |
| revenue_concentration | 154 | 14.9 | 0.45 | 40.0 | 43.9 | 1.49 | 9.79 | 13.0 |
| billing_variance | 154 | 12.9 | 0.04 | 41.1 | 81.0 | 1.54 | 10.8 | 13.2 |
| latest_scans | 350 | 10.0 | 0.00 | 17.6 | 18.6 | 0.08 | 7.67 | 13.2 |
| disputed_charges | 350 | 9.15 | 0.00 | 21.5 | 22.5 | 0.09 | 4.75 | 13.5 |
| contract_service_totals | 350 | 8.54 | 0.04 | 6.23 | 6.61 | 0.03 | 9.98 | 12.2 |
| contract_haulage_cost | 350 | 7.69 | 0.01 | 10.0 | 11.0 | 0.04 | 6.23 | 13.3 |
| ledger_movements | 350 | 6.10 | 0.01 | 12.1 | 12.8 | 0.04 | 6.07 | 13.0 |
| consignment_search | 350 | 6.07 | 0.01 | 7.62 | 8.01 | 0.03 | 3.48 | 12.3 |
| contract_revenue | 350 | 5.69 | 0.00 | 6.45 | 6.84 | 0.03 | 8.58 | 13.3 |
| vehicle_idle_times | 350 | 5.16 | 0.11 | 8.37 | 8.81 | 0.03 | 9.15 | 13.4 |
| account_statement | 350 | 4.87 | 0.17 | 1.89 | 2.11 | 0.02 | 10.7 | 12.9 |
| claim_statistics | 350 | 4.67 | 0.28 | 4.00 | 5.00 | 0.05 | 1.85 | 12.1 |
| credit_utilization | 350 | 3.37 | 0.01 | 4.82 | 6.90 | 0.04 | 2.13 | 13.4 |
| open_items | 350 | 1.56 | 0.00 | 1.45 | 1.65 | 0.02 | 5.24 | 12.4 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 194 | 2.52 | 0.03 | 4.51 | 7.83 | 8.98 | 69.2 | 0.00 |
| network_activity | 1 of 3 | 75 | 21.1 | 1.17 | 0.08 | 4.90 | 0.00 | 0.00 | 0.01 | 0.00 |
| depot_transfer_times | 0 of 4 | 24 | 191 | 1.48 | 0.02 | 4.26 | 18.9 | 16.8 | 327 | 0.00 |
| incident_search | 0 of 3 | 75 | 199 | 0.90 | 0.01 | 2.54 | 10.7 | 0.48 | 2.09 | 0.00 |
| top_consignees | 0 of 3 | 24 | 207 | 2.33 | 0.03 | 4.78 | 9.42 | 7.88 | 100 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 45.6 | 2.69 | 0.09 | 4.89 | 0.00 | 1.97 | 18.6 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 196 | 0.87 | 0.01 | 2.71 | 9.58 | 0.05 | 0.87 | 0.00 |
| unbilled_consignments | 0 of 2 | 70 | 190 | 0.66 | 0.01 | 2.30 | 20.6 | 0.13 | 1.77 | 0.00 |
| currency_translation | 0 of 2 | 67 | 189 | 0.65 | 0.01 | 2.98 | 14.1 | 0.00 | 0.12 | 0.00 |
| receivables_aging | 0 of 2 | 146 | 40.0 | 0.24 | 0.01 | 2.57 | 2.73 | 0.14 | 0.60 | 0.00 |
| top_consignees | 1 of 3 | 24 | 15.2 | 1.31 | 0.14 | 5.46 | 0.00 | 0.00 | 0.07 | 0.00 |
| haulier_accruals | 0 of 2 | 69 | 181 | 0.44 | 0.01 | 2.09 | 6.26 | 0.04 | 0.29 | 0.00 |
| overhead_allocation | 1 of 3 | 68 | 187 | 0.44 | 0.01 | 2.60 | 6.66 | 0.01 | 0.06 | 0.00 |
| trial_balance | 0 of 2 | 72 | 182 | 0.40 | 0.01 | 2.21 | 4.93 | 0.00 | 0.06 | 0.00 |
| audit_export | 0 of 5 | 22 | 203 | 1.03 | 0.02 | 2.73 | 8.15 | 0.00 | 0.00 | 0.00 |
| underpriced_accounts | 2 of 10 | 12 | 212 | 1.41 | 0.02 | 3.26 | 20.0 | 8.67 | 75.3 | 0.00 |
| days_to_pay | 1 of 3 | 150 | 40.0 | 0.13 | 0.01 | 1.64 | 2.68 | 0.02 | 0.09 | 0.00 |
| unreferenced_receipts | 0 of 2 | 130 | 40.0 | 0.15 | 0.01 | 2.52 | 1.13 | 0.03 | 0.32 | 0.00 |
| underpriced_accounts | 0 of 8 | 9 | 204 | 1.53 | 0.02 | 3.28 | 24.0 | 12.2 | 106 | 0.00 |
| missing_delivery_scans | 5 of 10 | 16 | 195 | 0.93 | 0.01 | 3.01 | 8.80 | 2.57 | 20.8 | 0.00 |
| billing_cube | 1 of 3 | 154 | 40.0 | 0.10 | 0.01 | 1.64 | 0.81 | 0.00 | 0.02 | 0.00 |
| underpriced_accounts | 3 of 10 | 12 | 204 | 0.75 | 0.01 | 0.88 | 9.82 | 8.30 | 93.2 | 0.00 |
| underpriced_accounts | 1 of 8 | 9 | 197 | 0.89 | 0.01 | 2.99 | 11.1 | 10.0 | 114 | 0.00 |
| underpriced_accounts | 4 of 10 | 12 | 18.0 | 1.08 | 0.10 | 3.91 | 0.00 | 0.00 | 0.00 | 0.00 |
| underpriced_accounts | 2 of 8 | 9 | 20.1 | 1.32 | 0.11 | 3.93 | 0.00 | 0.00 | 0.00 | 0.00 |
| revenue_concentration | 0 of 5 | 143 | 40.0 | 0.08 | 0.00 | 1.86 | 2.02 | 0.08 | 1.15 | 0.00 |
| missing_delivery_scans | 3 of 8 | 8 | 190 | 1.21 | 0.02 | 2.71 | 11.0 | 3.50 | 27.6 | 0.00 |
| missing_delivery_scans | 2 of 10 | 16 | 199 | 0.49 | 0.01 | 3.05 | 17.7 | 5.93 | 35.6 | 0.00 |
| missing_delivery_scans | 4 of 10 | 16 | 8.12 | 0.52 | 0.10 | 3.44 | 0.00 | 2.57 | 16.6 | 0.00 |
| latest_scans | 0 of 2 | 350 | 17.6 | 0.03 | 0.00 | 0.33 | 0.30 | 0.00 | 0.01 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| depot_transfer_times | team_02 | 1 | 13.5 | 0.03 | 0.00 | 0.01 | 0.45 | -0.02 |
| missing_delivery_scans | team_02 | 1 | 13.2 | 0.04 | 0.00 | 0.01 | 0.64 | -0.02 |
| missing_delivery_scans | team_05 | 1 | 12.9 | 0.05 | 0.00 | 0.03 | 0.82 | -0.03 |
| missing_delivery_scans | team_05 | 1 | 11.2 | 0.02 | 0.00 | 0.01 | 2.44 | 0.00 |
| missing_delivery_scans | team_02 | 1 | 9.69 | 0.04 | 2.17 | 0.03 | 1.64 | 0.03 |
| missing_delivery_scans | team_02 | 1 | 0.32 | 0.07 | 0.00 | 0.01 | 13.1 | -0.02 |
| disputed_charges | team_05 | 1 | 13.5 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| unreferenced_receipts | team_02 | 1 | 13.5 | 0.01 | 0.00 | 0.00 | 0.02 | 0.00 |
| missing_delivery_scans | team_05 | 1 | 0.70 | 0.01 | 6.42 | 0.01 | 6.35 | 0.00 |
| audit_export | team_02 | 1 | 0.35 | 0.02 | 0.00 | 0.01 | 12.9 | 0.17 |

## Other log events

| message | count |
|---|---|
| Attempt failed some nodes cannot reach worker \"worker-N-N\ | 60 |
| The longest recent step held the lock for N ms, including garbage collection  | 2 |
| avoiding worker-N-N: some of its links are down  | 1 |
