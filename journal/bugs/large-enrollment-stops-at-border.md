# A large enrollment could not cross a border, and blocked all later changes

**Found by** an independent test of the operator's commands, with 20,000 devices for a far region. The command blamed a conflict, and undid only that
region.

**Cause.** A change could have 6 MB, and a forwarded body 1 MiB. Any status 400 counted as a conflict.

**Fix.** In a fleet with regions, an enrollment is signed in batches of one page, 100 kB, and any other change is limited to 600 kB. An upload resumes
for as long as the region's chain grows. A conflict needs the node's other hash. Batches of 600 kB failed: the node that started 10,000 devices at
once missed the timeout of the next.

**Cost.** A larger change that release 0.5.0 has signed still needs a gateway in its own region. The command now says why it failed.

**Test.** `test_a_large_enrollment_crosses_a_border_in_pages`.
