# Rotating the certificate authority

## Problem

A leaked `ca.key` could only be answered by provisioning a new fleet. A rotation has three conflicts. The chain of signed changes stays signed by the old key, and a
blank disk must download it. A pole that was down trusts only the old key, and its peers no longer do. And the old key can sign a higher *term*, which makes nodes discard any branch.

## Decisions

Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| Where does a node keep its authorities? | One file in its directory, which only grows. Changes carry the steps, on whichever branch | State that follows from the chain: a blank disk, or a higher term of the old key, would undo the rotation |
| How does a blank disk get old changes? | It stages them, as it does another branch, until a change of the newest key covers their hash | Signing the chain again: every node would download all of it |
| When does the old key stop signing changes? | With the introduction | With the retirement, which is days later on radio. Until then it could raise the term beyond reach |
| How does a straggler verify its peers? | They send the endorsement, a certificate of the new key from the old one, while they hold a certificate for anyone | Always sending it: 930 bytes per handshake and rotation, for ever. A dialer that verifies nothing at first: Python's `ssl` cannot do that as an acceptor, and every foreign host would get a session |
| How do sessions outlast the retirement? | A node sends its new certificate on them | New handshakes: all links of the fleet at one instant |
| Must every node confirm first? | No. A holder suffices for one that does not answer | Waiting: a large fleet always has dead poles |
| Enrollment bodies and stored weather | Valid from an authenticated peer, if they precede the rotation. No API accepts them | Signing them again: a body has up to 20 holders and a copy in the node directory, and each device would download its zone's history |

The last choice leaves a gap. The old key together with a valid node key can forge an old body or old weather for a node that lacks it. A node with a valid key can already lie in its sums.
Closing it needs the new key's signature on each body and issue. Refusing them instead would cut off each enrolled node whose neighbor has a blank disk.

The introduction is followed at once by a change of the new key. Without that, a blank disk that already knows the new key would stage the introduction for ever.

## Wrong guesses

- **That checking a peer's direct issuer would do.** A node that has missed the second rotation would refuse the peers that could tell it. Checking only that the issuer is not
  retired is unsafe, since the old key can sign an intermediate. The check now looks for a current authority on the path that OpenSSL has verified.
- **That a holder makes any unconfirmed node safe to leave behind.** If the nodes' directories are read-only, every node has a holder, and the retirement would end all links. A node that answers with an error now delays it.
- **That a node's neighbors know it.** An enrolled node brings its own body, so before its first start nobody would hold its certificate. A node now holds one for any device outside the roster.
- **That the gateway's check for a conflict keeps two copies from rotating.** It sees only its own neighbors. Two commands that started together at two gateways of 8 `dtls`
  nodes left 4 nodes with each key, in the first try and without a cut. No node can drop an authority, so each pole of one half needed a visit. An epoch now commits a
  reservation first, which is an ordinary directive and can be discarded. Rejected without a trial: a key derived from the old one (whoever has that could derive it too),
  a check for a quorum alone (both gateways had one), and a withdrawal signed by the losing key (a node could no longer verify its stored changes).
- **That clients can get the new `ca.crt` afterwards.** A node's API presents its new certificate as soon as it arrives, which is weeks before the end on a large radio fleet.
  Each client that had loaded the old file failed from then on, the metering software included, and an outdated copy of the state directory reported a revocation as merely
  unpublished. The API now sends the endorsements. Failing gave no protection, since such a client trusts the old key either way.
- **That a bound on the publication limits the old key to old weather.** It could sign any `issue_time` under an old publication, and a zone ignores all issues before its newest one.
  The bound now covers `issue_time` too.
- **That a revoked node always names itself.** If it has missed a rotation, it cannot verify a peer without the endorsements, and ends the handshake before it sends its certificate.
  After a failed handshake, an acceptor now sends them in the next one from that host, and lets a retired certificate reach the transport, which refuses it. Sending them
  while any key is revoked would cost 930 bytes in every handshake. The health names a retired certificate only if that node is known as revoked, since the old key can certify any name.

## Results

Measured on 12 real nodes on loopback with rounds of 0.5 s, one run for each transport.

| Transport | Command | Longest gap between epochs: before, during and after | New sessions or lost links |
|---|---|---|---|
| `dtls` | 0.3 s | 0.68 s, 0.66 s | 0 |
| `stream` | 0.4 s | 0.64 s, 0.64 s | 0 |

A test crashes the command before each of its file writes in turn, in one and in two regions, and signs another change before it resumes. On radio, a rotation takes as long
as a [renewal](certificate-delivery.md), plus 2.1 kB of changes per device and one certificate per open session (computed, not simulated).
