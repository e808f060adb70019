"""Headless Chromium, for tests of the status page."""
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage"]


def open_browser(width: int = 1920, height: int = 1200) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    options.arguments.extend(["--headless", f"--window-size={width},{height}", *QUIET])
    if os.geteuid() == 0:
        options.arguments.append("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)
