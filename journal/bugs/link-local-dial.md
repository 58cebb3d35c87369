# TCP dialed a link-local address on the wrong interface

**Found by.** An independent test of the field transport, with the script
`tls_dials_link_local_on_wrong_interface`. With `[fe80::11%wpan0]` and an `eth0` before it, `tls` and `stream`
fleets never started.

**Cause.** uvloop's `create_connection` sets the scope identifier of such a host to 0.

**Fix.** Both transports connect their own socket with `dialing.connect_socket`, and pass it to the loop.

**Cost.** None.

**Test.** `test_a_dial_uses_the_interface_of_its_zone` in `tests/node/test_link_local.py`.
