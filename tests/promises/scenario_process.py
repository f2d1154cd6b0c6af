"""`python -m promises.scenario_process NAME SEED SECONDS DIRECTORY` records one scenario."""

import sys
from pathlib import Path

from gpu.emulated_driver import install_driver

from gradcode.gpu.selection import open_device
from promises.run import PromiseRun
from promises.scenarios import SCENARIOS


def main():
    name, seed, seconds, directory = sys.argv[1:]
    if SCENARIOS[name].gpu_names:
        install_driver()
        open_device()  # Builds the emulator, once for all nodes.
    Path(directory).mkdir(parents=True, exist_ok=True)
    PromiseRun(Path(directory).resolve(), SCENARIOS[name], int(seed)).run_scenario(float(seconds))


if __name__ == "__main__":
    main()
