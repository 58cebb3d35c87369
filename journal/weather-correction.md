# A private weather correction after the network

**Problem.** Solar-heavy feeders are a named use, and no forecast had a weather input. An earlier prototype regressed the served forecast's past errors on
the weather, and gained 14% a day ahead on 9 Dutch substations. It needs those past errors: either stored state, which breaks "equal readings give an equal forecast",
or about 500 replayed forecasts per fit. The target was 12%.

All figures are the MAE of the median over that without weather, at 4 / 96 leads, with simulated forecast errors. Each is one run.

## Options

| Option | Substations | Outcome |
|---|---|---|
| Weather as an input of the network | Not built | It would serve only one model family, and need weather in the pretraining and in updates |
| Forecast the load minus a weather term, and add the term back | Not built | An outage or a stuck sensor would get the negative of the term as its history |
| An hourly autoregression with weather, alone | 1.47 / 0.88 | The network is far better at short leads. Without weather, it has 1.52 / 1.07 |
| Served, plus what the weather adds to that autoregression | 1.06 / 0.88 | Needs no past forecast |
| The same, moved toward the autoregression by twice its gain | 1.06 / 0.85 | Chosen |

## What each part gains

| Change | Effect |
|---|---|
| Four ranges of wind speed instead of two | 0.851 to 0.836. A second range of irradiance gave about the same as the third and fourth of wind |
| Blocks that end with the origin, and a ramp over the first 2 hours | 1.06 to 0.99 at 4 leads. A ramp of 1 hour gave 0.996, and lost 2 points of coverage there |
| The move toward the autoregression | 0.852 to 0.829 on the substations; 0.942 to 0.918 on a generated fleet |
| A shift of at most half the interval | No loss against 3 intervals (0.831 against 0.830), and it keeps an outage's forecast at 0 |
| Profiles by day type | Generated offices: 0.996 to 0.942 at a lenient gate. Nothing on the substations |
| Huber weights | 0.865 to 0.860 |
| A smoothed weather series, other decays and penalties | Under 0.01 each; not kept |

## Wrong guesses

- **Narrowing the interval by the regression's whole gain** cut the coverage from 76% to 70-72%. The past hours have forecasts of short leads, so the fit overrates the future.
  A third of the gain keeps it (77%, and 76.5% with observations as the only history). Tracking the share of observations then had no use, and was removed.
- **A fixed threshold on the held-out skill stops unrelated weather.** Temperature has few independent values in 28 days. With the weather of 9 days earlier, one generated device
  lost 10%. Requiring the skill minus two standard errors over days cut the worst loss to 1%, and costs the substations 0.015 against the lenient gate. One draw of
  unrelated weather still costs 6 solar devices 0.9% together: it matched them for weeks, which no test on the past can refuse.
- **Gating each lead by its own gain**, or shrinking the shift to 0.8, hardly helped the worst generated devices (storage heating, up to 8% worse against 7%), and cost the substations
  up to 0.006. Neither was kept.

## Result

The manual has the final figures, from new seeds. The constants were chosen on the same sites, and the substations' source does not say whether its weather is measured or forecast, so
the gain with a real feed is unverified. 100 households with the weather of another continent stayed at 1.000.

## Wrong units

A unit that is wrong throughout does no harm, since the device learns it: Fahrenheit gave 0.83 of the error without weather on six generated solar sites, and Celsius 0.85.
After a correct history, one issue in Fahrenheit gave 1.17, and one without irradiance, as kW/m² is after rounding, 1.43. The file's reader now refuses kW/m², and a device ignores
temperatures that are 20 K above its history. The check is one-sided, so that a cold spell still counts. Zeros for missing irradiance look like a dark day, and stay a known issue.

## Figures at commit 07684d0f

The table gives the error of `median_kw` relative to no weather, and in parentheses the coverage of the 80% interval. The target is 0.88 for the substations a day ahead.

```sh
python benchmarks/forecasting/weather_accuracy.py FLEET --actual WEATHER.csv --seeds 11 12 13
```

| Weather | 9 substations | 129 campus buildings | 100 generated devices |
|---|---|---|---|
| None | 1 (77.6%) | 1 (77.5%) | 1 (77.0%) |
| On time, a day ahead | 0.855 (78.5%); other seeds 0.837, 0.842 | 0.991 (77.7%) | 0.921 (77.4%) |
| On time, the first 4 leads | 0.984 | 0.994 | 0.986 |
| Each issue 12 hours late | 0.864 (78.3%) | 0.992 (77.6%) | 0.932 (77.2%) |
| Each issue 48 hours late | 0.984 (77.0%) | 0.998 (77.5%) | 0.997 (76.7%) |
| One issue in 3 days | 0.940 (77.8%) | 0.996 (77.6%) | 0.986 (77.0%) |
| Wrong: that of 9 days earlier | 1.000 (77.6%) | 1.000 (77.5%) | 1.000 (77.0%) |

The forecasts are simulated from the actual weather, every 6 hours. At a lead of 12 hours they err by 1.5 K, 25% of the irradiance and 1.2 m/s; at a day by a fifth more.
The constants were chosen on the same substations and buildings, with other forecast errors. No substation got worse; the worst building lost 2%, and the worst generated device 12% at its 40 origins.
Forecasting credits the data.
