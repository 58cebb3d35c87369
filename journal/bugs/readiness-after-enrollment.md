# An enrollment kept its host node unready until the next round

**Found by** an independent test of the operator's tools, as a lead. It has no script.

**Symptom.** With 60 devices and 900 s rounds, `device enroll --node` made that node answer `/readyz` with 503 until the next
round. So did `device replace` for a device that shares its node.

**Cause.** Under 3% of the roster cause no early round. Only the devices of a wholly blank node asked for one.

**Fix.** A device that a signed change starts on a running node asks too. Letting every blank or restarted device ask was rejected on
paper: under churn, a large fleet would run its rounds back to back. So a crashed node with under 3% of the roster still waits.

**Cost.** One early round for each such change, on stream links only.

**Field links.** Other tests saw a replaced node on `dtls` or `tls` stay unready for over 5 minutes. On 7 nodes with 900 s rounds, a
replaced witness of 3 to 20 versions was ready within 5 s of its start. With over 60 versions, it stopped at the limit of 24 kB per round
interval, on both transports; it then lacks versions, so the 503 is true. The token bucket for early rounds delayed three
confirmations by about 60 s. Both limits protect a radio's byte budget, and are unchanged.

**Test.** `tests/rounds/test_new_device_readiness.py`.
