# The third close at scale 4: 6000 queries in 16.9 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 4.11 | 9.52 | 16.9 | 1.42 | 8.16 | 0.05 / 0.55 | 1.06 / 7.64 | 0.01 / 0.47 | 0.03 / 3.07 | 0.02 / 0.21 |
| medium | 0 | 5.48 | 10.1 | 15.3 | 3.42 | 9.24 | 0.05 / 0.62 | 1.49 / 7.70 | 0.01 / 0.44 | 1.22 / 6.68 | 0.02 / 0.37 |
| wide | 0 | 6.50 | 11.5 | 15.6 | 4.22 | 13.9 | 0.05 / 3.03 | 1.56 / 7.46 | 0.01 / 0.67 | 2.24 / 8.74 | 0.02 / 0.33 |
| giant | 0 | 14.7 | 15.7 | 16.8 | 10.4 | 15.6 | 0.05 / 3.23 | 3.35 / 6.28 | 0.01 / 0.47 | 7.38 / 11.25 | 0.02 / 0.21 |
| all | 0 | 4.76 | 10.1 | 16.9 | 2.32 | 12.8 | 0.05 / 0.65 | 1.26 / 7.67 | 0.01 / 0.48 | 0.11 / 7.99 | 0.02 / 0.26 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 5.54 | 5.87 | 5.90 |
| hosts | 15.1 | 15.5 | 16.4 |
| workers | 14.9 | 15.6 | 16.7 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 6230 | 6796 |
| driver (s) | 954 | 964 |
| io (s) | 208 | 210 |
| jit (s) | 530 | 536 |
| gc (s) | 172 | 174 |
| other (s) | 76.8 | 80.6 |
| kernel (s) | 317 | 323 |
| tunnel process 1 (s) | 286 | 296 |
| tunnel process 2 (s) | 283 | 290 |
| :kworker (s) | 141 | 147 |
| other nodes (s) | | 37.9 |
| host softirq (s) | 185 | 192 |
| host idle (s) | 2526 | 3001 |
| host iowait (s) | 5.15 | 5.61 |
| host steal (s) | 777 | 806 |
| tx (GB) | 61.0 | 61.7 |
| disk_read (GB) | 0.01 | 0.01 |
| disk_written (GB) | 0.44 | 0.45 |
| tx_packets | 5727762 | 5826135 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 92135 | 92284 |
| workers runnable (s) | 2312 | 2324 |
| workers link (s) | 734 | 736 |
| workers credit (s) | 851 | 859 |
| workers sleep (s) | 11.2 | 11.4 |
| workers input (s) | 2152 | 2216 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 137 | 606 |
| drivers runnable (s) | 37121 | 37134 |
| drivers link (s) | 9414 | 9415 |
| drivers credit (s) | 4757 | 4765 |
| drivers sleep (s) | 264 | 265 |
| drivers input (s) | 61299 | 61392 |
| drivers latch (s) | 0.00 | 0.00 |
| coordinators (s) | 83.9 | 86.1 |
| busiest coordinator (s) | 3.73 | 3.78 |
| managers (s) | 18.5 | 19.3 |
| busiest manager (s) | 6.90 | 7.22 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1412 | 848 | 71.9 | 79.5 | 57.4 | 140 | 126 | 352 | 4 | 5 | 0 | 2 | 0 | 37 |
| 2 | 2214 | 536 | 66.5 | 88.8 | 104 | 191 | 206 | 262 | 35 | 89 | 0 | 14 | 0 | 0 |
| 3 | 2038 | 522 | 49.1 | 85.4 | 67.4 | 160 | 255 | 154 | 56 | 135 | 0 | 55 | 0 | 0 |
| 4 | 1764 | 456 | 51.6 | 83.6 | 73.4 | 130 | 146 | 164 | 21 | 67 | 1 | 147 | 0 | 0 |
| 5 | 1348 | 454 | 62.5 | 85.3 | 96.8 | 179 | 258 | 226 | 18 | 45 | 0 | 112 | 0 | 0 |
| 6 | 1008 | 445 | 70.2 | 87.1 | 141 | 229 | 245 | 273 | 47 | 31 | 0 | 48 | 0 | 0 |
| 7 | 814 | 423 | 60.4 | 86.9 | 140 | 250 | 388 | 224 | 97 | 47 | 0 | 31 | 0 | 0 |
| 8 | 663 | 391 | 47.0 | 80.0 | 100 | 190 | 205 | 122 | 165 | 61 | 0 | 53 | 0 | 0 |
| 9 | 524 | 330 | 46.9 | 76.1 | 89.5 | 182 | 230 | 123 | 111 | 49 | 0 | 115 | 0 | 0 |
| 10 | 209 | 297 | 43.9 | 67.4 | 75.2 | 172 | 253 | 128 | 82 | 61 | 1 | 129 | 0 | 0 |
| 11 | 3 | 204 | 44.0 | 66.6 | 113 | 255 | 241 | 100 | 51 | 58 | 0 | 192 | 0 | 0 |
| 12 | 0 | 153 | 26.4 | 42.9 | 40.0 | 349 | 119 | 46 | 26 | 62 | 1 | 265 | 0 | 0 |
| 13 | 0 | 121 | 19.3 | 30.3 | 22.0 | 86.0 | 81.1 | 31 | 11 | 45 | 2 | 312 | 0 | 0 |
| 14 | 0 | 101 | 17.5 | 29.8 | 14.7 | 70.9 | 71.1 | 25 | 8 | 42 | 2 | 321 | 0 | 2 |
| 15 | 0 | 53 | 28.6 | 40.6 | 22.5 | 141 | 108 | 61 | 4 | 42 | 2 | 273 | 0 | 18 |
| 16 | 0 | 7 | 17.6 | 39.8 | 18.6 | 52.3 | 122 | 27 | 0 | 20 | 1 | 133 | 0 | 219 |
| 17 | 0 | 0 | 8.38 | 18.3 | 5.72 | 16.0 | 18.7 | 6 | 1 | 1 | 0 | 16 | 0 | 377 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 2.41 | 0.53 | 1.34 | 0.43 | 0.20 | 0.81 | 5.81 | 1.84 | 2.15 | 5.54 | 14.9 | 11.3 |
| worker-65-3 | 5.73 | 0.97 | 1.01 | 0.76 | 0.33 | 1.36 | 8.75 | 2.40 | 4.06 | 0.00 | 14.3 | 60.9 |
| worker-64-0 | 5.22 | 0.78 | 1.51 | 1.00 | 0.28 | 1.92 | 9.28 | 2.14 | 4.03 | 0.74 | 14.8 | 57.1 |
| worker-66-0 | 4.33 | 0.75 | 0.81 | 0.68 | 0.29 | 0.93 | 7.00 | 3.00 | 5.26 | 0.00 | 13.8 | 45.3 |
| worker-56-0 | 4.28 | 0.64 | 1.95 | 0.96 | 0.19 | 1.69 | 6.91 | 2.20 | 3.10 | 3.72 | 16.0 | 4.56 |
| worker-53-4 | 4.20 | 0.79 | 2.33 | 1.05 | 0.24 | 1.18 | 8.76 | 1.54 | 4.81 | 0.67 | 14.9 | 13.3 |
| worker-55-0 | 4.06 | 0.70 | 2.79 | 0.93 | 0.29 | 1.01 | 10.9 | 0.00 | 0.00 | 4.21 | 14.6 | 654 |
| worker-33-1 | 2.06 | 0.60 | 1.43 | 0.43 | 0.29 | 0.82 | 8.05 | 5.65 | 0.10 | 1.20 | 15.0 | 498 |
| worker-55-4 | 3.24 | 0.53 | 2.33 | 0.86 | 0.26 | 1.02 | 9.94 | 0.23 | 0.00 | 4.83 | 11.5 | 488 |
| worker-30-4 | 3.21 | 0.65 | 1.97 | 0.95 | 0.24 | 1.93 | 11.7 | 0.00 | 0.00 | 3.79 | 15.0 | 256 |
| worker-33-5 | 2.80 | 0.52 | 1.30 | 0.49 | 0.24 | 0.96 | 9.69 | 4.59 | 0.00 | 0.38 | 14.4 | 189 |
| worker-33-0 | 2.51 | 0.65 | 1.49 | 0.80 | 0.28 | 1.64 | 10.4 | 3.31 | 0.29 | 1.05 | 14.9 | 169 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 43.9 | 11.9 | 1233 | 1235 | 1846 | 15.1 |
| host66 | 44.2 | 0.78 | 2016 | 1415 | 1998 | 15.0 |
| host35 | 46.5 | 17.6 | 1967 | 1053 | 2315 | 15.0 |
| host65 | 50.7 | 1.62 | 1913 | 1242 | 1779 | 15.1 |
| host38 | 45.0 | 0.34 | 1570 | 1698 | 1845 | 15.1 |
| host60 | 42.9 | 0.96 | 1052 | 1873 | 1485 | 15.4 |
| host22 | 45.7 | 7.97 | 1174 | 1661 | 1333 | 15.1 |
| host44 | 42.7 | 1.11 | 1528 | 1632 | 1663 | 14.9 |
| host58 | 40.5 | 8.92 | 806 | 1422 | 1197 | 16.4 |
| host56 | 39.5 | 0.75 | 1524 | 1246 | 1930 | 15.8 |
| host32 | 48.3 | 2.26 | 1337 | 1533 | 1854 | 15.6 |
| host29 | 44.1 | 2.35 | 1255 | 1440 | 1321 | 15.5 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 208 | 17.6 | 142 | 169 | 5.51 | 9.46 | 15.1 |
| depot_transfer_times | 24 | 118 | 12.3 | 214 | 336 | 7.64 | 10.5 | 15.5 |
| underpriced_accounts | 24 | 81.3 | 9.47 | 217 | 539 | 7.88 | 11.3 | 16.4 |
| missing_delivery_scans | 24 | 69.0 | 9.09 | 191 | 371 | 9.01 | 14.6 | 16.8 |
| transit_statistics | 75 | 62.5 | 0.42 | 141 | 147 | 3.05 | 8.12 | 14.9 |
| top_consignees | 24 | 61.0 | 6.74 | 145 | 162 | 6.03 | 10.2 | 16.5 |
| currency_translation | 75 | 50.5 | 0.01 | 175 | 178 | 1.81 | 6.76 | 10.5 |
| incident_search | 75 | 50.3 | 0.06 | 141 | 142 | 2.88 | 7.57 | 14.0 |
| unbilled_consignments | 75 | 46.7 | 0.17 | 140 | 141 | 2.54 | 6.64 | 13.8 |
| receivables_aging | 154 | 36.3 | 0.00 | 40.0 | 41.0 | 1.09 | 6.74 | 14.6 |
| overhead_allocation | 75 | 33.9 | 0.03 | 164 | 168 | 1.36 | 6.61 | 14.1 |
| audit_export | 24 | 33.4 | 4.10 | 169 | 171 | 5.91 | 10.1 | 15.4 |
| haulier_accruals | 75 | 31.7 | 0.04 | 166 | 168 | 1.67 | 6.68 | 13.2 |
| trial_balance | 75 | 31.6 | 0.00 | 171 | 174 | 1.39 | 6.60 | 15.6 |
| unreferenced_receipts | 154 | 23.9 | 0.01 | 40.0 | 41.0 | 1.64 | 8.08 | 14.0 |
| days_to_pay | 155 | 21.5 | 0.10 | 40.0 | 41.1 | 1.64 | 6.61 | 15.0 |
| billing_variance | 154 | 18.9 | 0.01 | 40.0 | 41.0 | 1.18 | 7.40 | 15.2 |
| revenue_concentration | 155 | 16.1 | 0.22 | 40.0 | 121 | 1.49 | 6.65 | 12.9 |
| inactive_accounts | 154 | 16.0 | 0.02 | 42.3 | 82.0 | 1.61 | 8.05 | 15.3 |
| billing_cube | 154 | 12.2 | 0.00 | 40.0 | 41.0 | 0.30 | 4.72 | 15.3 |
| claim_statistics | 350 | 3.81 | 0.44 | 4.00 | 5.00 | 0.40 | 7.61 | 15.3 |
| latest_scans | 350 | 3.76 | 0.00 | 2.98 | 3.98 | 0.08 | 1.56 | 15.6 |
| contract_service_totals | 350 | 3.47 | 0.00 | 1.00 | 1.00 | 0.05 | 3.33 | 15.3 |
| contract_haulage_cost | 350 | 2.82 | 0.00 | 1.99 | 2.98 | 0.07 | 3.23 | 15.1 |
| credit_utilization | 350 | 2.61 | 0.00 | 2.91 | 3.91 | 0.07 | 1.67 | 15.5 |
| disputed_charges | 350 | 2.52 | 0.00 | 3.92 | 4.92 | 0.10 | 1.68 | 15.2 |
| contract_revenue | 350 | 2.07 | 0.00 | 1.00 | 1.00 | 0.03 | 1.22 | 14.7 |
| account_statement | 350 | 2.06 | 0.00 | 1.00 | 1.00 | 0.04 | 3.73 | 15.7 |
| vehicle_idle_times | 350 | 1.40 | 0.00 | 1.00 | 1.00 | 0.03 | 3.40 | 16.9 |
| ledger_movements | 350 | 1.36 | 0.00 | 1.00 | 1.00 | 0.03 | 1.22 | 14.8 |
| open_items | 350 | 1.23 | 0.00 | 1.00 | 1.00 | 0.03 | 1.42 | 15.1 |
| consignment_search | 350 | 1.09 | 0.00 | 1.00 | 1.00 | 0.03 | 3.06 | 16.5 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 142 | 1.62 | 0.04 | 5.01 | 7.17 | 9.14 | 234 | 0.00 |
| network_activity | 1 of 3 | 75 | 26.1 | 0.97 | 0.07 | 5.30 | 0.00 | 0.00 | 0.01 | 0.00 |
| transit_statistics | 0 of 3 | 73 | 141 | 0.77 | 0.02 | 3.18 | 9.60 | 0.04 | 5.63 | 0.00 |
| top_consignees | 0 of 3 | 22 | 140 | 1.29 | 0.04 | 5.58 | 9.60 | 8.66 | 264 | 0.00 |
| audit_export | 0 of 2 | 23 | 159 | 1.13 | 0.03 | 5.31 | 6.22 | 0.94 | 162 | 0.00 |
| depot_transfer_times | 2 of 5 | 12 | 103 | 3.45 | 0.07 | 6.72 | 0.00 | 2.85 | 29.6 | 0.35 |
| currency_translation | 0 of 2 | 69 | 156 | 0.62 | 0.02 | 1.89 | 13.8 | 0.00 | 0.10 | 0.00 |
| unbilled_consignments | 0 of 2 | 66 | 140 | 0.58 | 0.02 | 2.13 | 18.6 | 0.12 | 2.22 | 0.00 |
| underpriced_accounts | 2 of 10 | 19 | 140 | 0.97 | 0.04 | 6.78 | 20.0 | 17.4 | 196 | 0.00 |
| depot_transfer_times | 1 of 5 | 12 | 223 | 1.32 | 0.02 | 6.29 | 0.00 | 17.8 | 348 | 0.00 |
| receivables_aging | 0 of 2 | 154 | 40.0 | 0.23 | 0.01 | 1.40 | 2.35 | 0.00 | 0.01 | 0.00 |
| incident_search | 0 of 2 | 56 | 140 | 0.64 | 0.02 | 2.35 | 10.2 | 0.08 | 0.82 | 0.00 |
| depot_transfer_times | 1 of 4 | 12 | 42.3 | 2.47 | 0.11 | 7.15 | 0.00 | 1.92 | 18.8 | 0.61 |
| depot_transfer_times | 0 of 4 | 12 | 140 | 0.94 | 0.05 | 6.71 | 18.3 | 16.5 | 310 | 0.00 |
| depot_transfer_times | 0 of 5 | 12 | 146 | 0.83 | 0.04 | 4.82 | 19.1 | 17.8 | 321 | 0.00 |
| overhead_allocation | 1 of 3 | 71 | 151 | 0.40 | 0.02 | 1.43 | 6.01 | 0.00 | 0.05 | 0.00 |
| haulier_accruals | 0 of 2 | 70 | 149 | 0.39 | 0.01 | 1.68 | 5.30 | 0.03 | 0.50 | 0.00 |
| trial_balance | 0 of 2 | 69 | 151 | 0.38 | 0.01 | 1.30 | 4.62 | 0.00 | 0.05 | 0.00 |
| top_consignees | 1 of 3 | 22 | 11.3 | 1.17 | 0.19 | 5.96 | 0.00 | 0.00 | 0.06 | 0.71 |
| unreferenced_receipts | 0 of 2 | 154 | 40.0 | 0.15 | 0.01 | 1.79 | 0.92 | 0.00 | 0.04 | 0.00 |
| underpriced_accounts | 3 of 10 | 19 | 140 | 0.52 | 0.02 | 5.57 | 9.46 | 8.60 | 145 | 0.00 |
| underpriced_accounts | 4 of 10 | 19 | 15.3 | 1.19 | 0.16 | 7.11 | 0.00 | 0.00 | 0.00 | 6.63 |
| missing_delivery_scans | 1 of 5 | 12 | 138 | 0.67 | 0.02 | 6.30 | 9.39 | 8.53 | 221 | 0.00 |
| days_to_pay | 0 of 2 | 151 | 40.0 | 0.13 | 0.01 | 1.62 | 2.32 | 0.02 | 0.65 | 0.00 |
| billing_variance | 0 of 2 | 154 | 40.0 | 0.12 | 0.01 | 1.46 | 0.69 | 0.00 | 0.07 | 0.00 |
| missing_delivery_scans | 2 of 5 | 12 | 6.33 | 1.12 | 0.33 | 8.49 | 0.00 | 3.09 | 85.2 | 14.1 |
| missing_delivery_scans | 2 of 7 | 7 | 143 | 0.76 | 0.03 | 5.74 | 11.6 | 9.13 | 232 | 0.00 |
| incident_search | 0 of 3 | 19 | 142 | 0.69 | 0.03 | 3.39 | 10.7 | 0.08 | 0.87 | 0.00 |
| missing_delivery_scans | 3 of 7 | 7 | 29.4 | 1.28 | 0.34 | 6.57 | 1.15 | 3.93 | 105 | 34.4 |
| revenue_concentration | 0 of 4 | 155 | 40.0 | 0.08 | 0.00 | 1.36 | 1.92 | 0.00 | 0.00 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| vehicle_idle_times | team_05 | 1 | 16.8 | 0.00 | 0.00 | 0.01 | 0.00 | 0.02 |
| missing_delivery_scans | team_05 | 1 | 0.87 | 0.45 | 4.79 | 0.04 | 10.7 | 0.02 |
| top_consignees | team_02 | 1 | 16.2 | 0.00 | 0.00 | 0.01 | 0.28 | 0.02 |
| consignment_search | team_02 | 1 | 16.5 | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 |
| missing_delivery_scans | team_02 | 1 | 0.84 | 0.03 | 6.06 | 0.02 | 9.51 | 0.02 |
| underpriced_accounts | team_02 | 1 | 6.69 | 0.00 | 3.13 | 0.01 | 6.55 | 0.02 |
| missing_delivery_scans | team_02 | 1 | 0.91 | 0.37 | 6.24 | 0.02 | 8.65 | 0.02 |
| missing_delivery_scans | team_02 | 1 | 8.67 | 0.01 | 2.22 | 0.02 | 5.18 | 0.02 |
| missing_delivery_scans | team_02 | 1 | 7.30 | 0.00 | 3.15 | 0.01 | 5.65 | 0.02 |
| missing_delivery_scans | team_02 | 1 | 0.73 | 0.03 | 5.81 | 0.02 | 9.50 | 0.02 |

## Other log events

| message | count |
|---|---|
| Attempt failed some nodes cannot reach worker \"worker-N-N\ | 18 |
| The longest recent step held the lock for N ms, including garbage collection  | 5 |
| avoiding worker-N-N: some of its links are down  | 1 |
