"""The request that delivers a renewed certificate to one node."""

from typing import Annotated

from msgspec import Meta, MsgspecError, Struct, json

from meshfl.client.node import CHANGES_PATH, NodeClient, NodeError
from meshfl.protocol.settings import MAX_DEVICE_COUNT

CERTIFICATE_PATH = f"{CHANGES_PATH}/certificate"
MAX_CERTIFICATE_BYTES = 2000


class CertificateDelivery(Struct, frozen=True):
    """A certificate in DER, for the node that hosts the device `index`.

    That node installs it if it is its own. If it is that of a peer, it holds it for that peer.
    """

    certificate: Annotated[bytes, Meta(max_length=MAX_CERTIFICATE_BYTES)]
    index: Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)]


class CertificateReceipt(Struct, frozen=True):
    """`is_installed` is false if the node holds the certificate for a peer."""

    is_installed: bool


def deliver_certificate(client: NodeClient, delivery: CertificateDelivery) -> CertificateReceipt:
    response = client.send_request("POST", CERTIFICATE_PATH, json.encode(delivery))
    try:
        return json.decode(response, type=CertificateReceipt)
    except MsgspecError as error:
        raise NodeError(
            client.url, f"invalid response to POST {CERTIFICATE_PATH}: {error}"
        ) from None
