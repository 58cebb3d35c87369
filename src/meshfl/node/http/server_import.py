"""Imports the server of aiohttp without its client, which takes 4 MB with the CAs that it loads."""

import importlib
import importlib.util
import sys


def import_http_server() -> None:
    """The package's `__init__` runs only when other code, such as a custom model, needs it."""
    spec = importlib.util.find_spec("aiohttp")
    if "aiohttp" in sys.modules or spec is None or (loader := spec.loader) is None:
        return
    package = sys.modules["aiohttp"] = importlib.util.module_from_spec(spec)
    namespace = vars(package)

    def load_attribute(name: str) -> object:
        del namespace["__getattr__"]
        loader.exec_module(package)
        return getattr(package, name)

    # A node serves no static file, and the system's table of media types takes 0.5 MB.
    importlib.import_module("mimetypes").knownfiles.clear()
    # The Server header is all that uses the version.
    namespace["__version__"] = "3"
    importlib.import_module("aiohttp.web")
    del namespace["__version__"]
    namespace["__getattr__"] = load_attribute
