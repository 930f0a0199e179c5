"""Starts a local cellgate cluster and one MariaDB, and times SQL scripts on them."""

import getpass
import hashlib
import json
import os
import secrets
import subprocess
import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

IDLE_SECONDS = 3
START_TIMEOUT_SECONDS = 120
PASSWORD = secrets.token_hex(12)


@dataclass(frozen=True)
class Configuration:
    tls: bool = False
    small_caches: bool = False


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float  # Of all server processes.
    row_digest: str  # Independent of the order of the rows.


class Server(ABC):
    def __init__(self, directory: Path, port: int, secrets_directory: Path) -> None:
        self.directory = directory
        self.secrets_directory = secrets_directory
        self.port = port
        self.process_ids: list[int] = []
        self.tls = False

    @abstractmethod
    def start_processes(self, configuration: Configuration) -> None:
        """Returns when the server accepts statements, with process_ids set."""

    @abstractmethod
    def stop_processes(self) -> None:
        """Keeps the data. Does nothing if the server is not running."""

    def restart_with(self, configuration: Configuration) -> None:
        self.stop_processes()
        self.start_processes(configuration)
        self.tls = configuration.tls

    def read_cpu_seconds(self) -> float:
        ticks = 0
        for process_id in self.process_ids:
            fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure_idle_cores(self) -> float:
        start_cpu = self.read_cpu_seconds()
        time.sleep(IDLE_SECONDS)
        return (self.read_cpu_seconds() - start_cpu) / IDLE_SECONDS

    def run_client(self, script: bytes) -> bytes:
        command = ["mariadb", "--no-defaults", "-h127.0.0.1", f"-P{self.port}", "-uroot", "-NBqr"]
        command += [f"--ssl-ca={self.secrets_directory}/ca.crt" if self.tls else "--skip-ssl", "app"]
        environment = {**os.environ, "MYSQL_PWD": PASSWORD}
        return subprocess.run(command, input=script, stdout=subprocess.PIPE, check=True, env=environment).stdout

    def run_statements(self, statements: list[str], connection_count: int = 1) -> Measurement:
        """Distributes statements round-robin over connection_count clients."""
        scripts = [";\n".join(statements[index::connection_count]).encode() for index in range(connection_count)]
        start_cpu, start_time = self.read_cpu_seconds(), time.monotonic()
        with ThreadPoolExecutor(connection_count) as executor:
            outputs = list(executor.map(self.run_client, scripts))
        wall_seconds = time.monotonic() - start_time
        cpu_seconds = self.read_cpu_seconds() - start_cpu
        rows = sorted(b"".join(outputs).split(b"\n"))
        return Measurement(wall_seconds, cpu_seconds, hashlib.sha256(b"\n".join(rows)).hexdigest())


class Cellgate(Server):
    def __init__(self, directory: Path, port: int, launcher: Path, link_rtt: str) -> None:
        super().__init__(directory, port, directory / "secrets")
        self.launcher = launcher
        self.config_file = directory / "cluster.json"
        self.link_rtt = link_rtt
        self.default_settings: dict[str, object] = {}

    def run_command(self, *arguments: str, java_options: str = "") -> bytes:
        environment = {**os.environ, "CELLGATE_PASSWORD": PASSWORD}
        environment["CELLGATE_JAVA_OPTIONS"] = f"{environment.get('CELLGATE_JAVA_OPTIONS', '')} {java_options}"
        return subprocess.run([self.launcher, *arguments], stdout=subprocess.PIPE, check=True, env=environment).stdout

    def run_cluster_command(self, *arguments: str, java_options: str = "") -> bytes:
        return self.run_command("cluster", *arguments, f"--data-dir={self.directory}", java_options=java_options)

    def start_processes(self, configuration: Configuration) -> None:
        if not self.default_settings:
            self.run_cluster_command("up", f"--port={self.port}", f"--link-rtt={self.link_rtt}")
            self.default_settings = json.loads(self.config_file.read_text())
            self.stop_processes()
        settings = {**self.default_settings, "tls": configuration.tls}
        if configuration.small_caches:
            settings.update(node_cache_mib=24, router_cache_mib=0)
        self.config_file.write_text(json.dumps(settings))
        if configuration.tls:
            self.run_command("certificates", f"--config={self.config_file}")
        if configuration.small_caches:
            # A small heap keeps few recent versions.
            node_ids = ",".join(node["id"] for node in settings["nodes"])
            self.run_cluster_command("start", f"--id={node_ids}", java_options="-Xmx128m")
        self.run_cluster_command("up")
        status = json.loads(self.run_cluster_command("status", "--json"))
        self.process_ids = [process["pid"] for process in status["routers"] + status["nodes"]]

    def stop_processes(self) -> None:
        if self.config_file.exists():
            self.run_cluster_command("down")


class MariaDb(Server):
    def __init__(self, directory: Path, port: int, secrets_directory: Path) -> None:
        super().__init__(directory, port, secrets_directory)
        self.process: subprocess.Popen[bytes] | None = None

    def start_processes(self, configuration: Configuration) -> None:
        options = ["--no-defaults", f"--datadir={self.directory}", f"--user={getpass.getuser()}"]
        if not self.directory.exists():
            subprocess.run(["mariadb-install-db", *options], stdout=subprocess.DEVNULL, check=True)
        init_file, log_file = self.directory / "init.sql", self.directory / "server.log"
        init_file.write_text(
            f"CREATE DATABASE IF NOT EXISTS app;\nGRANT ALL ON *.* TO root@'127.0.0.1' IDENTIFIED BY '{PASSWORD}';\n"
        )
        options += ["--bind-address=127.0.0.1", f"--port={self.port}", f"--socket={self.directory}/socket"]
        options += ["--skip-name-resolve", "--skip-log-bin", f"--init-file={init_file}"]
        if configuration.small_caches:
            # As much as one copy of each of the 4 shards, and through the page cache like RocksDB.
            options += ["--innodb-buffer-pool-size=80M", "--innodb-flush-method=fsync"]
        else:
            options += ["--innodb-buffer-pool-size=2G"]
        if configuration.tls:
            options += [f"--ssl-cert={self.secrets_directory}/127.0.0.1.crt"]
            options += [f"--ssl-key={self.secrets_directory}/127.0.0.1.key", "--require-secure-transport"]
        with log_file.open("w") as log:
            environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}
            self.process = subprocess.Popen(["mariadbd", *options], stderr=log, env=environment)
        self.process_ids = [self.process.pid]
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while "ready for connections" not in log_file.read_text():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"mariadbd did not start:\n{log_file.read_text()}")
            time.sleep(0.1)

    def stop_processes(self) -> None:
        if self.process is not None:
            self.process.terminate()
            self.process.wait()
