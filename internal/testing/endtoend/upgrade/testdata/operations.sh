#!/usr/bin/env bash
# usage: operations.sh BINARY CLUSTER_DIRECTORY NAME
# Runs many kinds of write and query as org1 to org4. NAME names a new namespace, workload and local directory.
set -euo pipefail
binary=$1 cluster_directory=$2 name=$3
namespace=org1/$name

# usage: require_status STATUS COMPANY ARGUMENT...
require_status() {
	local status=0
	HEPTAD_CONFIG=$cluster_directory/$2/client.toml "$binary" "${@:3}" --timeout 30s || status=$?
	[[ $status == "$1" ]] || { echo "heptad ${*:3}: exit status $status, expected $1" >&2; exit 1; }
}
run_as_owner() { require_status 0 org1 "$@"; }

run_as_owner namespace create "$namespace"
run_as_owner kv put "$namespace/expiring" value --ttl 500ms
for value in first second third; do run_as_owner kv put "$namespace/key" $value; done
require_status 4 org1 kv put "$namespace/key" stale --cas 1
run_as_owner kv delete "$namespace/key"
require_status 3 org1 kv get "$namespace/key"
run_as_owner kv undelete "$namespace/key"
run_as_owner kv rollback "$namespace/key" --version 1
run_as_owner kv destroy "$namespace/key" --versions 2
run_as_owner kv metadata put "$namespace/key" --max-versions 3 --set owner=billing
run_as_owner kv put "$namespace/key" fifth --cas 4 --receipt "$name.receipt"
run_as_owner receipt verify "$name.receipt" --online
run_as_owner kv metadata get "$namespace/key"
run_as_owner kv txn - <<END
[{"op": "check", "key": "$namespace/lock", "has_value": false},
 {"op": "put", "key": "$namespace/shared/a", "value": "1"}, {"op": "put", "key": "$namespace/shared/b", "value": "2"}]
END
run_as_owner kv purge "$namespace/shared/b"
run_as_owner kv put "$namespace/shared/b" recreated --cas 0

require_status 5 org2 kv get "$namespace/shared/a"
run_as_owner namespace grant "$namespace/shared/" org2 --ttl 1h
require_status 0 org2 kv get "$namespace/shared/a" "$namespace/shared/b"
run_as_owner namespace grant "$namespace" org3 --permission read-write
require_status 0 org3 kv put "$namespace/foreign" value
run_as_owner namespace block "$namespace" org3
require_status 5 org3 kv delete "$namespace/foreign"
run_as_owner namespace unblock "$namespace" org3
run_as_owner namespace revoke "$namespace" org3
run_as_owner kv put "$namespace/foreign" rekeyed
run_as_owner company rewrap "$namespace"
run_as_owner namespace show "$namespace"

run_as_owner workload token "$name" >"$name.token"
issuer_address=$(grep '^issuer_address' "$cluster_directory/org1/client.toml" | grep -oE '[0-9.]+:[0-9]+')
run_as_owner workload enroll --trust "$cluster_directory/org1/trust.toml" --issuer "$issuer_address" \
	--token-file "$name.token" --dir "$name"
run_as_owner namespace grant "$namespace" "org1/$name" --permission read-put
run_as_owner kv put "$namespace/by-workload" value --config "$name/client.toml"
run_as_owner workload revoke "org1/$name"
require_status 5 org1 kv get "$namespace/key" --config "$name/client.toml"
run_as_owner workload list

run_as_owner namespace create "$namespace-empty"
run_as_owner namespace delete "$namespace-empty"
run_as_owner proposal quota org4 --max-keys 2000000
run_as_owner proposal list
require_status 0 org2 member rotate
run_as_owner member revoke org4
run_as_owner member list

run_as_owner kv watch "$namespace/expiring" --from 1.0 --count 2
run_as_owner kv list org1
run_as_owner kv list "$namespace" --include-deleted
run_as_owner kv export "$namespace" --format json
run_as_owner audit
