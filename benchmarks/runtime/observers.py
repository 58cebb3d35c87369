"""Time `meshfl status` and the dashboard page on a large fleet, whose nodes a mock server replaces.

python benchmarks/runtime/observers.py FLEET --nodes 1000
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from meshfl.readings.fleet import open_fleet
from tests.operations.dashboard_page import open_dashboard
from tests.operations.mock_nodes import MockNodes
from tests.support.browser import start_browser

ZOOM_SCRIPT = """
const canvas = document.getElementById("map");
const durations = [];
for (let frame = 0; frame < 40; frame++) {
  const start = performance.now();
  canvas.dispatchEvent(new WheelEvent("wheel", { deltaY: frame % 2 ? 20 : -20 }));
  await new Promise(requestAnimationFrame);
  durations.push(performance.now() - start);
}
return durations;
"""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--screenshot")
    arguments = parser.parse_args()
    device_ids = list(open_fleet(arguments.fleet).device_ids)
    with MockNodes(device_ids, arguments.nodes) as nodes, start_browser() as browser:
        for _ in range(3):
            start_time = time.monotonic()
            subprocess.check_output([sys.executable, "-m", "meshfl", "status", *nodes.url_options])
            print(f"status: {time.monotonic() - start_time:.2f} s")
        start_time = time.monotonic()
        with open_dashboard(browser, "--fleet", arguments.fleet, *nodes.url_options):
            print(f"dashboard, from the command to the map: {time.monotonic() - start_time:.2f} s")
            durations = sorted(browser.execute_script(ZOOM_SCRIPT))
            print(f"zoom frame: median {durations[20]:.0f} ms, max {durations[-1]:.0f} ms")
            if arguments.screenshot:
                browser.save_screenshot(arguments.screenshot)


if __name__ == "__main__":
    main()
