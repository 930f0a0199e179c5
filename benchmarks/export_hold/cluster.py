"""Connections to the cluster that a topology file describes. The cluster must not use TLS."""

import json
import urllib.request
from pathlib import Path

import pymysql


def connect(config: Path, router_index: int) -> pymysql.Connection:
    routers = json.loads(config.read_text())["routers"]
    router = routers[router_index % len(routers)]
    return pymysql.connect(
        host=router["host"],
        port=router["mysql_port"],
        user="root",
        password=(config.parent / "secrets" / "root.password").read_text().strip(),
        database="app",
        autocommit=True,
        ssl_disabled=True,
    )


def get_node_metrics(config: Path) -> dict[str, dict[str, float]]:
    """Returns each node's metrics by node id."""
    metrics = {}
    for node in json.loads(config.read_text())["nodes"]:
        url = f"http://{node['host']}:{node['http_port']}/metrics"
        with urllib.request.urlopen(url, timeout=10) as response:
            lines = response.read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        metrics[node["id"]] = {name: float(value) for name, value in samples}
    return metrics
