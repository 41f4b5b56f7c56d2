"""A worker's profile: its certificate, the cluster files that it has learned, and its evidence."""

import contextlib
import json
import logging
import os
import ssl
import tempfile
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import apart
from .checks.cluster import Cluster
from .checks.encoding import Refusal, counted, digest, must, number
from .checks.signatures import verifies
from .checks.trust import Trust

# A gateway's key is the provider's, which must not be able to pose as an agent.
_ROLES = {"reader": 1, "worker": 2, "operator": 3}
_NAMED_AGENTS = 6  # the first rules under which an agent needs its name
_BAD_AGENT, _MAX_RECEIVED = 37, 64 << 10
# How long a dial waits for the certificate to be read again, and a call for a file to be saved. A volume can hang.
_READ_WITHIN, _SAVE_WITHIN = 0.5, 5
_log = logging.getLogger("lockledger")


class Credential:
    """What a client's certificate says. `role` is as the owner has signed it."""

    def __init__(self, certificate: x509.Certificate) -> None:
        self._certificate = certificate
        try:
            self.key = certificate.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
            (uri,) = names.get_values_for_type(x509.UniformResourceIdentifier)
            scheme, role, enrolment, *rights = uri.partition("?")[0].split(":")
        except x509.ExtensionNotFound as error:
            raise ValueError("it has no lockledger certificate") from error
        if scheme != "lockledger" or role not in _ROLES:
            raise ValueError(f"it has the certificate of a {role:.20}")
        self.role = number(1, _ROLES[role] + 128 * bool(rights)) + bytes.fromhex("".join(rights))
        self.enrolment = bytes.fromhex(enrolment)

    def is_from(self, cluster: Cluster) -> bool:
        """Reports whether the cluster's owner has made it."""
        enrolled, whole = digest(1, b"credential", cluster.id, self.key, self.role), self._certificate
        return any(
            verifies(owner, enrolled, self.enrolment) and verifies(owner, whole.tbs_certificate_bytes, whole.signature)
            for owner in (cluster.owner, *cluster.issuers)
        )

    def may_be_agent(self, cluster: Cluster) -> bool:
        """Reports whether it has an agent's name, or the cluster's rules are from before agents needed one."""
        names = self._certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        return cluster.rules < _NAMED_AGENTS or any(str(name.value).partition("-")[0] == "agent" for name in names)


class Profile:
    """The directory that `lockledger enrol` has filled. Other processes may share it."""

    def __init__(self, directory: Path) -> None:
        self._dir = directory
        try:
            self.trust = Trust(self._trusted_files())
        except Refusal as refusal:
            raise ValueError(f"{directory}: {refusal}") from refusal
        for shard in range(len(self.trust.files)):
            with contextlib.suppress(OSError, Refusal):  # an agent then gives it again
                while True:
                    self.trust.follow(shard, self._hand_over_path(shard).read_bytes())
        self._age, self._tls = self._age_on_disk(), self._read_tls()

    def _trusted_files(self) -> list[Cluster]:
        """Also reads what a Go program has learned in this profile."""
        newest = Cluster.parse((self._dir / "cluster.json").read_bytes())
        with contextlib.suppress(FileNotFoundError, Refusal):
            learned = Cluster.parse((self._dir / "learned.json").read_bytes())
            newest = learned if learned.set > newest.set and learned.includes(newest) else newest
        files = [newest] * len(newest.witnesses)
        with contextlib.suppress(FileNotFoundError):
            for note in json.loads((self._dir / "shards.json").read_bytes()):
                if note["file"] == newest.digest.hex():
                    must(len(note["sets"]) == len(files), "invalid", "shards.json is damaged")
                    files = [newest.of_set(own_set) or newest for own_set in note["sets"]]
        return files

    def newest(self) -> Cluster:
        """Returns the latest file that any shard has."""
        return max(self.trust.files, key=lambda file: file.set)

    async def follow(self, shard: int, hand_over: bytes) -> None:
        """Checks a hand-over, and saves it for the next start."""
        path = self._hand_over_path(shard)
        self.trust.follow(shard, hand_over)
        try:
            await apart.result_of(apart.start(path, lambda: _save(path, hand_over)), _SAVE_WITHIN)
        except OSError as error:
            _log.warning("lockledger: could not save the new cluster file: %s", error)

    def _hand_over_path(self, shard: int) -> Path:
        # Each has its own name, so no process can take another's progress back.
        return self._dir / "hand-overs" / f"shard-{shard}-after-{self.trust.files[shard].set}"

    def certificate_age(self) -> int:
        """Returns a number that changes when the certificate is renewed. A later call sees what this one looks up."""
        apart.start(self, self._refresh)
        return self._age

    async def tls(self) -> ssl.SSLContext:
        """Returns the settings for a dial, with the latest certificate that could be read."""
        with contextlib.suppress(TimeoutError):
            await apart.result_of(apart.start(self, self._refresh), _READ_WITHIN)
        return self._tls

    def _refresh(self) -> None:
        with contextlib.suppress(OSError):  # it may be half renewed
            if (age := self._age_on_disk()) != self._age:
                self._tls, self._age = self._read_tls(), age

    def _age_on_disk(self) -> int:
        return (self._dir / "cert.pem").stat().st_mtime_ns

    def _read_tls(self) -> ssl.SSLContext:
        """Credential takes the place of the check of host names."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.load_cert_chain(self._dir / "cert.pem", self._dir / "key.pem")
        return context

    async def report(self, agent: bytes, record: bytes, received: bytes) -> str:
        """Saves a signed report of an agent's first lie, for `lockledger verify`. Returns where, or why it cannot."""
        path = self._dir / "evidence" / f"report-bad-agent-{agent[:8].hex()}.bin"
        try:
            saving = apart.start(path, lambda: self._save_report(path, agent, record, received))
            await apart.result_of(saving, _SAVE_WITHIN)
        except (OSError, ValueError) as error:
            return f"the evidence could not be saved: {error}"
        return f"the evidence is in {path}"

    def _save_report(self, path: Path, agent: bytes, record: bytes, received: bytes) -> None:
        if path.exists():
            return
        cluster, own = self.newest(), Credential(x509.load_pem_x509_certificate((self._dir / "cert.pem").read_bytes()))
        key = serialization.load_pem_private_key((self._dir / "key.pem").read_bytes(), None)
        assert isinstance(key, Ed25519PrivateKey)
        accusation = number(1, _BAD_AGENT) + number(2, cluster.shard_of(record)) + number(8, cluster.set << 32 | 1)
        particulars = bytes(1 + 40 + 8) + counted(record) + bytes(8)
        report = accusation + agent + own.key + own.role + own.enrolment + particulars
        report += counted(received[:_MAX_RECEIVED])
        signature = key.sign(digest(2, b"report", cluster.id, report))
        _save(path, b"lockledger/2/evidence\n" + cluster.id + b"\6" + report + signature)


def _save(path: Path, content: bytes) -> None:
    path.parent.mkdir(0o700, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".", delete=False) as file:
        try:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        except OSError:
            os.unlink(file.name)
            raise
    os.replace(file.name, path)
