# before-1000-first: 6000 queries in 30.2 s

## Requests (s), and their parts as p50 / p99

| class | failed | 50% done | 90% done | all done | p50 | p99 | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| narrow | 0 | 19.0 | 26.8 | 28.2 | 3.39 | 25.8 | 0.26 / 3.75 | 1.51 / 22.91 | 0.03 / 0.65 | 0.07 / 14.13 | 0.04 / 0.63 |
| medium | 0 | 22.6 | 27.1 | 30.2 | 16.9 | 26.8 | 0.50 / 11.34 | 3.29 / 22.84 | 0.03 / 0.91 | 1.60 / 23.00 | 0.03 / 0.49 |
| wide | 0 | 23.7 | 27.4 | 28.5 | 18.4 | 27.3 | 1.00 / 10.25 | 3.20 / 23.01 | 0.08 / 0.61 | 1.65 / 23.72 | 0.02 / 0.58 |
| giant | 0 | 26.7 | 27.9 | 30.1 | 24.5 | 28.3 | 1.40 / 13.70 | 18.37 / 20.97 | 0.07 / 0.37 | 2.67 / 23.80 | 0.01 / 0.42 |
| all | 0 | 21.1 | 27.0 | 30.2 | 5.55 | 26.8 | 0.32 / 8.98 | 1.95 / 22.91 | 0.03 / 0.68 | 0.26 / 21.97 | 0.03 / 0.60 |

## Finish times (s)

|  | 50% | 90% | last |
|---|---|---|---|
| hosts, half of their work | 20.3 | 21.1 | 21.9 |
| hosts | 27.9 | 29.9 | 30.0 |
| workers | 27.9 | 29.9 | 30.1 |

## The workers' hosts

|  | until 90% of hosts finish | whole close |
|---|---|---|
| all cores (s) | 29978 | 30250 |
| driver (s) | 2622 | 2633 |
| io (s) | 1194 | 1198 |
| jit (s) | 5430 | 5440 |
| gc (s) | 301 | 301 |
| other (s) | 5798 | 5804 |
| kernel (s) | 1545 | 1550 |
| host softirq (s) | 763 | 767 |
| host idle (s) | 7996 | 8209 |
| host iowait (s) | 4.21 | 4.34 |
| host steal (s) | 1780 | 1789 |
| tx (GB) | 66.4 | 66.4 |
| disk_read (GB) | 0.07 | 0.07 |
| disk_written (GB) | 3.58 | 3.78 |
| tx_packets | 30545887 | 30604916 |
| tx_dropped | 0.00 | 0.00 |
| retransmits | 136431 | 136446 |
| workers runnable (s) | 12782 | 12782 |
| workers link (s) | 2090 | 2090 |
| workers credit (s) | 709 | 709 |
| workers sleep (s) | 0.00 | 0.00 |
| workers input (s) | 12396 | 12398 |
| workers latch (s) | 0.03 | 0.03 |
| workers no_task (s) | 1948 | 2211 |
| drivers runnable (s) | 228593 | 228593 |
| drivers link (s) | 13305 | 13305 |
| drivers credit (s) | 1995 | 1995 |
| drivers sleep (s) | 0.00 | 0.00 |
| drivers input (s) | 363747 | 363749 |
| drivers latch (s) | 15.2 | 15.2 |
| coordinators (s) | 332 | 332 |
| busiest coordinator (s) | 18.1 | 18.1 |
| managers (s) | 108 | 109 |
| busiest manager (s) | 32.3 | 32.3 |

## Timeline, with the number of workers in each state

