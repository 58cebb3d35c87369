"""Runs `meshfl dashboard` and reads its page."""

import subprocess
import sys
from contextlib import contextmanager

from tests.support.waiting import wait_until

COUNT_PIXELS_SCRIPT = """
const canvas = document.getElementById("map");
const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
const view = new DataView(data.buffer);
let count = 0;
for (let offset = 0; offset < data.length; offset += 4) {
  count += view.getUint32(offset) >>> 8 === arguments[0];
}
return count;
"""


def get_text(browser, element_id):
    return browser.find_element("id", element_id).get_attribute("innerText")


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in get_text(browser, element_id))


def count_pixels(browser, color):
    return browser.execute_script(COUNT_PIXELS_SCRIPT, color)


def search_device(browser, text):
    search = browser.find_element("name", "device")
    search.clear()
    search.send_keys(f"{text}\n")


@contextmanager
def open_dashboard(browser, *options):
    """Yield the server's process once the page shows the first snapshot."""
    command = [sys.executable, "-m", "meshfl", "dashboard", "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            browser.get(process.stdout.readline().split()[-1])
            wait_until(lambda: get_text(browser, "updated").startswith("Updated"))
            yield process
        finally:
            process.terminate()
            browser.get("about:blank")
