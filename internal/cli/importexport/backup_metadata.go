package importexport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// entryFramingBytes is what the encoding of an update adds to a custom metadata entry.
const entryFramingBytes = 4

// addPurgedMetadata extends change by the settings and custom metadata of record, the key in a backup, if the key was
// purged since. A key that was created again keeps what has been set on it, and the outcome names each such difference.
func (i *Importer) addPurgedMetadata(
	ctx context.Context, key string, record *wire.KeyRecord, change keyChange,
) (keyChange, error) {
	if record.MaxVersions == 0 && !record.CasRequired && record.DeleteVersionAfterNs == 0 &&
		len(record.CustomMetadata) == 0 {
		return change, nil
	}
	current, err := i.readMetadata(ctx, key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return keyChange{}, err
	}
	if isPurged := !current.CreatedAt.Equal(time.Unix(0, record.CreatedAtNs)); !isPurged {
		return change, nil
	}
	merge := mergeMetadata(&current, record)
	if len(merge.omittedNames) > 0 {
		change.Err = fmt.Errorf("it has other metadata since its purge, and does not regain the backup's %s",
			strings.Join(merge.omittedNames, ", "))
	}
	if merge.isChanged {
		change.operations = slices.Insert(change.operations, 0, client.NewUpdateMetadata(key, merge.update))
		change.byteCount += merge.byteCount
		if change.Action == ActionUnchanged {
			change.Action = ActionUpdate
		}
	}
	return change, nil
}

// metadataMerge sets what a key has in a backup and lacks now.
type metadataMerge struct {
	update    client.MetadataUpdate
	isChanged bool
	byteCount int
	// mayHaveResets is set if the key has changed since its creation. An update may then have set a default or removed
	// an entry, which leaves no record.
	mayHaveResets bool
	// omittedNames are the settings and entries that may have been set since, or for which the key has no room.
	omittedNames []string
}

func mergeMetadata(current *client.KeyMetadata, record *wire.KeyRecord) *metadataMerge {
	merge := &metadataMerge{mayHaveResets: !current.UpdatedAt.Equal(current.CreatedAt)}
	merge.update = client.MetadataUpdate{
		MaxVersions: mergeSetting(merge, "max_versions", current.MaxVersions, record.MaxVersions),
		CASRequired: mergeSetting(merge, "cas_required", current.CASRequired, record.CasRequired),
		DeleteVersionAfter: mergeSetting(merge, "delete_version_after", current.DeleteVersionAfter,
			time.Duration(record.DeleteVersionAfterNs)),
		SetCustomMetadata: map[string]string{},
	}
	for _, entry := range record.CustomMetadata {
		value, isPresent := current.CustomMetadata[entry.Name]
		hasRoom := len(current.CustomMetadata)+len(merge.update.SetCustomMetadata) < wire.MaxMetadataEntryCount
		switch {
		case !isPresent && hasRoom && !merge.mayHaveResets:
			merge.update.SetCustomMetadata[entry.Name], merge.isChanged = entry.Value, true
			merge.byteCount += entry.SizeVT() + entryFramingBytes
		case !isPresent || value != entry.Value:
			merge.omittedNames = append(merge.omittedNames, fmt.Sprintf("custom metadata %q", entry.Name))
		}
	}
	return merge
}

// mergeSetting returns nil if the setting stays. The zero value is a setting's default.
func mergeSetting[Value comparable](merge *metadataMerge, name string, current, stored Value) *Value {
	var unset Value
	switch {
	case stored == unset || stored == current:
		return nil
	case current != unset || merge.mayHaveResets:
		merge.omittedNames = append(merge.omittedNames, name)
		return nil
	}
	merge.isChanged = true
	return &stored
}