| until (s) | queued | running | CPU % p50 | max | sent MB/s p50 | max | received max | runnable | link | credit | sleep | input | latch | no_task |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 920 | 892 | 83.7 | 91.5 | 13.7 | 23.4 | 24.4 | 746 | 9 | 2 | 0 | 143 | 0 | 99 |
| 4 | 1731 | 998 | 91.4 | 93.1 | 7.81 | 13.7 | 15.4 | 844 | 20 | 13 | 0 | 122 | 0 | 0 |
| 6 | 1839 | 936 | 91.3 | 92.8 | 6.77 | 14.0 | 14.7 | 919 | 27 | 6 | 0 | 47 | 0 | 0 |
| 8 | 1850 | 869 | 90.9 | 92.7 | 7.86 | 12.1 | 17.6 | 765 | 134 | 14 | 0 | 87 | 0 | 1 |
| 10 | 1835 | 844 | 90.5 | 92.3 | 10.7 | 16.9 | 20.8 | 527 | 259 | 30 | 0 | 183 | 0 | 0 |
| 12 | 1844 | 768 | 89.2 | 92.1 | 10.2 | 16.5 | 23.3 | 370 | 263 | 45 | 0 | 322 | 0 | 0 |
| 14 | 1844 | 692 | 65.5 | 91.7 | 10.4 | 17.7 | 26.8 | 211 | 172 | 50 | 0 | 567 | 0 | 0 |
| 16 | 1790 | 598 | 37.4 | 92.4 | 4.93 | 15.0 | 15.9 | 115 | 83 | 39 | 0 | 762 | 0 | 0 |
| 18 | 1719 | 557 | 45.8 | 90.9 | 8.13 | 20.9 | 24.4 | 135 | 43 | 21 | 0 | 800 | 0 | 0 |
| 20 | 1504 | 511 | 51.3 | 91.4 | 17.0 | 32.9 | 38.7 | 198 | 21 | 19 | 0 | 761 | 0 | 0 |
| 22 | 1166 | 450 | 65.8 | 89.5 | 20.6 | 33.5 | 50.6 | 378 | 4 | 17 | 0 | 601 | 0 | 0 |
| 24 | 874 | 429 | 68.7 | 90.7 | 47.5 | 72.8 | 90.8 | 505 | 4 | 23 | 0 | 468 | 0 | 0 |
| 26 | 565 | 266 | 62.7 | 88.4 | 50.7 | 79.2 | 118 | 351 | 4 | 23 | 0 | 621 | 0 | 0 |
| 28 | 0 | 42 | 56.0 | 84.4 | 40.3 | 58.5 | 79.5 | 306 | 1 | 42 | 0 | 605 | 0 | 45 |
| 30 | 0 | 1 | 12.3 | 77.9 | 7.26 | 27.0 | 31.4 | 18 | 0 | 9 | 0 | 108 | 0 | 865 |
| 32 | 0 | 0 | 8.74 | 79.3 | 0.21 | 1.18 | 1.13 | 0 | 0 | 0 | 0 | 1 | 0 | 968 |

## Workers (s)

| worker | driver | io | jit | gc | other | kernel | runnable | link | credit | input | finish | elapsed as a query's last scan |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| mean | 2.63 | 1.20 | 5.44 | 0.30 | 5.80 | 1.55 | 12.8 | 2.09 | 0.71 | 12.4 | 28.1 | 9.44 |
| worker-host106-2 | 5.00 | 1.54 | 6.26 | 0.87 | 5.72 | 1.66 | 21.6 | 1.06 | 3.69 | 1.71 | 27.8 | 34.0 |
| worker-host106-5 | 4.96 | 1.58 | 6.16 | 0.44 | 4.85 | 1.94 | 20.9 | 0.55 | 0.01 | 6.77 | 27.9 | 44.7 |
| worker-host118-5 | 4.79 | 1.66 | 8.18 | 0.34 | 6.48 | 2.23 | 15.7 | 0.00 | 0.04 | 12.4 | 30.0 | 13.4 |
| worker-host37-1 | 4.60 | 1.47 | 6.47 | 0.30 | 4.45 | 1.54 | 16.6 | 0.00 | 0.16 | 11.5 | 27.9 | 30.8 |
| worker-host99-6 | 4.48 | 1.39 | 6.07 | 0.37 | 4.22 | 1.62 | 15.0 | 1.06 | 0.18 | 12.0 | 28.2 | 1.84 |
| worker-host118-2 | 4.46 | 1.55 | 7.16 | 0.35 | 6.76 | 2.24 | 11.3 | 4.78 | 0.53 | 11.2 | 29.5 | 0.00 |
| worker-host102-2 | 2.50 | 1.28 | 6.61 | 0.11 | 7.47 | 2.26 | 26.6 | 0.04 | 0.11 | 0.91 | 27.6 | 883 |
| worker-host102-5 | 2.74 | 1.42 | 6.76 | 0.13 | 7.19 | 2.46 | 26.5 | 0.00 | 0.21 | 1.00 | 30.0 | 701 |
| worker-host114-6 | 3.10 | 1.66 | 7.13 | 0.42 | 6.87 | 1.86 | 26.1 | 0.00 | 0.00 | 1.62 | 30.0 | 501 |
| worker-host56-4 | 2.58 | 1.26 | 6.95 | 0.18 | 7.73 | 2.54 | 25.8 | 0.02 | 0.80 | 1.58 | 27.8 | 356 |
| worker-host56-6 | 3.16 | 1.31 | 7.45 | 0.12 | 7.82 | 2.54 | 25.1 | 0.33 | 0.16 | 2.11 | 29.8 | 351 |
| worker-host114-4 | 3.55 | 1.62 | 8.42 | 0.48 | 8.42 | 2.46 | 27.3 | 0.04 | 0.00 | 0.50 | 29.9 | 298 |

