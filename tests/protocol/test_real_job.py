import numpy as np
import pytest
from simulation.real_job import MEASURED_PHASES, RealJobModel, measure_steps


@pytest.mark.long
def test_the_simulated_real_job_has_the_measured_phases_and_keeps_its_workers_busy():
    result = measure_steps(RealJobModel(worker_count=96, step_count=12))
    medians = {phase: np.median(rows, axis=0)[0] for phase, rows in result.phases.items()}
    for phase in ("download", "compute", "add", "optimize", "replicate"):
        assert medians[phase] == pytest.approx(MEASURED_PHASES[phase][0], rel=0.25), phase
    assert result.task_seconds > 0.8 * np.mean(result.intervals)
