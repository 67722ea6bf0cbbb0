"""What a site loads."""

import subprocess


def test_a_site_that_has_not_opted_in_cannot_load_masked_exchange(open_cluster):
    for site in open_cluster.sites:
        pid = str(open_cluster.nodes[site]["pid"])
        command = subprocess.check_output(["ps", "-ww", "-o", "args=", "-p", pid], text=True)
        assert "larkspur-site-" in command and "larkspur-site-masked" not in command
