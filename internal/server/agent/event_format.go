package agent

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const eventTypePrefix = "kv-v2/"

// eventOperation is how Vault describes a kind of change.
type eventOperation struct {
	name string
	// section is the route that causes it. versionsField, if not empty, lists the affected versions.
	section, versionsField string
}

var eventOperations = map[client.ChangeKind]eventOperation{
	client.ChangePut:      {"data-write", "data", ""},
	client.ChangeDelete:   {"delete", "delete", "deleted_versions"},
	client.ChangeExpire:   {"delete", "delete", "deleted_versions"},
	client.ChangeUndelete: {"undelete", "undelete", "undeleted_versions"},
	client.ChangeDestroy:  {"destroy", "destroy", "destroyed_versions"},
	client.ChangePurge:    {"metadata-delete", "metadata", ""},
	client.ChangeMetadata: {"metadata-write", "metadata", ""},
}

func classifyChange(change keyChange) eventOperation {
	operation := eventOperations[change.Kind]
	if operation.name == "delete" && change.Version == change.currentVersion {
		return eventOperation{"data-delete", "data", ""}
	}
	return operation
}

// encodeEvents returns a CloudEvent for each KV version 2 mount that has the changed key.
func encodeEvents(clusterID string, mounts []mount, change keyChange) (events [][]byte) {
	operation, metadata := classifyChange(change), change.metadata
	formatVersion := func(version uint64) string {
		if metadata.CurrentVersion == 0 || version <= metadata.BaseVersion { // It was purged since the change.
			return "0"
		}
		return fmt.Sprint(metadata.GetVaultVersion(version))
	}
	for _, m := range mounts {
		name, isInMount := strings.CutPrefix(change.Key, m.target+"/")
		if !isInMount || m.engine != engineKV2 {
			continue
		}
		fields := map[string]string{
			"modified": "true", "operation": operation.name, "path": m.path + "/" + operation.section + "/" + name, "data_path": m.path + "/data/" + name,
			"current_version": formatVersion(change.currentVersion),
			"oldest_version":  formatVersion(min(metadata.OldestVersion, change.currentVersion)),
		}
		if operation.versionsField != "" {
			fields[operation.versionsField] = "[" + formatVersion(change.Version) + "]"
		}
		// Every agent gives an event the same ID.
		digest := sha256.Sum256(fmt.Appendln(nil, clusterID, m.path, change.Key, change.Kind, change.Version, change.Sequence, change.Index))
		id := fmt.Sprintf("%x-%x-%x-%x-%x", digest[:4], digest[4:6], digest[6:8], digest[8:10], digest[10:16])
		events = append(events, append(appendJSON(nil, map[string]any{
			"id": id, "source": "vault://heptad", "specversion": "1.0", "type": "*", "datacontenttype": "application/json", "time": formatTime(time.Now()),
			"data": map[string]any{
				"event": map[string]any{"id": id, "metadata": fields}, "event_type": eventTypePrefix + operation.name,
				"plugin_info": map[string]string{"mount_class": "secret", "mount_accessor": "kv_" + m.path, "mount_path": m.path + "/", "plugin": "kv", "version": "2"},
			},
		}), '\n'))
	}
	return events
}
