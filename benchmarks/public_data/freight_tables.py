"""Synthetic freight: uneven lanes in four regions, with holidays and promotions."""

from functools import partial

import numpy as np
import pyarrow as pa

from gradcode.ingest import synthetic
from public_data.tables import Table

LANE_COUNT, HORIZON = 500, 14
# By seed. The last horizons end in November, December, January, May and July.
DAY_COUNTS = {101: 745, 102: 790, 103: 800, 104: 925, 105: 990}


def generate_freight(seed):
    day_count = DAY_COUNTS[seed]
    holidays = synthetic.generate_calendar(day_count)["holiday"].to_numpy()
    factors = np.where(holidays, synthetic.HOLIDAY_FACTOR, 1)[: day_count + HORIZON]
    batches = synthetic.generate_history(LANE_COUNT, day_count, seed, True, factors)
    frame = pa.concat_tables(batches).to_pandas().dropna()
    lanes = {name: rows for name, rows in frame.groupby("unique_id") if len(rows) == day_count}
    return Table(
        {name: rows["y"].to_numpy() for name, rows in lanes.items()},
        HORIZON,
        7,
        synthetic.FIRST_DATE + np.arange(day_count),
        {
            name: {"holiday": holidays[:day_count], "promotion": rows["promotion"].to_numpy()}
            for name, rows in lanes.items()
        },
        {name: rows["region"].iloc[0] for name, rows in lanes.items()},
    )


FREIGHT_LOADERS = {f"freight-{seed}": partial(generate_freight, seed) for seed in DAY_COUNTS}
