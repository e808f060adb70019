"""Headless Chromium, for tests of the pages. It finds every name under .test at 127.0.0.1."""
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage"]


def open_browser(width: int = 1920, height: int = 1200) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    options.arguments.extend(["--headless", f"--window-size={width},{height}", *QUIET,
                              "--host-resolver-rules=MAP *.test 127.0.0.1"])
    options.accept_insecure_certs = True  # as an operator does, at the warning about a self-signed one
    if os.geteuid() == 0:
        options.arguments.append("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)


def become_phone(browser: webdriver.Chrome) -> None:
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 800, "deviceScaleFactor": 2, "mobile": True})
