"""A client of the cloud that start-cloud runs. As a program with the argument BASE_PORT, it creates the catalog."""

import json
import sys
import urllib.request
from typing import Any

# The offset of each service's port, its path and its microversion.
SERVICES = {
    "identity": (0, "/v3", ""),
    "placement": (1, "", "1.39"),
    "image": (2, "", ""),
    "network": (3, "", ""),
    "compute": (4, "/v2.1", "2.93"),
}
PASSWORD = "secret"


class CloudApi:
    def __init__(self, base_port: int) -> None:
        self.base_port, self.token = base_port, ""
        domain = {"id": "default"}
        user = {"name": "admin", "domain": domain, "password": PASSWORD}
        identity = {"methods": ["password"], "password": {"user": user}}
        scope = {"project": {"name": "admin", "domain": domain}}
        self.call("identity", "POST", "/auth/tokens", {"auth": {"identity": identity, "scope": scope}})

    def get_url(self, service_type: str) -> str:
        offset, path, _ = SERVICES[service_type]
        return f"http://127.0.0.1:{self.base_port + offset}{path}"

    def call(self, service_type: str, method: str, path: str, body: Any = None) -> Any:
        is_binary = isinstance(body, bytes)
        headers = {"Content-Type": "application/octet-stream" if is_binary else "application/json"}
        if self.token:
            headers["X-Auth-Token"] = self.token
        if microversion := SERVICES[service_type][2]:
            headers["OpenStack-API-Version"] = f"{service_type} {microversion}"
        data = body if is_binary or body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.get_url(service_type) + path, data, headers, method=method)
        with urllib.request.urlopen(request, timeout=300) as response:
            self.token = response.headers.get("X-Subject-Token", self.token)
            return json.loads(response.read() or "null")


def create_catalog(api: CloudApi) -> None:
    for service_type in list(SERVICES)[1:]:
        service = api.call("identity", "POST", "/services", {"service": {"type": service_type, "name": service_type}})
        for interface in ("public", "internal"):
            endpoint = {"service_id": service["service"]["id"], "interface": interface, "region_id": "RegionOne"}
            api.call("identity", "POST", "/endpoints", {"endpoint": endpoint | {"url": api.get_url(service_type)}})
    # Neutron returns status 500 for /v2.0/ports until another query has configured its ORM mappers.
    api.call("network", "GET", "/v2.0/networks")


if __name__ == "__main__":
    create_catalog(CloudApi(int(sys.argv[1])))
