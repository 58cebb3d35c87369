# An outdated `ratings.json` overrode a newer registry

**Found by** an independent test of the operator's commands. A standby copy that had got a newer `operator/` gave a replacement node an old rating,
so an overload was not reported. No release had this.

**Cause.** The fix for restored backups always preferred the node's file.

**Fix.** The file counts only if it was modified after the registry's `last_serial`, which is the clock of the command that saved it, and survives
any copy. All files are compared when the registry is loaded, because saving it advances that time.

**Cost.** One `stat` per node and command. A copy that resets the modification time of an outdated file makes it count again; a timestamp in the
file would need a new format.

**Test.** `test_the_newer_of_registry_and_file_has_the_ratings`.
