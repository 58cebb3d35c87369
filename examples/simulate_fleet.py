"""Generate a fleet, simulate three rounds on field radio, and read the report.

Usage: python examples/simulate_fleet.py
"""

from pathlib import Path
from tempfile import TemporaryDirectory

from meshfl.api import generate_fleet, read_report, simulate_fleet

with TemporaryDirectory() as directory:
    fleet = generate_fleet(Path(directory, "fleet"), device_count=200, seed=1)
    report_path = Path(directory, "report.json")
    simulate_fleet(fleet, rounds=3, link_profile="wisun-150", report_path=report_path)
    report = read_report(report_path)

for cluster in report.clusters:
    print(f"{cluster.cluster_id}: {cluster.member_count} members, round {cluster.round}")
print(f"Virtual time: {report.rounds[-1].elapsed_seconds:.0f} s")
print(f"Served error: {report.error.served:.3f}; persistence: {report.error.persistence:.3f}")
