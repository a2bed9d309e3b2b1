# The third close at scale 25: 6000 queries in 57.9 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 9.11 | 25.6 | 56.2 | 3.87 | 27.9 | -0.03 / 0.02 | 2.84 / 24.34 | 0.01 / 0.16 | 0.03 / 17.88 | 0.05 / 0.06 |
| medium | 0 | 12.3 | 28.0 | 54.7 | 8.43 | 31.0 | -0.03 / 0.02 | 3.46 / 23.62 | 0.01 / 0.14 | 3.73 / 16.63 | 0.05 / 0.06 |
| wide | 0 | 17.5 | 43.4 | 55.5 | 12.7 | 46.6 | -0.02 / 0.03 | 3.85 / 21.22 | 0.02 / 0.10 | 7.09 / 43.05 | 0.05 / 0.06 |
| giant | 0 | 48.1 | 56.2 | 57.9 | 39.3 | 55.0 | -0.02 / 0.01 | 8.46 / 33.07 | 0.02 / 0.09 | 28.64 / 51.50 | 0.05 / 0.35 |
| all | 0 | 10.6 | 28.8 | 57.9 | 6.37 | 43.3 | -0.03 / 0.02 | 3.06 / 24.85 | 0.01 / 0.15 | 0.10 / 34.87 | 0.05 / 0.06 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 18.8 | 20.4 | 23.0 |
| hosts | 55.4 | 55.8 | 56.1 |
| workers | 55.4 | 56.2 | 57.0 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 22355 | 23216 |
| driver (s) | 4193 | 4259 |
| io (s) | 977 | 987 |
| jit (s) | 311 | 315 |
| gc (s) | 712 | 718 |
| other (s) | 307 | 313 |
| kernel (s) | 1264 | 1279 |
| tunnel process 2 (s) | 1282 | 1303 |
| tunnel process 1 (s) | 1216 | 1240 |
| :kworker (s) | 621 | 634 |
| other nodes (s) | 128 | 133 |
| host softirq (s) | 785 | 802 |
| host idle (s) | 9397 | 10040 |
| host iowait (s) | 13.7 | 14.1 |
| host steal (s) | 2195 | 2238 |
| tx (GB) | 329 | 332 |
| disk_read (GB) | 4.43 | 4.59 |
| disk_written (GB) | 24.9 | 25.0 |
| tx_packets | 28586321 | 28922047 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 332712 | 333443 |
| workers runnable (s) | 7813 | 7899 |
| workers link (s) | 3959 | 3963 |
| workers credit (s) | 4475 | 4538 |
| workers sleep (s) | 11.3 | 11.3 |
| workers input (s) | 6035 | 6564 |
| workers latch (s) | 0.00 | 0.00 |
| workers no_task (s) | 18.9 | 185 |
| drivers runnable (s) | 101851 | 101949 |
| drivers link (s) | 67071 | 67086 |
| drivers credit (s) | 35746 | 35821 |
| drivers sleep (s) | 263 | 263 |
| drivers input (s) | 568595 | 570235 |
| drivers latch (s) | 0.00 | 0.00 |
| coordinators (s) | 135 | 137 |
| busiest coordinator (s) | 3.44 | 3.48 |
| managers (s) | 43.6 | 44.7 |
| busiest manager (s) | 11.7 | 11.9 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 2203 | 626 | 82.1 | 87.9 | 171 | 285 | 217 | 366 | 27 | 1 | 0 | 0 | 0 | 6 |
| 6 | 2001 | 618 | 65.4 | 88.5 | 189 | 261 | 245 | 233 | 152 | 13 | 0 | 2 | 0 | 0 |
| 9 | 1612 | 589 | 60.2 | 88.0 | 151 | 264 | 237 | 207 | 94 | 65 | 0 | 34 | 0 | 0 |
| 12 | 1198 | 529 | 59.6 | 85.3 | 144 | 320 | 240 | 214 | 65 | 95 | 0 | 26 | 0 | 0 |
| 15 | 912 | 500 | 61.4 | 83.0 | 169 | 268 | 257 | 213 | 100 | 74 | 0 | 14 | 0 | 0 |
| 18 | 717 | 486 | 60.4 | 81.6 | 182 | 274 | 245 | 191 | 150 | 53 | 0 | 5 | 0 | 0 |
| 21 | 583 | 469 | 59.2 | 80.6 | 173 | 263 | 266 | 173 | 114 | 107 | 0 | 6 | 0 | 0 |
| 24 | 421 | 397 | 55.6 | 80.2 | 143 | 375 | 221 | 166 | 123 | 84 | 0 | 26 | 0 | 0 |
| 27 | 307 | 339 | 45.8 | 68.3 | 134 | 240 | 199 | 114 | 140 | 86 | 0 | 60 | 0 | 0 |
| 30 | 150 | 277 | 39.3 | 62.2 | 79.0 | 286 | 148 | 93 | 84 | 131 | 0 | 93 | 0 | 0 |
| 33 | 148 | 211 | 31.3 | 54.1 | 48.9 | 235 | 117 | 61 | 43 | 113 | 0 | 183 | 0 | 0 |
| 36 | 141 | 179 | 24.4 | 48.1 | 16.1 | 205 | 61.7 | 54 | 10 | 107 | 0 | 228 | 0 | 0 |
| 39 | 82 | 169 | 33.7 | 57.0 | 70.3 | 174 | 125 | 79 | 40 | 100 | 0 | 181 | 0 | 0 |
| 42 | 47 | 133 | 38.8 | 58.9 | 94.9 | 194 | 159 | 95 | 66 | 83 | 0 | 156 | 0 | 0 |
| 45 | 10 | 123 | 43.4 | 61.6 | 122 | 203 | 173 | 104 | 44 | 91 | 0 | 160 | 0 | 0 |
| 48 | 0 | 90 | 32.8 | 52.6 | 60.9 | 194 | 104 | 67 | 25 | 112 | 1 | 195 | 0 | 0 |
| 51 | 0 | 51 | 30.8 | 53.3 | 47.5 | 193 | 78.2 | 65 | 16 | 101 | 1 | 217 | 0 | 0 |
| 54 | 0 | 34 | 31.5 | 55.7 | 44.4 | 220 | 87.5 | 78 | 8 | 56 | 1 | 257 | 0 | 0 |
| 57 | 0 | 6 | 27.8 | 41.1 | 57.5 | 213 | 94.7 | 53 | 20 | 36 | 0 | 284 | 0 | 8 |
| 60 | 0 | 0 | 7.70 | 12.3 | 2.01 | 51.1 | 9.18 | 7 | 0 | 4 | 0 | 62 | 0 | 291 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 10.6 | 2.47 | 0.79 | 1.80 | 0.78 | 3.20 | 19.7 | 9.91 | 11.3 | 16.4 | 55.0 | 43.9 |
| worker-66-7 | 38.4 | 4.97 | 0.74 | 5.73 | 1.70 | 10.9 | 57.1 | 0.34 | 0.00 | 0.24 | 56.5 | 2643 |
| worker-65-5 | 28.7 | 4.21 | 0.53 | 4.29 | 1.16 | 7.23 | 43.3 | 1.57 | 9.65 | 3.00 | 52.3 | 321 |
| worker-64-0 | 24.6 | 3.74 | 0.75 | 4.11 | 0.91 | 7.01 | 38.6 | 3.97 | 14.0 | 0.46 | 54.3 | 477 |
| worker-63-4 | 21.0 | 4.58 | 0.68 | 3.48 | 1.04 | 6.25 | 39.8 | 10.6 | 4.37 | 2.04 | 52.6 | 199 |
| worker-25-2 | 20.0 | 2.48 | 1.23 | 3.46 | 0.94 | 3.26 | 31.9 | 2.86 | 4.92 | 16.1 | 53.0 | 950 |
| worker-55-5 | 18.0 | 3.62 | 1.36 | 3.70 | 1.50 | 5.27 | 34.9 | 1.56 | 1.56 | 17.6 | 53.0 | 1344 |
| worker-62-2 | 16.8 | 3.75 | 0.72 | 3.09 | 1.43 | 7.70 | 38.6 | 16.8 | 1.85 | 0.41 | 54.9 | 1811 |
| worker-31-2 | 12.1 | 2.44 | 1.32 | 2.69 | 0.98 | 6.80 | 31.8 | 7.43 | 12.0 | 4.44 | 51.0 | 1011 |
| worker-49-3 | 16.0 | 2.67 | 0.82 | 2.74 | 1.10 | 5.41 | 36.3 | 12.6 | 3.76 | 4.37 | 54.4 | 828 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 47.1 | 9.65 | 6632 | 6628 | 6669 | 55.3 |
| host66 | 59.9 | 7.15 | 10532 | 6864 | 6669 | 55.8 |
| host35 | 47.4 | 14.3 | 9136 | 6153 | 8274 | 54.8 |
| host65 | 57.7 | 2.61 | 8963 | 7036 | 5869 | 54.3 |
| host64 | 49.1 | 7.45 | 8039 | 7080 | 5904 | 55.7 |
| host59 | 44.0 | 4.20 | 5420 | 7653 | 4278 | 55.5 |
| host26 | 45.7 | 2.26 | 6597 | 7602 | 5807 | 55.7 |
| host24 | 43.3 | 1.48 | 5792 | 7591 | 5037 | 55.7 |
| host45 | 46.2 | 5.59 | 7178 | 7587 | 6114 | 55.8 |
| host41 | 49.3 | 14.4 | 6497 | 6845 | 6094 | 56.1 |
| host54 | 54.9 | 1.53 | 7821 | 6219 | 7106 | 56.0 |
| host58 | 47.7 | 4.62 | 4504 | 6855 | 4430 | 56.0 |
| host43 | 44.7 | 5.06 | 6392 | 7183 | 6772 | 55.9 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 1116 | 94.7 | 159 | 222 | 26.3 | 46.6 | 54.9 |
| missing_delivery_scans | 24 | 688 | 61.7 | 242 | 551 | 32.6 | 51.5 | 57.0 |
| depot_transfer_times | 24 | 578 | 54.5 | 232 | 320 | 28.0 | 50.0 | 57.3 |
| underpriced_accounts | 24 | 570 | 61.5 | 272 | 857 | 34.0 | 47.0 | 57.9 |
| top_consignees | 24 | 349 | 42.0 | 171 | 218 | 20.7 | 48.0 | 57.6 |
| unbilled_consignments | 75 | 215 | 1.00 | 139 | 142 | 10.9 | 48.4 | 55.1 |
| transit_statistics | 75 | 160 | 0.44 | 141 | 158 | 8.52 | 27.9 | 50.5 |
| receivables_aging | 154 | 150 | 0.00 | 40.0 | 41.0 | 4.85 | 22.4 | 47.8 |
| incident_search | 75 | 148 | 0.10 | 145 | 153 | 6.75 | 28.2 | 55.2 |
| currency_translation | 75 | 136 | 0.01 | 180 | 182 | 5.59 | 27.5 | 51.8 |
| audit_export | 24 | 130 | 18.4 | 177 | 187 | 19.4 | 55.7 | 56.2 |
| unreferenced_receipts | 155 | 81.2 | 0.01 | 40.0 | 41.0 | 4.38 | 16.9 | 52.1 |
| overhead_allocation | 75 | 70.1 | 0.03 | 178 | 183 | 4.32 | 26.9 | 55.5 |
| days_to_pay | 154 | 56.3 | 0.16 | 40.0 | 41.8 | 3.83 | 15.3 | 49.2 |
| haulier_accruals | 75 | 55.0 | 0.04 | 163 | 164 | 4.28 | 21.6 | 55.3 |
| billing_cube | 154 | 53.3 | 0.00 | 40.0 | 41.0 | 1.94 | 14.9 | 54.7 |
| trial_balance | 75 | 52.9 | 0.00 | 167 | 169 | 3.68 | 26.0 | 49.0 |
| revenue_concentration | 155 | 52.3 | 1.27 | 40.0 | 121 | 5.66 | 36.6 | 44.4 |
| billing_variance | 154 | 22.0 | 0.01 | 40.0 | 41.0 | 2.33 | 11.1 | 45.2 |
| inactive_accounts | 154 | 19.7 | 0.03 | 41.5 | 82.0 | 3.46 | 12.0 | 46.7 |
| claim_statistics | 350 | 10.8 | 2.91 | 4.07 | 6.11 | 5.60 | 28.8 | 43.9 |
| contract_service_totals | 350 | 10.3 | 0.00 | 1.00 | 1.00 | 0.03 | 30.8 | 55.5 |
| account_statement | 350 | 8.93 | 0.00 | 1.00 | 1.00 | 0.05 | 24.0 | 55.1 |
| latest_scans | 350 | 8.09 | 0.00 | 2.97 | 3.97 | 0.09 | 23.9 | 45.5 |
| open_items | 350 | 5.39 | 0.00 | 1.00 | 1.00 | 0.03 | 19.2 | 53.6 |
| contract_haulage_cost | 350 | 3.21 | 0.00 | 1.99 | 2.98 | 0.06 | 26.4 | 56.2 |
| disputed_charges | 350 | 2.99 | 0.00 | 3.91 | 4.91 | 0.07 | 10.2 | 46.7 |
| credit_utilization | 350 | 2.83 | 0.00 | 2.93 | 3.93 | 0.07 | 5.93 | 47.1 |
| vehicle_idle_times | 350 | 2.47 | 0.00 | 1.00 | 1.00 | 0.02 | 4.67 | 50.7 |
| contract_revenue | 350 | 2.20 | 0.00 | 1.00 | 1.00 | 0.02 | 28.4 | 55.2 |
| ledger_movements | 350 | 1.57 | 0.00 | 1.00 | 1.00 | 0.02 | 0.74 | 46.0 |
| consignment_search | 350 | 1.08 | 0.00 | 1.00 | 1.00 | 0.03 | 29.5 | 54.3 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 74 | 144 | 7.75 | 0.24 | 27.9 | 43.3 | 52.9 | 1239 | 0.00 |
| network_activity | 1 of 3 | 74 | 63.5 | 6.98 | 0.72 | 28.1 | 0.00 | 0.01 | 0.06 | 39.7 |
| depot_transfer_times | 1 of 4 | 22 | 138 | 16.8 | 0.26 | 29.1 | 0.00 | 8.97 | 91.9 | 129 |
| depot_transfer_times | 0 of 4 | 22 | 140 | 6.88 | 0.35 | 27.9 | 112 | 106 | 2036 | 0.00 |
| missing_delivery_scans | 4 of 8 | 17 | 38.6 | 17.0 | 1.39 | 30.5 | 0.00 | 19.0 | 482 | 1262 |
| underpriced_accounts | 4 of 10 | 19 | 49.8 | 15.7 | 0.79 | 32.6 | 0.00 | 0.00 | 0.00 | 912 |
| top_consignees | 0 of 3 | 22 | 140 | 4.85 | 0.21 | 21.3 | 57.9 | 53.8 | 1668 | 0.00 |
| top_consignees | 1 of 3 | 22 | 43.2 | 9.63 | 0.58 | 21.8 | 0.00 | 0.01 | 0.22 | 439 |
| missing_delivery_scans | 3 of 8 | 17 | 154 | 3.90 | 0.16 | 27.3 | 52.8 | 52.5 | 1500 | 0.00 |
| audit_export | 0 of 3 | 24 | 166 | 4.68 | 0.40 | 24.6 | 32.8 | 3.77 | 669 | 154 |
| underpriced_accounts | 2 of 10 | 19 | 139 | 3.93 | 0.20 | 31.0 | 119 | 106 | 1205 | 0.00 |
| missing_delivery_scans | 2 of 6 | 6 | 22.8 | 25.6 | 1.72 | 33.5 | 0.00 | 22.5 | 567 | 2177 |
| transit_statistics | 0 of 3 | 75 | 141 | 2.08 | 0.08 | 10.5 | 56.6 | 0.04 | 5.83 | 0.00 |
| receivables_aging | 0 of 2 | 154 | 40.0 | 0.97 | 0.07 | 4.98 | 15.1 | 0.00 | 0.01 | 1.98 |
| underpriced_accounts | 3 of 10 | 19 | 137 | 2.29 | 0.11 | 28.7 | 56.5 | 52.5 | 949 | 0.00 |
| unbilled_consignments | 0 of 2 | 48 | 137 | 2.69 | 0.30 | 14.9 | 111 | 0.73 | 13.0 | 52.8 |
| incident_search | 0 of 3 | 61 | 144 | 2.09 | 0.08 | 7.79 | 59.9 | 0.11 | 1.29 | 0.00 |
| currency_translation | 0 of 2 | 70 | 164 | 1.77 | 0.07 | 7.47 | 82.3 | 0.00 | 0.10 | 0.00 |
| unreferenced_receipts | 0 of 2 | 155 | 40.0 | 0.52 | 0.03 | 5.16 | 5.87 | 0.00 | 0.04 | 0.00 |
| unbilled_consignments | 0 of 3 | 27 | 142 | 2.92 | 0.24 | 13.1 | 125 | 0.78 | 13.9 | 32.9 |
| missing_delivery_scans | 1 of 6 | 6 | 139 | 4.01 | 0.19 | 29.9 | 66.7 | 62.5 | 1771 | 0.00 |
| overhead_allocation | 1 of 3 | 69 | 159 | 0.90 | 0.10 | 5.77 | 30.1 | 0.01 | 0.05 | 0.00 |
| missing_delivery_scans | 5 of 8 | 17 | 40.0 | 3.25 | 0.16 | 30.7 | 2.00 | 2.34 | 22.0 | 3.93 |
| missing_delivery_scans | 2 of 8 | 17 | 138 | 1.44 | 0.07 | 28.8 | 116 | 44.0 | 347 | 0.00 |
| billing_cube | 0 of 2 | 154 | 40.0 | 0.34 | 0.02 | 2.85 | 6.49 | 0.00 | 0.02 | 0.13 |
| haulier_accruals | 0 of 2 | 73 | 156 | 0.72 | 0.02 | 4.57 | 31.9 | 0.03 | 0.54 | 0.00 |
| trial_balance | 0 of 2 | 72 | 157 | 0.68 | 0.04 | 4.73 | 26.0 | 0.00 | 0.05 | 0.00 |
| days_to_pay | 0 of 2 | 126 | 40.0 | 0.34 | 0.02 | 3.51 | 14.8 | 0.03 | 1.01 | 0.28 |
| revenue_concentration | 0 of 4 | 155 | 40.0 | 0.27 | 0.01 | 3.99 | 12.4 | 0.00 | 0.00 | 0.00 |
| underpriced_accounts | 2 of 11 | 3 | 145 | 4.99 | 0.25 | 15.8 | 119 | 106 | 1213 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| underpriced_accounts | team_02 | 1 | 29.7 | -0.00 | 14.5 | 0.02 | 13.7 | 0.05 |
| top_consignees | team_02 | 1 | 46.6 | -0.04 | 0.00 | 0.01 | 11.0 | 0.06 |
| depot_transfer_times | team_02 | 1 | 22.7 | -0.01 | 17.8 | 0.02 | 16.7 | 0.05 |
| depot_transfer_times | team_02 | 1 | 23.7 | -0.02 | 16.9 | 0.01 | 16.5 | 0.05 |
| top_consignees | team_02 | 1 | 25.5 | -0.03 | 16.4 | 0.01 | 15.1 | 0.06 |
| missing_delivery_scans | team_02 | 1 | 31.7 | -0.02 | 12.9 | 0.02 | 12.3 | 0.05 |
| depot_transfer_times | team_02 | 1 | 26.1 | 0.00 | 16.9 | 0.02 | 13.9 | 0.02 |
| underpriced_accounts | team_02 | 1 | 20.6 | -0.01 | 18.0 | 0.04 | 18.2 | 0.05 |
| top_consignees | team_02 | 1 | 23.2 | -0.02 | 17.3 | 0.02 | 16.1 | 0.05 |
| underpriced_accounts | team_02 | 1 | 18.2 | 0.01 | 19.4 | 0.02 | 19.1 | 0.02 |

## Other log events

| message | count |
|---|---|
| avoiding worker-N-N: some of its links are down  | 1 |
