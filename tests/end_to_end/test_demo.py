import json
import re


def test_demo_survives_its_faults_and_writes_a_self_contained_report(tmp_path, start_command):
    (tmp_path / "meshfl-demo").mkdir()
    demo = start_command("demo", "--devices", 250)
    assert "P1 to P4 hold" in demo.wait_for_exit()
    assert not demo.has_processes()

    report = json.loads((tmp_path / "meshfl-demo-2/report.json").read_text())
    events = "\n".join(event["text"] for event in report["events"])
    assert re.search(r"(node-\d): hosts the elected proposer\n\1: crash", events)
    assert re.search("crash.*restart.*mesh cut.*mesh healed", events, re.DOTALL)
    assert report["rounds"][-1]["connected_count"] == 250

    page = (tmp_path / "meshfl-demo-2/report.html").read_text()
    assert re.findall(r'(?:src|href)="(\w+):', page) == ["data"] * 4
    assert page.count('class="verdict held"') == 4
