# A client kept a replaced CA certificate

Found by an independent test of the clients (`client_keeps_old_ca_certificate`). A process could not
connect to a fleet that was provisioned again under the same path.

**Cause.** TLS contexts were cached by path.

**Fix.** The file's content is part of the key.

**Test.** `test_a_replaced_ca_certificate_is_loaded_again` in `tests/operations/test_client_results.py`.
