"""The request that delivers a renewed certificate, to this node or through the mesh."""

from aiohttp import web
from msgspec import json

from meshfl.client.certificates import CERTIFICATE_PATH, CertificateDelivery, CertificateReceipt
from meshfl.errors import InputError
from meshfl.inspection.wire.messages import RegionRequest
from meshfl.node.assembly import Node
from meshfl.node.credentials import NodeCertificate
from meshfl.node.http.forwarding import relay_request
from meshfl.node.http.mesh_queries import MeshQueries
from meshfl.node.http.requests import BodyReader, build_json, decode_body


class CertificateHandlers:
    def __init__(self, node: Node, queries: MeshQueries) -> None:
        self._node, self._queries = node, queries
        self._body_reader = BodyReader(node.driver.request_gate)

    def build_routes(self) -> list[web.RouteDef]:
        return [web.post(CERTIFICATE_PATH, self._post_certificate)]

    async def _post_certificate(self, request: web.Request) -> web.Response:
        async with self._body_reader.read_body(request) as body:
            delivery = decode_body(body, CertificateDelivery, "a certificate and a device index")
        node = self._node
        renewed = node.credentials.verify_certificate(delivery.certificate)
        if node.changes.is_revoked(renewed):
            raise InputError(f"the key of {renewed.name} in this certificate is revoked")
        if delivery.index not in node.host.specs:
            content = json.encode(delivery)
            query = RegionRequest(
                (), "POST", CERTIFICATE_PATH, content, device_index=delivery.index
            )
            return await relay_request(query, self._queries, f"device index {delivery.index}")
        if is_own := renewed.name == node.config.name:
            node.renewals.install_certificate(renewed)
        elif self._may_be_peer(renewed):
            await node.renewals.hold_certificate(renewed)
        else:
            raise InputError(f"{renewed.name} is no peer of {node.config.name}")
        return build_json(CertificateReceipt(is_own))

    def _may_be_peer(self, certificate: NodeCertificate) -> bool:
        """The neighbors of an enrolled node learn of it only at its first start."""
        node = self._node
        peers = node.changes.get_peers(node.config.name, node.config.peers)
        if certificate.name in peers or certificate.name in node.changes.foreign_nodes:
            return True
        return not any(index in node.host.newest_epoch.roster for index in certificate.devices)
