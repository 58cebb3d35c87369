# The expected load follows the served median

`load_kw` is the field that users sum, yet reports scored only the median and the mean's bias. On smooth
loads the mean was much worse: at the first lead, the MAE of its total was 1.69 times the median's on
SimBench's grids and 1.27 times on the buildings. Generated offices that rest on Sunday and Monday had
0.091 against 0.035. All figures are measured offline with the scores of `benchmarks/forecasting/forecast_totals.py`.

## Options

Cells are RMSE / MAE of the total, over the median's, at the first lead. Rows 3 to 7 were computed from
the stored components of one replay, without the mean's treatment of shifts.

| Mean | Grids | Sums of 30 to 300 households | Offices | Households | Their bias |
|---|---|---|---|---|---|
| 1. Own regression, tripled persistence of the last day's anomaly | 1.26 / 1.69 | 1.05 / 1.08 | 1.96 / 5.74 | 1.08 / 0.77 | -0.6% |
| 2. Without the tripling | 0.98 / 1.00 | 1.03 / 1.05 | 1.09 / 1.19 | 1.07 / 0.84 | -3.9% |
| 3. Halfway from 2 to the median | 0.99 / 1.00 | 1.01 / 1.02 | 1.03 / 1.05 | 1.02 / 0.90 | -6.2% |
| 4. Served median + own mean - own median | 0.99 / 1.00 | 1.01 / 1.03 | 1.00 / 1.00 | 0.99 / 0.84 | -4.6% |
| 5. 4, tripling for irregular loads only | 1.11 / 1.02 | 1.01 / 1.03 | 1.00 / 1.00 | 1.00 / 0.74 | -2.3% |
| 6. 4 + 0.3 widths of the interval times the clipped anomaly | 1.00 / 1.00 | 1.03 / 1.05 | 1.03 / 1.31 | 1.00 / 0.75 | -0.4% |
| 7. 6 + the readings that screening hid | 1.00 / 1.00 | 1.03 / 1.05 | 1.03 / 1.31 | 1.00 / 0.75 | -0.3% |
| Chosen | 1.00 / 0.99 | 1.00 / 1.01 | 1.00 / 1.00 | 1.00 / 0.78 | -0.9% |

Removing the tripling was not enough. The mean took the square of the cluster's share and none of the
residual layer, so it lacked most of what the median had gained. Row 4 fixes that. The chosen design adds:

- **The offset of row 6, for irregular loads only,** scaled down where the interval is narrow. The
  households' range holds a cold spell, and without it they miss the bias target. Scaling by the width
  alone looked sufficient on every tuning set. It then failed on hourly feeders of 5 to 50 households
  (1.04 / 1.07, bias +2.7%); excluding regular loads gave 1.01 / 1.01 and +0.7%.
- **Shrinking a distance under 3% of the mean load,** and **reaching a presumed step only at the third
  lead.** Together with the removal of the last-day share, these took the sums of buildings from
  1.03 / 1.03 to 1.00 / 1.00. They were not measured apart.

## Failures

- Treating the mean in a shift exactly like the median lowered the share of devices that follow a step
  to 0.3 times from 80% to 64%. Scaling its distance from the median by the shift's ratio made the
  households' day-ahead total 8.8% too high.
- Moving an irregular load's mean 80% toward the last day served the day-ahead bias, which is no longer a
  target. With it the grids' day-ahead RMSE was 1.12 times the median's, so it is gone. The households'
  day-ahead bias went from -2.3% to -3.8%. A day ahead, the spring grids are at 1.045 (1.07 in kW).

The residual layer reads the mean, so the median moved too: by -1.2% to +0.2% on 13 fleets. Coverage
moved by at most 0.1 points. No measured substation data was available; the grids and the sums stand in.
