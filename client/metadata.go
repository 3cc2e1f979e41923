package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// VersionInfo describes one version of a key. Its times are log time.
type VersionInfo struct {
	Version uint64 `json:"version"`
	// Sequence and Index identify the write that stored this version: its block, and its index there.
	Sequence  uint64    `json:"sequence"`
	Index     uint32    `json:"index"`
	CreatedAt time.Time `json:"created_at"`
	// ValueCreatedAt, for a copy by a grant or an undelete under protocol version 2, is CreatedAt of its original.
	// Otherwise it is the zero time.
	ValueCreatedAt time.Time `json:"value_created_at,omitzero"`
	// DeletionTime is when the version was deleted or will expire, or the zero time.
	DeletionTime time.Time `json:"deletion_time,omitzero"`
	// ExplicitExpiry is the time from Operation.WithExpiry while the version has a value, or the zero time.
	// Pass it on when you write the value again.
	ExplicitExpiry time.Time `json:"explicit_expiry,omitzero"`
	// HasDefaultExpiry reports that the version has an expiry from DeleteVersionAfter, or had one until its deletion.
	HasDefaultExpiry bool `json:"has_default_expiry,omitempty"`
	// IsDeleted reports a soft delete or an expiry.
	IsDeleted   bool `json:"is_deleted"`
	IsDestroyed bool `json:"is_destroyed"`
	// ImportID is from Operation.WithImportID on the put, or on the last delete or undelete that changed the version.
	ImportID uint64 `json:"import_id,omitzero"`
	// ScopeLength is the length of the name of the prefix or key whose data key encrypts the version, or 0 for the
	// namespace's.
	ScopeLength uint32 `json:"-"`
}

// KeyMetadata is a key's settings and history.
type KeyMetadata struct {
	// CurrentVersion is 0 for a key that has only metadata.
	CurrentVersion uint64 `json:"current_version"`
	OldestVersion  uint64 `json:"oldest_version"`
	// BaseVersion is the last version number that predates a purge. Subtract it for numbers that
	// restart at 1. It is 0 for a key that is created after a restore, except by an import.
	BaseVersion uint64 `json:"base_version"`
	// LastOffsetVersion, unless it is 0, is the last version to which BaseVersion applies. The first put after a
	// restore that is not an import's sets it.
	LastOffsetVersion uint64    `json:"last_offset_version,omitzero"`
	CreatedAt         time.Time `json:"created_at"`
	UpdatedAt         time.Time `json:"updated_at"`
	// MaxVersions is how many versions the key retains; 0 means 10.
	MaxVersions uint32 `json:"max_versions"`
	CASRequired bool   `json:"cas_required"`
	// DeleteVersionAfter is the lifetime of each new version; 0 means no limit.
	DeleteVersionAfter time.Duration `json:"delete_version_after_ns"`
	// CustomMetadata is not encrypted. It is nil if it is empty.
	CustomMetadata map[string]string `json:"custom_metadata"`
	// ImportID is from Operation.WithImportID on the last metadata update.
	ImportID uint64 `json:"import_id,omitzero"`
	// Versions holds the retained versions, oldest first.
	Versions []VersionInfo `json:"versions"`
	// DeletedVersionExpiries maps each expired version, and each soft-deleted one with an expiry, to that time.
	DeletedVersionExpiries map[uint64]time.Time `json:"deleted_version_expiries,omitempty"`
	// EstimatedExpiryVersions lists the versions whose entry there assumes the present DeleteVersionAfter, because
	// a delete under protocol version 1 did not record it.
	EstimatedExpiryVersions []uint64 `json:"estimated_expiry_versions,omitempty"`
}

// GetVaultVersion returns the number by which the agent's callers know a native version of the key, or 0 for 0.
func (m *KeyMetadata) GetVaultVersion(version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return version - operation.GetBaseVersion(version, m.BaseVersion, m.LastOffsetVersion)
}

// MetadataUpdate changes the fields of KeyMetadata that are not nil.
type MetadataUpdate struct {
	// MaxVersions is at most 1,000. The next put prunes.
	MaxVersions *uint32
	CASRequired *bool
	// DeleteVersionAfter applies to later puts and undeletes.
	DeleteVersionAfter *time.Duration
	// Custom metadata is cleared, then removed, then set.
	ClearCustomMetadata  bool
	RemoveCustomMetadata []string
	SetCustomMetadata    map[string]string
}

// GetMetadata describes key and all its retained versions, deleted ones included.
func (s *Session) GetMetadata(ctx context.Context, key string) (KeyMetadata, error) {
	if _, err := operation.ParseKey(key); err != nil {
		return KeyMetadata{}, newInvalidError(err)
	}
	answer, err := s.read(ctx, key, &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: key}}})
	if err != nil {
		return KeyMetadata{}, err
	}
	record := answer.Result.GetMetadata()
	metadata := KeyMetadata{
		CurrentVersion: record.GetCurrentVersion(), OldestVersion: record.GetOldestVersion(), BaseVersion: record.GetBaseVersion(),
		CreatedAt: convertLogTime(record.GetCreatedAtNs()), UpdatedAt: convertLogTime(record.GetUpdatedAtNs()),
		MaxVersions: record.GetMaxVersions(), CASRequired: record.GetCasRequired(), DeleteVersionAfter: time.Duration(record.GetDeleteVersionAfterNs()),
		CustomMetadata: convertCustomMetadata(record.GetCustomMetadata()), ImportID: record.GetImportId(),
		Versions: make([]VersionInfo, len(record.GetVersions())), LastOffsetVersion: record.GetLastOffsetVersion(),
	}
	expiries := map[uint64]time.Time{}
	for _, expiry := range record.GetDeletedVersionExpiries() {
		expiries[expiry.Version] = convertLogTime(expiry.TimeNs)
	}
	for index, version := range record.GetVersions() {
		metadata.Versions[index] = convertVersion(version)
		if version.IsDeleted && version.HasDefaultExpiry && expiries[version.Version].IsZero() {
			expiries[version.Version] = estimateExpiry(record, index, expiries)
			metadata.EstimatedExpiryVersions = append(metadata.EstimatedExpiryVersions, version.Version)
		}
	}
	if len(expiries) > 0 {
		metadata.DeletedVersionExpiries = expiries
	}
	return metadata, nil
}