## Hosts

| host | busy % | steal % | sent MB | received MB | retransmits | finish (s) |
|---|---|---|---|---|---|---|
| mean | 66.9 | 5.91 | 531 | 539 | 1092 | 28.2 |
| host37 | 66.4 | 2.83 | 779 | 777 | 996 | 27.9 |
| host106 | 76.9 | 4.34 | 693 | 431 | 1019 | 27.9 |
| host52 | 61.5 | 2.09 | 657 | 796 | 983 | 27.8 |
| host140 | 52.0 | 1.73 | 655 | 872 | 1133 | 27.8 |
| host34 | 54.1 | 2.97 | 608 | 843 | 1033 | 27.9 |
| host82 | 61.5 | 2.58 | 594 | 838 | 1023 | 27.7 |
| host114 | 87.6 | 8.69 | 279 | 296 | 1916 | 30.0 |
| host102 | 66.6 | 26.6 | 302 | 264 | 3584 | 30.0 |
| host44 | 79.1 | 4.47 | 475 | 405 | 817 | 30.0 |
| host64 | 84.4 | 3.40 | 402 | 308 | 784 | 30.0 |

## Templates

| template | queries | CPU (s) | output (GB) | workers | tasks | run p50 (s) | longest run (s) | last end (s) |
|---|---|---|---|---|---|---|---|---|
| network_activity | 75 | 405 | 7.66 | 504 | 528 | 2.31 | 24.3 | 28.5 |
| depot_transfer_times | 24 | 240 | 15.9 | 731 | 1269 | 3.16 | 18.1 | 30.1 |
| transit_statistics | 75 | 167 | 1.20 | 497 | 507 | 1.48 | 24.2 | 28.1 |
| receivables_aging | 154 | 164 | 8.20 | 178 | 292 | 3.12 | 24.5 | 28.1 |
| incident_search | 75 | 143 | 0.35 | 511 | 516 | 1.81 | 23.7 | 27.9 |
| underpriced_accounts | 24 | 142 | 8.44 | 597 | 1741 | 3.36 | 15.0 | 28.5 |
| currency_translation | 75 | 138 | 0.03 | 523 | 541 | 1.63 | 23.3 | 28.2 |
| unbilled_consignments | 75 | 125 | 0.31 | 497 | 514 | 2.10 | 19.1 | 28.1 |
| missing_delivery_scans | 24 | 119 | 6.12 | 597 | 2036 | 3.47 | 24.1 | 28.6 |
| top_consignees | 24 | 109 | 2.79 | 519 | 530 | 2.44 | 23.8 | 27.8 |
| haulier_accruals | 75 | 102 | 0.13 | 521 | 539 | 1.36 | 20.1 | 28.0 |
| days_to_pay | 154 | 93.5 | 1.31 | 126 | 331 | 1.68 | 24.2 | 28.1 |
| trial_balance | 75 | 91.3 | 0.01 | 503 | 520 | 2.13 | 22.0 | 27.9 |
| audit_export | 24 | 79.4 | 2.86 | 508 | 526 | 1.72 | 14.3 | 28.0 |
| overhead_allocation | 75 | 76.7 | 0.63 | 502 | 527 | 1.34 | 18.1 | 27.7 |
| billing_cube | 154 | 63.3 | 0.56 | 126 | 231 | 1.34 | 23.9 | 27.8 |
| unreferenced_receipts | 154 | 55.1 | 0.18 | 126 | 131 | 1.63 | 23.4 | 28.2 |
| inactive_accounts | 155 | 52.5 | 0.43 | 129 | 361 | 1.21 | 23.9 | 30.2 |
| billing_variance | 154 | 38.5 | 0.13 | 126 | 261 | 1.45 | 19.1 | 28.0 |
| revenue_concentration | 155 | 38.0 | 0.63 | 126 | 134 | 0.96 | 23.3 | 27.9 |
| latest_scans | 350 | 26.7 | 0.01 | 53.6 | 55.9 | 0.36 | 17.1 | 27.8 |
| disputed_charges | 350 | 26.5 | 0.01 | 58.8 | 61.3 | 0.26 | 17.5 | 28.1 |
| contract_haulage_cost | 350 | 25.1 | 0.04 | 30.2 | 31.8 | 0.22 | 24.0 | 28.2 |
| ledger_movements | 350 | 16.4 | 0.01 | 37.4 | 39.2 | 0.20 | 17.6 | 28.0 |
| contract_revenue | 350 | 12.8 | 0.00 | 17.0 | 17.7 | 0.10 | 12.6 | 28.0 |
| contract_service_totals | 350 | 11.4 | 0.09 | 11.2 | 11.8 | 0.09 | 21.8 | 28.0 |
| consignment_search | 350 | 8.09 | 0.04 | 12.3 | 12.9 | 0.08 | 19.0 | 28.0 |
| account_statement | 350 | 7.22 | 0.27 | 3.55 | 4.36 | 0.11 | 25.2 | 28.0 |
| vehicle_idle_times | 350 | 6.58 | 0.20 | 16.6 | 17.4 | 0.08 | 14.8 | 28.1 |
| credit_utilization | 350 | 6.02 | 0.02 | 9.08 | 11.6 | 0.18 | 21.4 | 28.1 |
| open_items | 350 | 4.84 | 0.07 | 2.70 | 4.94 | 0.06 | 20.5 | 28.0 |
| claim_statistics | 350 | 3.39 | 0.30 | 4.00 | 5.00 | 0.15 | 6.20 | 27.7 |

