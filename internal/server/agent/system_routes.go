package agent

import (
	"net/http"
	"time"
)

// vaultVersion is the release whose behavior the agent follows. Terraform selects features by it.
const vaultVersion = "2.0.1"

func getSealStatus(c *call) error {
	return c.sendBareJSON(map[string]any{
		"type": "heptad", "initialized": true, "sealed": c.agent.checkHealth() != nil, "t": 0, "n": 0, "progress": 0, "nonce": "",
		"migration": false, "recovery_seal": false, "storage_type": "heptad",
		"version": vaultVersion, "cluster_name": "heptad", "cluster_id": c.agent.host.GetTrust().GetClusterID(),
	})
}

func getLeader(c *call) error {
	return c.sendBareJSON(map[string]any{
		"ha_enabled": false, "is_self": false, "active_time": time.Time{}, "leader_address": "", "leader_cluster_address": "",
		"performance_standby": false, "performance_standby_last_remote_wal": 0,
	})
}

func getInitStatus(c *call) error { return c.sendBareJSON(map[string]any{"initialized": true}) }

func describeMount(m mount) map[string]any {
	engineType, options := "kv", map[string]string{"version": "2"}
	switch m.engine {
	case engineKV1:
		options["version"] = "1"
	case engineDatabase:
		engineType, options = "database", nil
	case engineTransit:
		engineType, options = "transit", nil
	case enginePKI:
		engineType, options = "pki", nil
	case engineKV2:
	}
	return map[string]any{
		"type": engineType, "options": options, "accessor": engineType + "_" + m.path,
		"description": "Heptad keys under " + m.target + "/", "local": false, "seal_wrap": false, "external_entropy_access": false,
		"config": map[string]any{"default_lease_ttl": 0, "max_lease_ttl": 0, "force_no_cache": false},
	}
}

func (a *Agent) describeMounts() map[string]any {
	descriptions := map[string]any{}
	for _, m := range a.getMounts() {
		descriptions[m.path+"/"] = describeMount(m)
	}
	return descriptions
}

func listMounts(c *call) error { return c.sendData(c.agent.describeMounts()) }

func listVisibleMounts(c *call) error {
	return c.sendData(map[string]any{"secret": c.agent.describeMounts(), "auth": map[string]any{}})
}

// getMount answers the preflight with which clients find the mount of a path and its KV version.
func getMount(c *call) error {
	m, err := c.findMount(c.path, http.StatusForbidden, "permission denied: no mount exists for")
	if err != nil {
		return err
	}
	description := describeMount(m)
	description["path"] = m.path + "/"
	return c.sendData(description)
}
