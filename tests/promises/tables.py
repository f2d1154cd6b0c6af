"""A daily history whose promotions and closures are in a separate covariate table."""

import csv
from datetime import date, timedelta
from random import Random

SERIES_IDS = [f"lane-{index}" for index in range(24)]
HISTORY_LENGTH, HORIZON, MAX_NIGHT_COUNT = 240, 14, 60


def get_date(day):
    return str(date(2030, 1, 1) + timedelta(day))


def draw_covariates(series_id, day, variant=""):
    """Return the promotion and is_open."""
    random = Random(f"{series_id} {day} {variant}")
    return int(random.random() < 0.15), int(random.random() > 0.05)


def draw_demand(series_id, day):
    promotion, is_open = draw_covariates(series_id, day)
    level = 50 * (1 + SERIES_IDS.index(series_id)) * (1 + day % 7 / 7) * (1 + promotion) * is_open
    return round(level * Random(f"{day} {series_id}").uniform(0.9, 1.1))


def _write_table(path, header, days, get_values):
    rows = ((name, get_date(day), *get_values(name, day)) for day in days for name in SERIES_IDS)
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([("unique_id", "ds", *header), *rows])
    return path


def write_history(path, days=range(HISTORY_LENGTH)):
    return _write_table(path, ["y"], days, lambda name, day: [draw_demand(name, day)])


def write_covariates(path, variant=""):
    days, header = range(HISTORY_LENGTH + MAX_NIGHT_COUNT + HORIZON), ["promotion", "is_open"]
    return _write_table(path, header, days, lambda *key: draw_covariates(*key, variant))