// estimateExpiry returns the unrecorded default expiry of the deleted version at index, given the expiries of the
// deleted versions before it.
func estimateExpiry(record *wire.KeyMetadata, index int, expiries map[uint64]time.Time) time.Time {
	version := record.Versions[index]
	expiryNs := version.CreatedAtNs + record.DeleteVersionAfterNs
	// A first grant's copy has the expiry of its source, which had a value at that time.
	previous := record.Versions[max(index-1, 0)]
	isCopy := previous.ScopeLength < version.ScopeLength && previous.HasDefaultExpiry &&
		previous.DeletionTimeNs > version.CreatedAtNs
	switch {
	case isCopy && previous.IsDeleted:
		expiryNs = expiries[previous.Version].UnixNano()
	case isCopy:
		expiryNs = previous.DeletionTimeNs
	}
	return convertLogTime(max(expiryNs, version.DeletionTimeNs))
}

// UpdateMetadata changes the settings or custom metadata of key. It creates a missing key, with no version.
func (s *Session) UpdateMetadata(ctx context.Context, key string, update MetadataUpdate) (WriteResult, error) {
	return s.Commit(ctx, NewUpdateMetadata(key, update))
}

// validate repeats checks of the state machine, whose code would not name the field.
func (u *MetadataUpdate) validate() error {
	if u.MaxVersions != nil && *u.MaxVersions > wire.MaxVersionCount {
		return fmt.Errorf("max_versions=%d, limit %d", *u.MaxVersions, wire.MaxVersionCount)
	}
	if u.DeleteVersionAfter != nil && *u.DeleteVersionAfter < 0 {
		return fmt.Errorf("delete_version_after=%s is negative", *u.DeleteVersionAfter)
	}
	if u.DeleteVersionAfter != nil && *u.DeleteVersionAfter > wire.MaxVersionLifetime {
		return fmt.Errorf("delete_version_after=%s, limit %s", *u.DeleteVersionAfter, wire.MaxVersionLifetime)
	}
	if entryCount := max(len(u.SetCustomMetadata), len(u.RemoveCustomMetadata)); entryCount > wire.MaxMetadataEntryCount {
		return fmt.Errorf("%d custom metadata entries, limit %d", entryCount, wire.MaxMetadataEntryCount)
	}
	for name, value := range u.SetCustomMetadata {
		if name == "" || len(name) > wire.MaxMetadataNameBytes || !utf8.ValidString(name) {
			return fmt.Errorf("custom metadata name %.40q, expected 1 to %d bytes of UTF-8", name, wire.MaxMetadataNameBytes)
		}
		if len(value) > wire.MaxMetadataValueBytes || !utf8.ValidString(value) {
			return fmt.Errorf("custom metadata %q: expected a value of at most %d bytes of UTF-8", name, wire.MaxMetadataValueBytes)
		}
	}
	return nil
}

func (u *MetadataUpdate) buildMessage(key string, importID uint64) *wire.UpdateMetadata {
	message := &wire.UpdateMetadata{
		Key: key, MaxVersions: u.MaxVersions, CasRequired: u.CASRequired, DeleteVersionAfterNs: (*int64)(u.DeleteVersionAfter),
		ClearCustomMetadata: u.ClearCustomMetadata, RemoveCustomMetadata: u.RemoveCustomMetadata, ImportId: importID,
	}
	for _, name := range slices.Sorted(maps.Keys(u.SetCustomMetadata)) {
		message.SetCustomMetadata = append(message.SetCustomMetadata, &wire.MetadataEntry{Name: name, Value: u.SetCustomMetadata[name]})
	}
	return message
}

func convertVersion(version *wire.VersionMetadata) VersionInfo {
	info := VersionInfo{
		Version: version.GetVersion(), Sequence: version.GetSequence(), Index: version.GetIndex(),
		CreatedAt: convertLogTime(version.GetCreatedAtNs()), DeletionTime: convertLogTime(version.GetDeletionTimeNs()),
		IsDeleted: version.GetIsDeleted(), IsDestroyed: version.GetIsDestroyed(), ImportID: version.GetImportId(),
		HasDefaultExpiry: version.GetHasDefaultExpiry(), ValueCreatedAt: convertLogTime(version.GetValueCreatedAtNs()),
		ScopeLength: version.GetScopeLength(),
	}
	if !info.IsDeleted && !info.IsDestroyed && !info.HasDefaultExpiry {
		info.ExplicitExpiry = info.DeletionTime
	}
	return info
}

// convertLogTime maps 0 to the zero time.
func convertLogTime(timeNs int64) time.Time {
	if timeNs == 0 {
		return time.Time{}
	}
	return time.Unix(0, timeNs).UTC()
}

func convertCustomMetadata(entries []*wire.MetadataEntry) map[string]string {
	if len(entries) == 0 {
		return nil
	}
	metadata := make(map[string]string, len(entries))
	for _, entry := range entries {
		metadata[entry.Name] = entry.Value
	}
	return metadata
}
