"""A multiview's HTTP API, with every exchange held to docs/openapi.yaml, and a show to try it on."""
import json
import re
import ssl
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import jsonschema
import yaml

from cluster import PATIENCE, Cluster, wait_until
from gallery import Looped, Stage
from multiview import Multiview
from numbered_loops import MARK, TAG_STEP
from switcher import Decoder, Router

SPECIFICATION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
ROOT = SPECIFICATION["servers"][0]["url"]
ANY_CERTIFICATE = ssl.create_default_context()
ANY_CERTIFICATE.check_hostname = False
ANY_CERTIFICATE.verify_mode = ssl.CERT_NONE


def resolved(part: Any) -> Any:
    if "$ref" not in part:
        return part
    _, _, kind, name = part["$ref"].split("/")
    return SPECIFICATION["components"][kind][name]


def check_body(body: Any, described: Any) -> None:
    schema = resolved(described)["content"]["application/json"]["schema"]
    jsonschema.Draft202012Validator({**schema, "components": SPECIFICATION["components"]}).validate(body)


class Api:
    def __init__(self, port: int, password: str) -> None:
        self.site, self.headers = f"https://127.0.0.1:{port}", {"Authorization": f"Bearer {password}"}
        self.operations: set[str] = set()  # that have succeeded

    def exchange(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.site + ROOT + path, data, self.headers, method=method)
        try:
            response = urllib.request.urlopen(request, context=ANY_CERTIFICATE, timeout=PATIENCE)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            status, answer, kind = response.status, response.read(), response.headers["Content-Type"]
        operation = next(methods[method.lower()] for pattern, methods in SPECIFICATION["paths"].items()
                         if re.fullmatch(re.sub(r"{\w+}", "[^/]+", pattern), path))
        if status < 300:
            self.operations.add(operation["operationId"])
            if body:
                check_body(body, operation["requestBody"])
        if kind == "application/json":
            check_body(answer := json.loads(answer), operation["responses"][str(status) if status < 300 else "default"])
        return status, answer

    def ask(self, method: str, path: str, body: Any = None) -> Any:
        status, answer = self.exchange(method, path, body)
        assert status < 300, (status, answer)
        return answer

    def order(self, verb: str, channel: str = "replay", **fields: Any) -> Any:
        return self.ask("POST", f"/channels/{channel}/{verb}", fields)


class ReplayShow:
    """Cameras whose pictures have their exposure's number and their own tag, with a router and a multiview."""

    def __init__(self, cluster: Cluster, kinds: dict[str, str], destinations: str, as_a_pair: bool = False) -> None:
        self.stage = Stage(cluster, 30)
        self.names = list(kinds)
        self.stage.roll([Looped(name, 30 + 40 * tag, kind if kind == "adts" else f"{kind}@{tag}")
                         for tag, (name, kind) in enumerate(kinds.items())])
        self.routers = [Router(self.stage.studio, destinations + " --pair truck" * as_a_pair, name)
                        for name in (["-a", "-b"] if as_a_pair else [""])]
        self.router = self.routers[0]
        self.multiview = Multiview(self.stage.studio,
                                   "".join(f"--router {router.at} " for router in self.routers) + "--clips clips")
        self.password = self.multiview.issue("anna")
        self.api = Api(self.multiview.port, self.password)
        wait_until(lambda: [c["state"] for c in cluster.status()["cameras"]] == ["on_air"] * len(kinds) and
                   self.api.exchange("GET", "/marks")[0] == 200, "the cameras are on air")
        self.aligned_from = self.live() + 2_000_000

    def live(self) -> int:
        return int(self.api.ask("GET", "/cameras")["live"])

    def wait_for_history(self, seconds: float) -> None:
        wait_until(lambda: self.live() > self.aligned_from + seconds * 1e6, "there is some history")

    def shown_by(self, number: int) -> tuple[str, int]:
        tag, exposure = divmod(number - MARK, TAG_STEP)
        return self.names[tag], exposure

    def seen_by(self, reader: Decoder) -> list[tuple[str, int]]:
        return [self.shown_by(picture.number) for picture in reader.pictures[:]]
