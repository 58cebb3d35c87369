"""An optional build of the protocol, the host and the simulator with mypyc.

    python -m meshfl.compiled build/compiled
    MESHFL_COMPILED=build/compiled meshfl simulate ...

A build is used only if it was made from exactly the present sources. It is off by default, since
it needs a C compiler, and a compiled method cannot be patched. Turn it on for large simulations;
journal/compiled-build.md has its gains.
"""
