# A warm close at scale 25, second run: 6000 queries in 33.8 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 8.14 | 23.7 | 32.9 | 3.81 | 20.3 | 0.03 / 0.34 | 3.27 / 20.13 | 0.01 / 0.15 | 0.03 / 7.17 | -0.00 / 0.03 |
| medium | 0 | 13.0 | 26.4 | 32.9 | 8.55 | 24.6 | 0.03 / 0.34 | 3.63 / 20.07 | 0.01 / 0.13 | 3.59 / 13.51 | -0.00 / 0.03 |
| wide | 0 | 14.4 | 26.7 | 32.9 | 9.75 | 26.1 | 0.03 / 0.25 | 3.62 / 19.22 | 0.02 / 0.09 | 5.04 / 17.88 | -0.00 / 0.03 |
| giant | 0 | 28.1 | 32.9 | 33.8 | 20.3 | 31.4 | 0.04 / 0.58 | 7.99 / 21.15 | 0.03 / 0.18 | 11.36 / 28.83 | 0.00 / 0.79 |
| all | 0 | 9.76 | 25.2 | 33.8 | 5.89 | 25.1 | 0.03 / 0.34 | 3.42 / 20.13 | 0.01 / 0.14 | 0.12 / 13.94 | -0.00 / 0.04 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 14.7 | 15.4 | 15.7 |
| hosts | 31.8 | 32.2 | 32.6 |
| workers | 31.8 | 32.4 | 33.1 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 12871 | 13515 |
| driver (s) | 5395 | 5464 |
| io (s) | 556 | 562 |
| jit (s) | 453 | 458 |
| gc (s) | 655 | 659 |
| other (s) | 289 | 298 |
| kernel (s) | 754 | 764 |
| tunnel process 1 (s) | 728 | 742 |
| tunnel process 2 (s) | 652 | 667 |
| :kworker (s) | 289 | 297 |
| :python3 (s) | 53.7 | 56.2 |
| host softirq (s) | 360 | 371 |
| host idle (s) | 2667 | 3141 |
| host iowait (s) | 1.57 | 1.69 |
| host steal (s) | 515 | 539 |
| tx (GB) | 159 | 161 |
| disk_read (GB) | 1.01 | 1.01 |
| disk_written (GB) | 2.70 | 2.73 |
| tx_packets | 16496222 | 16738642 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 98613 | 99290 |
| workers runnable (s) | 9353 | 9436 |
| workers link (s) | 195 | 196 |
| workers credit (s) | 69.5 | 70.3 |
| workers sleep (s) | 28.8 | 28.8 |
| workers input (s) | 3202 | 3529 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 30.1 | 252 |
| drivers runnable (s) | 156822 | 156923 |
| drivers link (s) | 2392 | 2393 |
| drivers credit (s) | 681 | 683 |
| drivers sleep (s) | 1104 | 1107 |
| drivers input (s) | 311752 | 312598 |
| drivers latch (s) | 0.00 | 0.00 |
| coordinators (s) | 205 | 208 |
| busiest coordinator (s) | 5.65 | 5.75 |
| managers (s) | 43.2 | 44.0 |
| busiest manager (s) | 9.52 | 9.64 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 2291 | 570 | 85.1 | 88.7 | 43.4 | 112 | 83.3 | 386 | 0 | 0 | 0 | 1 | 0 | 13 |
| 4 | 2138 | 534 | 87.8 | 91.6 | 118 | 195 | 144 | 386 | 1 | 1 | 0 | 12 | 0 | 0 |
| 6 | 1960 | 489 | 85.9 | 92.2 | 94.5 | 150 | 141 | 358 | 7 | 2 | 0 | 32 | 0 | 0 |
| 8 | 1718 | 456 | 83.1 | 91.4 | 80.2 | 144 | 116 | 336 | 2 | 3 | 0 | 59 | 0 | 0 |
| 10 | 1466 | 436 | 81.2 | 91.4 | 69.8 | 134 | 99.6 | 324 | 1 | 3 | 0 | 72 | 0 | 0 |
| 12 | 1221 | 398 | 70.2 | 90.9 | 68.6 | 134 | 98.9 | 267 | 2 | 4 | 0 | 127 | 0 | 0 |
| 14 | 1107 | 367 | 62.8 | 90.5 | 55.6 | 118 | 92.4 | 238 | 1 | 2 | 0 | 159 | 0 | 0 |
| 16 | 975 | 378 | 78.3 | 90.7 | 109 | 152 | 169 | 311 | 5 | 2 | 0 | 83 | 0 | 0 |
| 18 | 866 | 371 | 84.3 | 91.5 | 147 | 213 | 219 | 337 | 10 | 2 | 0 | 52 | 0 | 0 |
| 20 | 774 | 346 | 83.0 | 90.9 | 149 | 210 | 202 | 321 | 8 | 3 | 0 | 68 | 0 | 0 |
| 22 | 681 | 306 | 67.7 | 91.6 | 74.6 | 168 | 125 | 253 | 3 | 2 | 0 | 143 | 0 | 0 |
| 24 | 426 | 291 | 71.3 | 90.2 | 134 | 208 | 192 | 251 | 14 | 2 | 0 | 133 | 0 | 0 |
| 26 | 221 | 215 | 78.2 | 89.6 | 94.1 | 157 | 135 | 309 | 4 | 1 | 1 | 84 | 0 | 0 |
| 28 | 14 | 159 | 69.2 | 86.4 | 135 | 191 | 204 | 240 | 21 | 2 | 3 | 134 | 0 | 0 |
| 30 | 0 | 67 | 59.5 | 79.5 | 86.7 | 168 | 137 | 180 | 11 | 1 | 7 | 202 | 0 | 0 |
| 32 | 0 | 30 | 52.7 | 76.4 | 68.5 | 117 | 116 | 166 | 6 | 6 | 4 | 217 | 0 | 1 |
| 34 | 0 | 0 | 22.1 | 35.9 | 20.2 | 38.0 | 45.2 | 55 | 1 | 1 | 0 | 188 | 0 | 156 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 13.7 | 1.41 | 1.14 | 1.65 | 0.75 | 1.91 | 23.6 | 0.49 | 0.18 | 8.82 | 31.7 | 25.7 |
| worker-47-6 | 17.7 | 1.52 | 1.27 | 2.05 | 0.78 | 1.96 | 27.8 | 0.25 | 0.00 | 5.47 | 32.0 | 32.8 |
| worker-44-0 | 17.3 | 1.45 | 1.27 | 2.01 | 0.78 | 1.72 | 28.5 | 0.23 | 0.00 | 4.88 | 32.3 | 58.3 |
| worker-52-1 | 17.1 | 1.46 | 2.06 | 1.95 | 0.86 | 2.04 | 30.8 | 0.11 | 0.00 | 2.63 | 32.7 | 130 |
| worker-35-4 | 17.1 | 1.32 | 1.49 | 1.92 | 0.74 | 2.12 | 27.8 | 0.42 | 0.00 | 4.77 | 31.8 | 13.8 |
| worker-52-0 | 17.1 | 1.51 | 1.79 | 2.07 | 0.77 | 2.19 | 29.9 | 0.13 | 0.00 | 2.36 | 31.6 | 57.2 |
| worker-52-7 | 17.0 | 1.50 | 1.60 | 1.81 | 0.85 | 1.98 | 29.8 | 0.04 | 0.00 | 3.55 | 32.0 | 24.4 |
| worker-62-0 | 16.5 | 1.54 | 1.28 | 2.46 | 0.98 | 2.84 | 31.6 | 0.08 | 0.00 | 0.48 | 31.3 | 1439 |
| worker-53-1 | 15.6 | 1.42 | 1.40 | 2.00 | 0.92 | 1.78 | 27.4 | 0.29 | 0.00 | 5.87 | 32.3 | 514 |
| worker-40-2 | 14.0 | 1.43 | 2.22 | 1.76 | 0.85 | 1.83 | 27.2 | 0.35 | 0.00 | 6.11 | 31.7 | 482 |
| worker-56-1 | 14.9 | 1.42 | 1.33 | 1.83 | 0.99 | 1.85 | 28.3 | 0.10 | 0.00 | 3.33 | 29.7 | 472 |
| worker-66-6 | 13.2 | 1.26 | 1.69 | 1.77 | 0.78 | 1.92 | 26.4 | 0.52 | 0.00 | 6.42 | 31.9 | 382 |
| worker-62-7 | 14.9 | 1.48 | 1.57 | 1.69 | 0.86 | 2.20 | 29.7 | 0.36 | 0.00 | 3.37 | 32.2 | 342 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 72.8 | 3.99 | 3218 | 3223 | 1986 | 31.8 |
| host61 | 66.6 | 0.63 | 3886 | 3671 | 1833 | 31.7 |
| host58 | 76.3 | 3.61 | 3650 | 3476 | 1769 | 31.8 |
| host29 | 72.1 | 2.53 | 3558 | 3439 | 1635 | 31.9 |
| host55 | 70.8 | 1.48 | 3539 | 3191 | 1770 | 31.7 |
| host26 | 65.6 | 0.63 | 3276 | 3719 | 1359 | 31.8 |
| host36 | 65.2 | 4.40 | 2940 | 3697 | 1682 | 31.6 |
| host37 | 66.2 | 4.15 | 3281 | 3671 | 3115 | 31.8 |
| host25 | 70.3 | 8.44 | 3234 | 3173 | 2502 | 32.6 |
| host24 | 75.7 | 1.88 | 2909 | 3138 | 1436 | 32.4 |
| host50 | 79.5 | 2.53 | 3435 | 3360 | 2489 | 32.3 |
| host60 | 77.3 | 1.50 | 3196 | 3264 | 1927 | 32.2 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 1912 | 33.3 | 196 | 256 | 10.3 | 21.8 | 29.4 |
| underpriced_accounts | 24 | 631 | 36.5 | 249 | 778 | 13.2 | 24.6 | 32.9 |
| depot_transfer_times | 24 | 579 | 50.0 | 228 | 335 | 12.7 | 28.0 | 32.9 |
| top_consignees | 24 | 548 | 17.1 | 172 | 225 | 11.0 | 29.7 | 32.9 |
| missing_delivery_scans | 24 | 447 | 20.6 | 250 | 820 | 12.2 | 26.1 | 33.8 |
| unbilled_consignments | 75 | 220 | 0.79 | 170 | 177 | 4.43 | 17.2 | 29.7 |
| incident_search | 75 | 183 | 0.60 | 178 | 198 | 5.68 | 15.1 | 32.1 |
| transit_statistics | 75 | 158 | 0.06 | 177 | 188 | 4.57 | 14.8 | 32.9 |
| receivables_aging | 154 | 152 | 1.01 | 40.0 | 81.0 | 3.85 | 14.6 | 31.1 |
| currency_translation | 75 | 145 | 0.01 | 204 | 207 | 4.37 | 13.5 | 32.9 |
| audit_export | 24 | 107 | 0.17 | 209 | 637 | 9.74 | 16.4 | 33.1 |
| unreferenced_receipts | 155 | 84.0 | 0.50 | 40.0 | 81.0 | 3.48 | 13.1 | 31.6 |
| inactive_accounts | 154 | 82.1 | 1.10 | 44.4 | 122 | 4.31 | 13.8 | 32.1 |
| overhead_allocation | 75 | 69.3 | 0.03 | 203 | 209 | 4.77 | 12.1 | 29.1 |
| billing_cube | 154 | 67.0 | 4.23 | 40.0 | 81.0 | 2.90 | 13.1 | 32.0 |
| days_to_pay | 154 | 64.3 | 0.91 | 40.0 | 82.4 | 3.12 | 13.8 | 30.7 |
| haulier_accruals | 75 | 61.7 | 0.02 | 184 | 186 | 3.94 | 13.6 | 30.4 |
| revenue_concentration | 155 | 59.0 | 2.23 | 40.0 | 49.2 | 4.83 | 14.7 | 32.9 |
| trial_balance | 75 | 55.4 | 0.00 | 185 | 187 | 3.17 | 12.9 | 31.3 |
| billing_variance | 154 | 23.2 | 0.22 | 40.3 | 81.6 | 2.84 | 11.6 | 30.7 |
| account_statement | 350 | 17.6 | 0.91 | 1.85 | 2.04 | 0.03 | 21.0 | 30.4 |
| claim_statistics | 350 | 17.5 | 1.71 | 4.08 | 6.03 | 0.23 | 6.09 | 31.0 |
| contract_service_totals | 350 | 14.1 | 0.16 | 4.41 | 4.71 | 0.03 | 13.6 | 29.7 |
| latest_scans | 350 | 13.3 | 0.00 | 14.0 | 15.0 | 0.09 | 11.4 | 32.9 |
| disputed_charges | 350 | 8.34 | 0.01 | 17.0 | 18.0 | 0.09 | 9.81 | 28.5 |
| contract_haulage_cost | 350 | 7.89 | 0.01 | 8.57 | 9.57 | 0.05 | 11.9 | 31.4 |
| vehicle_idle_times | 350 | 7.52 | 0.35 | 4.82 | 5.17 | 0.03 | 11.4 | 28.0 |
| ledger_movements | 350 | 7.09 | 0.01 | 13.4 | 14.1 | 0.04 | 9.05 | 31.7 |
| contract_revenue | 350 | 4.84 | 0.00 | 4.19 | 4.46 | 0.02 | 8.65 | 32.9 |
| consignment_search | 350 | 4.62 | 0.01 | 4.69 | 5.01 | 0.03 | 11.3 | 32.2 |
| open_items | 350 | 4.57 | 0.00 | 1.31 | 1.45 | 0.02 | 8.73 | 28.8 |
| credit_utilization | 350 | 3.80 | 0.02 | 4.41 | 6.55 | 0.05 | 13.6 | 29.2 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 174 | 16.6 | 0.18 | 9.89 | 42.8 | 51.1 | 444 | 0.00 |
| network_activity | 1 of 3 | 75 | 81.7 | 8.86 | 0.15 | 10.5 | 0.00 | 0.00 | 0.04 | 0.41 |
| depot_transfer_times | 0 of 4 | 24 | 149 | 7.81 | 0.10 | 11.3 | 112 | 105 | 2012 | 0.00 |
| top_consignees | 0 of 3 | 24 | 172 | 12.8 | 0.14 | 11.2 | 57.6 | 53.4 | 711 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 143 | 15.1 | 0.18 | 13.7 | 0.00 | 9.06 | 72.5 | 3.02 |
| top_consignees | 1 of 3 | 24 | 51.9 | 10.0 | 0.28 | 12.9 | 0.00 | 0.02 | 0.25 | 6.65 |
| underpriced_accounts | 4 of 10 | 21 | 76.9 | 11.2 | 0.30 | 11.5 | 0.00 | 0.00 | 0.00 | 30.6 |
| unbilled_consignments | 0 of 3 | 75 | 170 | 2.77 | 0.03 | 5.07 | 119 | 0.76 | 10.6 | 0.06 |
| underpriced_accounts | 3 of 10 | 21 | 149 | 6.74 | 0.08 | 6.04 | 58.2 | 54.0 | 595 | 0.00 |
| underpriced_accounts | 2 of 10 | 21 | 153 | 4.75 | 0.06 | 9.10 | 124 | 97.9 | 852 | 0.00 |
| incident_search | 0 of 3 | 75 | 178 | 2.27 | 0.03 | 5.70 | 58.7 | 1.95 | 7.99 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 177 | 2.05 | 0.02 | 5.35 | 55.7 | 0.05 | 0.83 | 0.00 |
| receivables_aging | 0 of 3 | 154 | 40.0 | 0.94 | 0.04 | 4.52 | 15.9 | 0.76 | 6.57 | 0.00 |
| missing_delivery_scans | 5 of 9 | 19 | 164 | 7.06 | 0.08 | 7.11 | 55.9 | 18.5 | 131 | 0.31 |
| missing_delivery_scans | 4 of 9 | 19 | 45.2 | 5.97 | 0.21 | 8.93 | 0.00 | 18.5 | 120 | 5.22 |
| currency_translation | 0 of 2 | 64 | 187 | 1.90 | 0.02 | 4.44 | 84.1 | 0.00 | 0.12 | 0.00 |
| unreferenced_receipts | 0 of 3 | 155 | 40.0 | 0.50 | 0.02 | 4.16 | 5.65 | 0.19 | 3.20 | 0.00 |
| audit_export | 0 of 5 | 19 | 177 | 3.62 | 0.04 | 6.79 | 36.7 | 0.00 | 0.00 | 0.00 |
| billing_cube | 1 of 3 | 154 | 40.0 | 0.36 | 0.01 | 3.82 | 4.98 | 0.00 | 0.02 | 0.00 |
| overhead_allocation | 1 of 3 | 63 | 183 | 0.89 | 0.01 | 4.18 | 29.6 | 0.01 | 0.06 | 0.00 |
| haulier_accruals | 0 of 2 | 69 | 173 | 0.79 | 0.01 | 4.20 | 34.4 | 0.03 | 0.29 | 0.00 |
| missing_delivery_scans | 3 of 9 | 19 | 164 | 1.18 | 0.02 | 3.56 | 55.9 | 51.2 | 332 | 0.00 |
| inactive_accounts | 0 of 5 | 140 | 40.0 | 0.36 | 0.01 | 1.99 | 27.5 | 0.50 | 3.41 | 0.00 |
| missing_delivery_scans | 2 of 9 | 19 | 166 | 1.47 | 0.02 | 7.75 | 120 | 42.2 | 254 | 0.00 |
| trial_balance | 0 of 2 | 71 | 176 | 0.72 | 0.01 | 3.91 | 25.5 | 0.00 | 0.06 | 0.00 |
| revenue_concentration | 0 of 5 | 149 | 40.0 | 0.29 | 0.01 | 3.86 | 12.8 | 0.47 | 6.46 | 0.00 |
| missing_delivery_scans | 6 of 9 | 19 | 40.0 | 2.41 | 0.12 | 8.39 | 2.00 | 2.31 | 10.2 | 0.00 |
| underpriced_accounts | 7 of 10 | 21 | 76.9 | 1.67 | 0.03 | 1.86 | 0.00 | 5.21 | 71.7 | 0.00 |
| underpriced_accounts | 5 of 11 | 3 | 101 | 11.7 | 0.21 | 14.5 | 0.00 | 0.00 | 0.00 | 4.97 |
| underpriced_accounts | 4 of 11 | 3 | 195 | 8.28 | 0.10 | 9.48 | 58.5 | 54.7 | 611 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| missing_delivery_scans | team_02 | 1 | 27.5 | 0.01 | 1.31 | 0.02 | 4.96 | 0.01 |
| missing_delivery_scans | team_02 | 1 | 25.9 | 0.04 | 2.67 | 0.01 | 5.06 | -0.00 |
| missing_delivery_scans | team_02 | 1 | 22.4 | 0.09 | 4.93 | 0.04 | 6.06 | -0.02 |
| audit_export | team_02 | 1 | 26.1 | 0.03 | 2.59 | 0.03 | 3.63 | 0.75 |
| audit_export | team_02 | 1 | 23.4 | 0.03 | 4.36 | 0.02 | 4.54 | 0.79 |
| audit_export | team_02 | 1 | 15.2 | 0.02 | 10.0 | 0.03 | 7.02 | 0.81 |
| underpriced_accounts | team_02 | 1 | 19.2 | 0.03 | 7.46 | 0.03 | 6.20 | 0.03 |
| currency_translation | team_02 | 1 | 32.1 | 0.03 | 0.00 | 0.01 | 0.63 | 0.21 |
| underpriced_accounts | team_02 | 1 | 18.2 | 0.05 | 7.99 | 0.04 | 6.24 | 0.45 |
| underpriced_accounts | team_02 | 1 | 20.0 | 0.03 | 7.13 | 0.03 | 5.67 | 0.13 |

## Other log events

| message | count |
|---|---|
| avoiding worker-N-N: it is slow, because its host loses packets  | 7 |
| worker-N-N is no longer slow  | 7 |
| The longest recent step held the lock for N ms, including garbage collection  | 3 |
| Catching up with the other managers  | 1 |
| Following the leader  | 1 |
| The warm-up finished after N ms  | 1 |
