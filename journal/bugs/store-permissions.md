# All local users could read posted readings

**Found by** an independent test of the clients (`readings_world_readable_in_existing_directory`), in a data directory
that the operator had created with mode 0755.

**Cause.** Only a directory that the node created was private, and SQLite creates files with mode 0644.

**Fix.** A store is created with mode 0600, which its log inherits, and existing files lose their other bits when
they are opened. The directory is left alone, since it may be a mount point.

**Test.** `test_only_the_owner_can_read_the_files_of_an_existing_directory` in `tests/node/test_store.py`.
