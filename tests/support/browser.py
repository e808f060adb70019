"""Headless Chromium, for tests of the status page."""
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage"]


def open_browser(width: int = 1920, height: int = 1200) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    for flag in ["--headless", f"--window-size={width},{height}", *QUIET]:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)