## The costliest stages, as means

| template | stage | queries | tasks | CPU (s) | largest task (s) | elapsed (s) | scanned (M) | output (M) | output (MB) | spilled (MB) |
|---|---|---|---|---|---|---|---|---|---|---|
| network_activity | 0 of 3 | 74 | 502 | 3.30 | 0.02 | 5.13 | 10.4 | 10.1 | 102 | 0.00 |
| transit_statistics | 0 of 3 | 75 | 497 | 1.97 | 0.01 | 3.70 | 11.4 | 0.14 | 16.0 | 0.00 |
| currency_translation | 0 of 3 | 75 | 510 | 1.49 | 0.01 | 3.76 | 19.6 | 0.01 | 0.31 | 0.00 |
| incident_search | 0 of 3 | 74 | 513 | 1.46 | 0.01 | 3.57 | 14.6 | 0.56 | 4.56 | 0.00 |
| unbilled_consignments | 0 of 3 | 73 | 483 | 1.33 | 0.01 | 4.10 | 27.9 | 0.13 | 2.25 | 0.00 |
| depot_transfer_times | 1 of 5 | 24 | 554 | 2.46 | 0.02 | 4.22 | 0.00 | 17.2 | 312 | 0.00 |
| depot_transfer_times | 0 of 5 | 24 | 575 | 2.32 | 0.02 | 2.33 | 25.0 | 17.2 | 319 | 0.00 |
| depot_transfer_times | 2 of 5 | 24 | 132 | 3.68 | 0.07 | 4.77 | 0.00 | 3.07 | 30.8 | 0.00 |
| haulier_accruals | 0 of 3 | 75 | 507 | 1.15 | 0.01 | 3.75 | 10.3 | 0.10 | 1.64 | 0.00 |
| network_activity | 1 of 3 | 74 | 20.9 | 1.17 | 0.09 | 8.19 | 0.00 | 0.00 | 0.01 | 0.00 |
| top_consignees | 0 of 3 | 24 | 519 | 2.98 | 0.02 | 3.14 | 11.3 | 8.17 | 116 | 0.00 |
| trial_balance | 0 of 3 | 75 | 488 | 1.00 | 0.01 | 4.42 | 7.15 | 0.00 | 0.11 | 0.00 |
| audit_export | 0 of 3 | 24 | 493 | 2.43 | 0.02 | 1.93 | 16.8 | 0.99 | 67.1 | 0.00 |
| receivables_aging | 4 of 7 | 152 | 100 | 0.32 | 0.01 | 5.73 | 1.71 | 0.12 | 0.88 | 0.00 |
| days_to_pay | 2 of 5 | 154 | 100 | 0.31 | 0.01 | 4.04 | 1.83 | 0.04 | 0.82 | 0.00 |
| unreferenced_receipts | 0 of 3 | 154 | 100 | 0.29 | 0.01 | 4.02 | 1.41 | 0.04 | 0.59 | 0.00 |
| receivables_aging | 0 of 7 | 152 | 100 | 0.20 | 0.01 | 3.11 | 1.64 | 0.97 | 13.9 | 0.00 |
| billing_cube | 1 of 4 | 154 | 100 | 0.24 | 0.01 | 3.68 | 1.20 | 0.00 | 0.05 | 0.00 |
| receivables_aging | 3 of 7 | 152 | 30.8 | 0.16 | 0.01 | 5.46 | 0.00 | 0.97 | 13.1 | 0.00 |
| receivables_aging | 2 of 7 | 152 | 1.00 | 0.13 | 0.13 | 4.67 | 0.00 | 0.97 | 12.4 | 0.00 |
| receivables_aging | 1 of 7 | 152 | 29.9 | 0.13 | 0.01 | 4.37 | 0.00 | 0.97 | 12.3 | 0.00 |
| overhead_allocation | 2 of 5 | 57 | 245 | 0.48 | 0.01 | 2.45 | 3.20 | 0.65 | 3.96 | 0.00 |
| top_consignees | 1 of 3 | 24 | 10.2 | 1.04 | 0.13 | 4.41 | 0.00 | 0.00 | 0.10 | 0.00 |
| days_to_pay | 0 of 5 | 154 | 100 | 0.13 | 0.00 | 2.62 | 1.42 | 0.56 | 6.28 | 0.00 |
| audit_export | 1 of 3 | 24 | 31.3 | 0.75 | 0.04 | 2.56 | 0.00 | 0.74 | 47.6 | 0.00 |
| revenue_concentration | 0 of 6 | 151 | 100 | 0.15 | 0.00 | 2.22 | 2.40 | 0.08 | 1.36 | 0.00 |
| overhead_allocation | 1 of 5 | 57 | 271 | 0.33 | 0.01 | 1.06 | 3.76 | 0.65 | 4.17 | 0.00 |
| billing_variance | 0 of 5 | 154 | 100 | 0.11 | 0.00 | 2.82 | 0.90 | 0.01 | 0.22 | 0.00 |
| latest_scans | 0 of 3 | 98 | 118 | 0.17 | 0.00 | 1.20 | 1.15 | 0.00 | 0.06 | 0.00 |
| billing_cube | 0 of 4 | 154 | 100 | 0.09 | 0.00 | 1.63 | 0.32 | 0.32 | 3.60 | 0.00 |

