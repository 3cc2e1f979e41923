package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
)

const (
	eventTypePrefix = "kv-v2/"
	// maxSubscriptionReadCount bounds the concurrent reads of one subscription.
	maxSubscriptionReadCount = 64
)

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

func classifyChange(change client.Change, metadata client.KeyMetadata) eventOperation {
	operation := eventOperations[change.Kind]
	if operation.name == "delete" && change.Version == metadata.CurrentVersion {
		return eventOperation{"data-delete", "data", ""}
	}
	return operation
}

// readChangedMetadata reads the base versions, without which a change has no number in Vault's numbering.
// It omits the keys to which access has ended.
func (c *call) readChangedMetadata(ctx context.Context, changes []client.Change) (map[string]client.KeyMetadata, error) {
	var mutex sync.Mutex
	metadataByKey, isRequested := map[string]client.KeyMetadata{}, map[string]bool{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxSubscriptionReadCount)
	for _, change := range changes {
		if isRequested[change.Key] {
			continue
		}
		isRequested[change.Key] = true
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, c.agent.config.Timeout)
			defer cancel()
			metadata, err := c.session.GetMetadata(ctx, change.Key)
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return ignoreDenial(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			metadata.Versions, metadata.CustomMetadata = nil, nil // They can be large.
			metadataByKey[change.Key] = metadata
			return nil
		})
	}
	return metadataByKey, reads.Wait()
}

// encodeEvents returns a CloudEvent for each KV mount that has the changed key.
func encodeEvents(clusterID string, mounts []mount, change client.Change, metadata client.KeyMetadata) (events [][]byte) {
	// A version that was purged since the change has the number 0.
	formatVersion := func(version uint64) string {
		return fmt.Sprint(metadata.GetVaultVersion(max(version, metadata.BaseVersion)))
	}
	operation, currentVersion := classifyChange(change, metadata), metadata.CurrentVersion
	if change.Kind == client.ChangePut {
		currentVersion = change.Version
	}
	for _, m := range mounts {
		name, isInMount := strings.CutPrefix(change.Key, m.target+"/")
		if !isInMount || m.isDatabase {
			continue
		}
		fields := map[string]string{
			"modified": "true", "operation": operation.name, "path": m.path + "/" + operation.section + "/" + name, "data_path": m.path + "/data/" + name,
			"current_version": formatVersion(currentVersion), "oldest_version": formatVersion(metadata.OldestVersion),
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
