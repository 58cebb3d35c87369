"""Serverless clustered federated learning on a device-to-device mesh."""

import os

if os.environ.get("MESHFL_COMPILED"):
    from meshfl.compiled.loader import install_build

    # An absolute path also serves child processes that have another working directory.
    os.environ["MESHFL_COMPILED"] = os.path.abspath(os.environ["MESHFL_COMPILED"])
    install_build(os.environ["MESHFL_COMPILED"])
