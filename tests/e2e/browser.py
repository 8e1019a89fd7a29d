"""Headless Chromium, for the tests of the page. TALLYMESH_SCREENSHOTS names a folder to keep pictures in."""
import contextlib
import json
import os
import shutil

from labs import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = ["--headless", "--disable-gpu", "--disable-background-networking", "--disable-component-update",
         "--disable-dev-shm-usage", "--hide-scrollbars", "--window-size=1440,1000"]


class Page:
    """Reads by script, in one step, since the live page redraws itself at any moment."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, address):
        self.driver.get(address)
        wait_until(lambda: self.each(".node", "1"))

    def each(self, selector, expression):
        script = f"return [...document.querySelectorAll(arguments[0])].map(e => {expression})"
        return self.driver.execute_script(script, selector)

    def text(self, selector):
        return " ".join(self.each(selector, "e.textContent"))

    def names(self, selector):
        return self.each(selector, "e.dataset.name")

    def click(self, selector):
        assert self.each(selector, "e.dispatchEvent(new MouseEvent('click', {bubbles: true}))")

    def keep(self, name):
        if folder := os.environ.get("TALLYMESH_SCREENSHOTS"):
            self.driver.save_screenshot(f"{folder}/{name}.png")

    def requests(self):
        messages = (json.loads(entry["message"])["message"] for entry in self.driver.get_log("performance"))
        urls = {m["params"]["request"]["url"] for m in messages if m["method"] == "Network.requestWillBeSent"}
        return {url for url in urls if not url.startswith(("data:", "chrome"))}


@contextlib.contextmanager
def chromium():
    options = webdriver.ChromeOptions()
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Page(driver)
        assert [line for line in driver.get_log("browser") if line["source"] != "network"] == []
