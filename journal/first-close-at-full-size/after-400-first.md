# after-400-first: 6000 queries in 10.8 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 3.42 | 7.08 | 10.4 | 0.97 | 5.96 | 0.07 / 0.67 | 0.62 / 5.49 | 0.01 / 0.13 | 0.03 / 1.94 | -0.01 / 0.17 |
| medium | 0 | 4.94 | 7.36 | 10.5 | 2.98 | 6.72 | 0.08 / 0.67 | 0.76 / 5.50 | 0.01 / 0.08 | 1.18 / 6.37 | -0.01 / 0.04 |
| wide | 0 | 5.73 | 8.78 | 10.4 | 3.76 | 8.09 | 0.10 / 0.70 | 1.05 / 5.50 | 0.02 / 0.12 | 1.88 / 6.39 | -0.02 / 0.04 |
| giant | 0 | 9.25 | 10.4 | 10.8 | 7.33 | 9.93 | 0.13 / 0.81 | 2.88 / 5.43 | 0.02 / 0.14 | 3.77 / 9.72 | -0.01 / 0.17 |
| all | 0 | 4.03 | 7.46 | 10.8 | 1.72 | 7.86 | 0.08 / 0.68 | 0.68 / 5.50 | 0.01 / 0.12 | 0.06 / 5.84 | -0.01 / 0.16 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 4.54 | 4.83 | 4.96 |
| hosts | 10.0 | 10.2 | 10.4 |
| workers | 9.96 | 10.4 | 10.6 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 4083 | 4303 |
| driver (s) | 1093 | 1106 |
| io (s) | 199 | 206 |
| jit (s) | 901 | 911 |
| gc (s) | 25.7 | 26.5 |
| other (s) | 99.3 | 105 |
| kernel (s) | 228 | 235 |
| host softirq (s) | 104 | 112 |
| host idle (s) | 851 | 978 |
| host iowait (s) | 2.18 | 3.24 |
| host steal (s) | 210 | 223 |
| tx (GB) | 35.5 | 38.3 |
| disk_read (GB) | 0.26 | 0.26 |
| disk_written (GB) | 5.51 | 8.28 |
| tx_packets | 4019053 | 4137421 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 28763 | 30618 |
| workers runnable (s) | 2122 | 2141 |
| workers link (s) | 21.9 | 22.1 |
| workers credit (s) | 107 | 111 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 1771 | 1854 |
| workers latch (s) | 1.42 | 16.9 |
| workers no_task (s) | 58.9 | 156 |
| drivers runnable (s) | 35156 | 35181 |
| drivers link (s) | 310 | 310 |
| drivers credit (s) | 382 | 386 |
| drivers sleep (s) | 6.13 | 6.13 |
| drivers input (s) | 96452 | 96626 |
| drivers latch (s) | 54.3 | 107 |
| coordinators (s) | 106 | 108 |
| busiest coordinator (s) | 6.20 | 6.23 |
| managers (s) | 34.2 | 34.8 |
| busiest manager (s) | 7.43 | 7.53 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1138 | 933 | 79.8 | 92.6 | 59.7 | 98.0 | 99.1 | 337 | 2 | 0 | 0 | 16 | 0 | 45 |
| 2 | 2068 | 659 | 90.3 | 92.2 | 71.9 | 116 | 104 | 261 | 2 | 3 | 0 | 134 | 0 | 0 |
| 3 | 1844 | 571 | 83.7 | 92.9 | 44.5 | 89.2 | 80.4 | 189 | 1 | 18 | 0 | 192 | 0 | 0 |
| 4 | 1412 | 530 | 87.5 | 92.4 | 57.7 | 92.6 | 138 | 266 | 0 | 21 | 0 | 112 | 0 | 0 |
| 5 | 1017 | 506 | 86.2 | 91.9 | 86.0 | 136 | 124 | 268 | 2 | 13 | 0 | 117 | 0 | 0 |
| 6 | 750 | 445 | 82.8 | 92.3 | 92.2 | 150 | 160 | 243 | 7 | 14 | 0 | 136 | 0 | 0 |
| 7 | 519 | 303 | 72.1 | 92.0 | 68.2 | 127 | 139 | 187 | 5 | 16 | 0 | 192 | 0 | 0 |
| 8 | 93 | 168 | 61.9 | 89.5 | 48.8 | 122 | 117 | 150 | 0 | 10 | 0 | 239 | 0 | 0 |
| 9 | 47 | 104 | 58.5 | 88.0 | 81.4 | 162 | 144 | 116 | 1 | 5 | 0 | 277 | 0 | 1 |
| 10 | 0 | 30 | 45.7 | 63.6 | 64.1 | 150 | 120 | 86 | 1 | 7 | 0 | 300 | 0 | 6 |
| 11 | 0 | 0 | 29.7 | 49.6 | 70.0 | 131 | 135 | 38 | 0 | 4 | 0 | 139 | 19 | 199 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 2.77 | 0.51 | 2.28 | 0.07 | 0.26 | 0.59 | 5.35 | 0.06 | 0.28 | 4.63 | 9.87 | 9.25 |
| worker-host64-3 | 6.03 | 0.62 | 2.60 | 0.15 | 0.29 | 0.96 | 10.1 | 0.00 | 0.36 | 0.05 | 10.1 | 290 |
| worker-host59-4 | 6.01 | 0.63 | 2.68 | 0.13 | 0.29 | 0.83 | 10.3 | 0.01 | 0.09 | 0.08 | 10.4 | 208 |
| worker-host54-6 | 5.25 | 0.70 | 3.27 | 0.10 | 0.40 | 0.97 | 9.41 | 0.01 | 0.00 | 0.44 | 9.54 | 226 |
| worker-host62-1 | 4.49 | 0.70 | 3.14 | 0.10 | 0.33 | 0.82 | 7.58 | 0.06 | 0.00 | 2.86 | 10.0 | 1.25 |
| worker-host50-6 | 4.47 | 0.56 | 2.81 | 0.22 | 0.19 | 0.80 | 7.47 | 0.11 | 0.02 | 2.73 | 9.70 | 15.1 |
| worker-host64-2 | 4.38 | 0.54 | 3.01 | 0.10 | 0.30 | 0.80 | 8.95 | 0.00 | 0.36 | 1.09 | 9.54 | 85.8 |
| worker-host31-6 | 2.49 | 0.46 | 3.61 | 0.03 | 0.50 | 0.90 | 7.15 | 0.00 | 0.00 | 2.35 | 8.86 | 492 |
| worker-host31-2 | 3.07 | 0.42 | 3.28 | 0.08 | 0.50 | 0.79 | 7.18 | 0.00 | 0.00 | 0.41 | 7.14 | 334 |
| worker-host31-3 | 3.16 | 0.59 | 3.20 | 0.05 | 0.51 | 0.87 | 8.07 | 0.01 | 0.00 | 1.20 | 8.74 | 220 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 72.0 | 5.18 | 765 | 768 | 612 | 10.0 |
| host64 | 83.6 | 5.69 | 1206 | 628 | 1151 | 10.00 |
| host59 | 80.8 | 5.18 | 1101 | 515 | 456 | 10.1 |
| host36 | 74.6 | 3.70 | 1061 | 607 | 610 | 9.91 |
| host51 | 67.0 | 1.22 | 1038 | 999 | 645 | 9.96 |
| host58 | 68.9 | 1.45 | 780 | 1064 | 557 | 10.4 |
| host72 | 69.7 | 1.25 | 797 | 1048 | 525 | 10.3 |
| host77 | 68.0 | 1.35 | 684 | 1007 | 636 | 10.2 |
| host62 | 75.9 | 2.33 | 653 | 912 | 737 | 10.3 |
| host33 | 70.7 | 2.36 | 748 | 890 | 573 | 10.2 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 174 | 5.84 | 157 | 169 | 3.05 | 5.96 | 10.4 |
| unbilled_consignments | 75 | 111 | 6.91 | 187 | 575 | 3.30 | 8.80 | 9.91 |
| underpriced_accounts | 24 | 109 | 6.30 | 196 | 528 | 3.41 | 8.76 | 10.5 |
| depot_transfer_times | 24 | 102 | 7.94 | 176 | 216 | 4.08 | 8.36 | 10.5 |
| missing_delivery_scans | 24 | 72.9 | 4.60 | 176 | 513 | 4.12 | 9.76 | 10.7 |
| transit_statistics | 75 | 61.1 | 0.37 | 154 | 159 | 1.54 | 7.33 | 10.4 |
| receivables_aging | 155 | 60.2 | 4.45 | 40.8 | 121 | 1.97 | 6.75 | 9.36 |
| incident_search | 75 | 56.3 | 0.26 | 153 | 156 | 1.94 | 6.79 | 9.70 |
| top_consignees | 24 | 55.8 | 2.57 | 154 | 159 | 3.63 | 10.0 | 10.4 |
| currency_translation | 75 | 53.6 | 0.01 | 172 | 173 | 1.87 | 6.41 | 10.2 |
| audit_export | 24 | 37.3 | 0.80 | 174 | 694 | 2.67 | 7.58 | 10.8 |
| overhead_allocation | 75 | 29.9 | 0.03 | 162 | 164 | 0.80 | 5.74 | 9.55 |
| haulier_accruals | 75 | 28.7 | 0.04 | 164 | 165 | 1.44 | 6.57 | 9.47 |
| trial_balance | 75 | 28.7 | 0.00 | 165 | 166 | 1.40 | 5.71 | 9.49 |
| days_to_pay | 154 | 27.9 | 0.56 | 40.8 | 86.2 | 1.34 | 6.19 | 9.39 |
| unreferenced_receipts | 154 | 26.2 | 0.09 | 40.8 | 41.5 | 1.55 | 6.59 | 10.5 |
| billing_variance | 154 | 16.8 | 0.01 | 40.0 | 41.0 | 0.57 | 6.65 | 9.41 |
| inactive_accounts | 154 | 15.5 | 0.17 | 43.0 | 81.0 | 1.57 | 5.90 | 9.60 |
| revenue_concentration | 154 | 14.7 | 0.21 | 40.8 | 121 | 1.21 | 6.94 | 8.28 |
| billing_cube | 155 | 11.6 | 0.00 | 40.0 | 41.0 | 0.14 | 6.62 | 9.28 |
| contract_service_totals | 350 | 10.9 | 0.21 | 5.43 | 9.25 | 0.04 | 3.51 | 10.0 |
| latest_scans | 350 | 9.84 | 0.00 | 19.8 | 20.8 | 0.07 | 1.86 | 9.29 |
| disputed_charges | 350 | 7.55 | 0.00 | 19.1 | 20.1 | 0.07 | 4.21 | 9.22 |
| ledger_movements | 350 | 4.66 | 0.01 | 12.0 | 12.6 | 0.05 | 5.49 | 9.28 |
| contract_revenue | 350 | 4.57 | 0.00 | 6.04 | 6.41 | 0.03 | 4.18 | 9.28 |
| claim_statistics | 350 | 3.53 | 0.29 | 4.45 | 5.00 | 0.09 | 2.40 | 10.0 |
| account_statement | 350 | 3.29 | 0.12 | 1.89 | 2.06 | 0.04 | 6.23 | 9.39 |
| vehicle_idle_times | 350 | 2.89 | 0.13 | 7.07 | 7.31 | 0.03 | 1.53 | 9.92 |
| credit_utilization | 350 | 2.14 | 0.00 | 2.93 | 3.93 | 0.04 | 1.63 | 9.17 |
| contract_haulage_cost | 350 | 2.07 | 0.00 | 1.99 | 2.98 | 0.04 | 0.80 | 10.4 |
| open_items | 350 | 1.49 | 0.05 | 1.70 | 1.75 | 0.03 | 3.11 | 9.65 |
| consignment_search | 350 | 0.87 | 0.00 | 1.00 | 1.00 | 0.03 | 7.07 | 9.31 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 75 | 151 | 1.62 | 0.06 | 2.85 | 7.55 | 9.00 | 77.9 | 0.00 |
| depot_transfer_times | 0 of 4 | 24 | 151 | 1.39 | 0.02 | 4.09 | 19.5 | 16.5 | 310 | 0.00 |
| depot_transfer_times | 1 of 4 | 24 | 52.2 | 2.68 | 0.08 | 4.41 | 0.00 | 2.06 | 21.3 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 151 | 0.77 | 0.02 | 1.88 | 9.24 | 0.04 | 4.87 | 0.00 |
| incident_search | 0 of 3 | 75 | 152 | 0.71 | 0.01 | 2.27 | 12.2 | 0.47 | 3.45 | 0.00 |
| currency_translation | 0 of 2 | 75 | 172 | 0.71 | 0.01 | 2.28 | 16.0 | 0.00 | 0.11 | 0.00 |
| network_activity | 1 of 3 | 75 | 17.6 | 0.71 | 0.06 | 3.08 | 0.00 | 0.00 | 0.01 | 0.00 |
| top_consignees | 0 of 3 | 24 | 151 | 1.24 | 0.06 | 3.64 | 9.40 | 8.11 | 107 | 0.00 |
| underpriced_accounts | 2 of 10 | 21 | 153 | 1.27 | 0.02 | 3.14 | 21.7 | 15.2 | 132 | 0.00 |
| unbilled_consignments | 3 of 6 | 46 | 160 | 0.48 | 0.03 | 2.01 | 5.75 | 3.96 | 76.0 | 0.00 |
| underpriced_accounts | 4 of 10 | 21 | 13.7 | 1.75 | 0.18 | 3.77 | 0.00 | 0.00 | 0.00 | 0.00 |
| receivables_aging | 2 of 4 | 148 | 40.0 | 0.24 | 0.01 | 1.92 | 0.00 | 0.13 | 1.18 | 0.00 |
| unbilled_consignments | 2 of 6 | 46 | 166 | 0.55 | 0.01 | 2.55 | 14.9 | 3.75 | 43.7 | 0.00 |
| missing_delivery_scans | 3 of 8 | 24 | 150 | 1.18 | 0.06 | 3.98 | 9.58 | 3.04 | 55.1 | 0.00 |
| underpriced_accounts | 3 of 10 | 21 | 151 | 0.88 | 0.03 | 2.24 | 10.1 | 8.88 | 108 | 0.00 |
| overhead_allocation | 1 of 3 | 75 | 162 | 0.39 | 0.01 | 1.11 | 6.15 | 0.01 | 0.05 | 0.00 |
| unbilled_consignments | 4 of 6 | 46 | 166 | 0.62 | 0.01 | 3.19 | 0.00 | 0.12 | 2.22 | 0.00 |
| haulier_accruals | 0 of 2 | 75 | 164 | 0.38 | 0.01 | 1.71 | 6.21 | 0.03 | 0.55 | 0.00 |
| trial_balance | 0 of 2 | 75 | 165 | 0.38 | 0.01 | 1.66 | 5.16 | 0.00 | 0.06 | 0.00 |
| top_consignees | 1 of 3 | 24 | 7.42 | 1.08 | 0.19 | 3.85 | 0.00 | 0.00 | 0.07 | 0.00 |
| missing_delivery_scans | 2 of 8 | 24 | 7.04 | 0.86 | 0.17 | 3.20 | 0.00 | 3.04 | 19.5 | 0.00 |
| unreferenced_receipts | 0 of 2 | 141 | 40.0 | 0.16 | 0.01 | 1.62 | 1.25 | 0.03 | 0.59 | 0.00 |
| receivables_aging | 1 of 4 | 148 | 40.0 | 0.07 | 0.01 | 1.00 | 1.52 | 1.10 | 15.1 | 0.00 |
| audit_export | 1 of 6 | 24 | 173 | 0.79 | 0.03 | 2.46 | 3.38 | 0.00 | 0.00 | 0.00 |
| receivables_aging | 0 of 4 | 148 | 40.0 | 0.06 | 0.00 | 1.67 | 1.53 | 1.01 | 12.4 | 0.00 |
| unbilled_consignments | 2 of 5 | 29 | 150 | 0.41 | 0.01 | 1.93 | 16.1 | 4.21 | 42.8 | 0.00 |
| billing_variance | 0 of 2 | 154 | 40.0 | 0.11 | 0.01 | 1.16 | 1.25 | 0.00 | 0.07 | 0.00 |
| days_to_pay | 1 of 3 | 134 | 40.0 | 0.11 | 0.01 | 1.35 | 1.78 | 0.02 | 0.48 | 0.00 |
| missing_delivery_scans | 0 of 8 | 24 | 149 | 0.31 | 0.01 | 2.49 | 21.1 | 9.44 | 57.2 | 0.00 |
| unbilled_consignments | 3 of 5 | 29 | 150 | 0.48 | 0.03 | 2.90 | 6.32 | 0.13 | 2.26 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| audit_export | team_02 | 1 | 5.79 | 0.10 | 3.07 | 0.02 | 1.64 | 0.15 |
| missing_delivery_scans | team_02 | 1 | 8.62 | 0.05 | 0.50 | 0.02 | 1.51 | -0.01 |
| missing_delivery_scans | team_02 | 1 | 10.3 | 0.05 | 0.00 | 0.01 | 0.37 | -0.02 |
| audit_export | team_02 | 1 | 4.36 | 0.08 | 3.58 | 0.01 | 2.39 | 0.17 |
| audit_export | team_02 | 1 | 6.07 | 0.05 | 2.90 | 0.02 | 1.43 | 0.09 |
| missing_delivery_scans | team_02 | 1 | 5.89 | 0.06 | 3.06 | 0.01 | 1.54 | -0.02 |
| missing_delivery_scans | team_02 | 1 | 6.32 | 0.06 | 2.68 | 0.01 | 1.48 | -0.01 |
| unreferenced_receipts | team_02 | 1 | 10.4 | 0.08 | 0.00 | 0.01 | 0.03 | -0.03 |
| underpriced_accounts | team_02 | 1 | 3.95 | 0.06 | 3.76 | 0.01 | 2.71 | -0.01 |
| depot_transfer_times | team_02 | 1 | 9.36 | 0.03 | 0.00 | 0.01 | 1.06 | -0.00 |

## Messages that the workers sent

| message | count |
|---|---|
| StreamData | 1313952 |
| Probe | 404342 |
| QueryReport | 193259 |
| DiskReport | 21554 |
| Heartbeat | 21101 |
| KeepAlive | 20500 |
| StreamCredit | 10233 |
| SpeedReport | 9240 |
| ReadChunk | 4820 |
| Chunk | 4815 |

## Other log events

| message | count |
|---|---|
| The warm-up finished after N ms  | 6 |
| Query ended  | 2 |
