"""The epoch log: quorum, roster, acceptor and record construction (sans-IO)."""
