"""Headless Chromium, as an analyst would use it."""

import base64
import shutil
import ssl

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_SECONDS = 90
FLAGS = [
    "--headless=new",
    "--no-sandbox",
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
    "--window-size=1240,1400",
]


class Browser:
    def __init__(self, downloads, authority=None):
        """Given an authority's ca.pem, it trusts that and checks certificates. Otherwise it takes any."""
        options = webdriver.ChromeOptions()
        for flag in FLAGS:
            options.add_argument(flag)
        options.accept_insecure_certs = authority is None
        preferences = {"download.default_directory": str(downloads)}
        if authority:
            trusted = base64.b64encode(ssl.PEM_cert_to_DER_cert(authority.read_text())).decode()
            preferences["certificates.ca_certificates"] = [trusted]
        options.add_experimental_option("prefs", preferences)
        self.downloads = downloads
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)

    def visit(self, fragment: str) -> None:
        self.driver.execute_script("location.hash = arguments[0]", fragment)

    def sign_in(self, token: str) -> None:
        self.find("#token").send_keys(token + Keys.ENTER)

    def all(self, selector: str) -> list:
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)"
        return self.driver.execute_script(script, selector)

    def find(self, selector: str, text: str = ""):
        """Waits for such an element to show that text."""
        wait = WebDriverWait(self.driver, PATIENCE_SECONDS, 0.1, [StaleElementReferenceException])
        return wait.until(
            lambda _: next(
                (found for found in self.all(selector) if found.is_displayed() and text in found.text), None
            ),
            f"no {selector} shows '{text}'",
        )

    def complaints(self) -> list[str]:
        """Uncaught errors and breaches of the content security policy since the last call, but not failed requests."""
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["source"] != "network"]