## The last queries (s)

| template | team | attempts | submitted | planning | admission | start | run | result |
|---|---|---|---|---|---|---|---|---|
| inactive_accounts | team_04 | 1 | 30.1 | 0.06 | 0.00 | 0.01 | 0.05 | -0.03 |
| depot_transfer_times | team_04 | 4 | 0.07 | 13.7 | 3.20 | 5.28 | 7.90 | -0.03 |
| depot_transfer_times | team_02 | 1 | 28.4 | 0.02 | 0.00 | 0.03 | 0.39 | 0.01 |
| missing_delivery_scans | team_00 | 1 | 27.4 | 0.06 | 0.23 | 0.03 | 0.82 | 0.03 |
| network_activity | team_00 | 1 | 27.2 | 0.06 | 0.40 | 0.08 | 0.74 | 0.00 |
| underpriced_accounts | team_02 | 1 | 27.4 | 0.16 | 0.00 | 0.08 | 0.85 | 0.01 |
| missing_delivery_scans | team_02 | 3 | 0.10 | 3.07 | 3.73 | 0.04 | 21.5 | 0.00 |
| network_activity | team_00 | 1 | 27.5 | 0.13 | 0.14 | 0.13 | 0.52 | 0.01 |
| inactive_accounts | team_00 | 1 | 27.3 | 0.04 | 0.35 | 0.01 | 0.48 | 0.00 |
| contract_haulage_cost | team_00 | 1 | 27.4 | 0.26 | 0.22 | 0.12 | 0.16 | 0.03 |

## Messages that the workers sent

| message | count |
|---|---|
| Probe | 3855263 |
| StreamData | 3297256 |
| QueryReport | 699596 |
| KeepAlive | 188254 |
| Heartbeat | 155024 |
| DiskReport | 150553 |
| SpeedReport | 116883 |
| HealthReport | 54080 |
| StreamCredit | 22440 |
| Finished | 13316 |

## Other log events

| message | count |
|---|---|
| Attempt failed some nodes cannot reach worker \"worker-hostN-N\ | 288 |
| The warm-up finished after N ms  | 110 |
| avoiding worker-hostN-N: some of its links are down  | 105 |
| The write of the query history will be repeated: the history records from position N have already been stored  | 24 |
| Attempt failed a worker received no heartbeat from the query's coordinator for N ms | 7 |
| The longest recent step held the lock for N ms, including garbage collection  | 6 |
| Split finished  | 5 |
| Query ended  | 4 |
| Attempt failed the worker at hostN:N received no keep-alive from the worker at hostN:N for N s | 3 |
| Waiting for an election  | 2 |
