# Ctrl-C gave a wrong exit code

**Found by.** An independent test of the operator's tools, with the script `interrupt_gives_wrong_exit_code`.

**Symptom.** After SIGINT, `demo` exited 0 and claimed that the promises hold, although its mesh cut never ran. `audit`
exited 2, and `up` printed a traceback during its imports.

**Cause.** `demo` did not check why the run had ended, and `audit` reported it as an error. Only Typer handled
KeyboardInterrupt, and the command is imported before Typer runs.

**Fix.** `run_to_last_round` raises KeyboardInterrupt for both commands. The entry point records SIGINT, and turns any
exception after it into exit code 130. `up` no longer reports a node that the same Ctrl-C ended during its start.

**Rejected.** Catching KeyboardInterrupt alone: an extension module's import can replace it with ImportError.

**Cost.** None.

**Test.** tests/launcher/test_interrupts.py.
