"""Runs hvac's KV version 2 operations against VAULT_ADDR, and a certificate login against TLS_URL.

Usage: hvac_client.py TLS_URL SERVER_CERTIFICATE CLIENT_CERTIFICATE CLIENT_KEY
"""

import os
import sys
import unittest

import hvac
from hvac.exceptions import Forbidden, InvalidPath, InvalidRequest

assert_raises = unittest.TestCase().assertRaises
tls_url, server_certificate_path, certificate_path, key_path = sys.argv[1:]
location = {"mount_point": "org1", "path": "default/hvac/database"}

vault = hvac.Client(url=os.environ["VAULT_ADDR"], token=os.environ["VAULT_TOKEN"])
kv = vault.secrets.kv.v2
assert vault.is_authenticated()
assert vault.sys.is_initialized() and not vault.sys.is_sealed()
kv.configure(mount_point="org1")
assert kv.read_configuration(mount_point="org1")["data"]["cas_required"] is False

assert_raises(InvalidPath, kv.read_secret_version, **location)
assert kv.create_or_update_secret(secret={"id": 9007199254740993}, cas=0, **location)["data"]["version"] == 1
assert_raises(InvalidRequest, kv.create_or_update_secret, secret={}, cas=0, **location)
kv.patch(secret={"password": "pä\n"}, **location)
assert kv.read_secret_version(**location)["data"]["data"] == {"id": 9007199254740993, "password": "pä\n"}
assert kv.read_secret_version(version=1, **location)["data"]["data"] == {"id": 9007199254740993}
assert kv.list_secrets(mount_point="org1", path="default/hvac")["data"]["keys"] == ["database"]

kv.delete_latest_version_of_secret(**location)
assert_raises(InvalidPath, kv.read_secret_version, **location)
kv.delete_secret_versions(versions=[1], **location)
kv.undelete_secret_versions(versions=[2], **location)
kv.destroy_secret_versions(versions=[1], **location)
kv.update_metadata(max_versions=3, cas_required=True, **location)
metadata = kv.read_secret_metadata(**location)["data"]
assert (metadata["max_versions"], metadata["cas_required"]) == (3, True)
assert metadata["versions"]["1"]["destroyed"] and metadata["versions"]["2"]["deletion_time"] == ""
kv.delete_metadata_and_all_versions(**location)
assert_raises(InvalidPath, kv.read_secret_metadata, **location)

workload = hvac.Client(url=tls_url, token="", verify=server_certificate_path, cert=(certificate_path, key_path))
assert_raises(Forbidden, workload.secrets.kv.v2.read_secret_version, **location)
workload.login("/v1/auth/cert/login")
workload.secrets.kv.v2.create_or_update_secret(mount_point="org1", path="default/hvac/result", secret={"value": "passed"})
