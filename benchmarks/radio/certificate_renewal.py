"""Simulate `meshfl device renew` through a gateway in a corner, and print its time and bytes.

    python -m benchmarks.radio.certificate_renewal --devices 20000 --sample 400

It delivers real certificates to a random sample between two rounds, and scales the result to the
fleet. Bytes are those of all devices together, with headers, acknowledgments and retransmissions.
"""

import argparse
import ssl
import sys
from pathlib import Path
from random import Random

from msgspec import json

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio.mesh_queries import WARM_UP_SECONDS, count_sent_bytes
from meshfl.admin.authority import create_authority, encode_public_key, generate_key
from meshfl.admin.renewal_delivery import CONCURRENT_COUNT
from meshfl.client.certificates import CERTIFICATE_PATH, CertificateDelivery, CertificateReceipt
from meshfl.inspection.wire.messages import RegionRequest, RegionResponse
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

ROUND_INTERVAL_SECONDS = 6 * 3600
RESPONSE = RegionResponse(200, True, json.encode(CertificateReceipt(True)))


def build_request(authority, index):
    certificate = authority.issue_certificate(
        f"node-{index}",
        encode_public_key(generate_key()),
        serial=1 << 114,
        devices=range(index, index + 1),
        host="2001:db8::212:4bff:fe12:3456",
    )
    delivery = CertificateDelivery(ssl.PEM_cert_to_DER_cert(certificate.decode()), index)
    return RegionRequest((), "POST", CERTIFICATE_PATH, json.encode(delivery), device_index=index)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--sample", type=int, default=400)
    parser.add_argument("--link-profile", default="wisun-150", choices=LINK_PROFILES)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = LightFleet(arguments.devices, 1, round_interval_seconds=ROUND_INTERVAL_SECONDS)
    options = SimulationOptions(arguments.seed, LINK_PROFILES[arguments.link_profile])
    indexes = Random(arguments.seed).sample(range(arguments.devices), arguments.sample)
    authority = create_authority("0123456789abcdef")
    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
        simulation.run_for(WARM_UP_SECONDS)
        simulation.get_hosts()[0].borders.serve_request = lambda _, on_result: on_result(RESPONSE)
        start_time, start_bytes = simulation.time, count_sent_bytes(simulation)
        for count, index in enumerate(indexes, 1):
            results = simulation.start_query(0, build_request(authority, index))
            expected_count = count - (CONCURRENT_COUNT - 1) * (count < len(indexes))
            simulation.run_until(lambda r=results, n=expected_count: len(r) >= n)
        seconds = simulation.time - start_time
        kilobytes = (count_sent_bytes(simulation) - start_bytes) / 1000 / len(indexes)
    print(
        f"{results.count(RESPONSE)} of {len(indexes)} confirmed in {seconds:.0f} s, with "
        f"{kilobytes:.0f} kB each; {seconds / len(indexes) * arguments.devices / 3600:.1f} h for "
        f"{arguments.devices:,} devices"
    )


if __name__ == "__main__":
    main()
