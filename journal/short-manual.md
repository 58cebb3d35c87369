# A short manual, and a generated wire table

**Problem.** At commit 07684d0f the manual had 59,700 words. A review found it too compressed to follow: pages listed special cases
without their invariant, gave figures of three releases side by side, and repeated `--help`. The README was mostly a table of bugs. The table of wire
fields was edited by hand, in 22 commits of one release, and omitted the messages between nodes.

| Option | Result |
|---|---|
| Shorten each sentence | Rejected. That is how the text had become unreadable |
| State fewer facts, in whole sentences | Chosen. The manual keeps what a user decides or relies on: reasons, limits, formats and steps. It has under half the words |
| Delete the secondary measurements | Rejected. They are now the sections "Figures at commit 07684d0f" of this journal's entries |
| Keep the wire table by hand, with a test of its field names | Rejected. The test could not check the descriptions |
| Generate it from the types and their docstrings | Chosen. About 50 types needed a docstring, and the generator now refuses a type without one |

Which fields are computed from readings is still a list in the generator, `READING_DERIVED_FIELDS`. A test checks that its entries exist, but
nothing notices a missing one; `meshfl audit` is the check for leaks.

The timeouts and special cases of the mesh, the importer and the API are now only in their modules. The manual of that commit lists them as they were then.
