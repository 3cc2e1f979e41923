package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/wire"
)

type operationKind uint8

const (
	kindPut operationKind = iota
	kindDelete
	kindUndelete
	kindDestroy
	kindPurge
	kindUpdateMetadata
	kindCondition
)

// Operation is one step of a transaction.
type Operation struct {
	kind            operationKind
	key             string
	value           []byte
	versions        []uint64
	update          *MetadataUpdate
	expectedVersion *uint64
	hasValue        *bool
	expectedChange  *wire.LastChange
	// conditionVersion is the version to which hasValue refers, or 0 for the current one.
	conditionVersion uint64
	expiryTime       time.Time
	hasDefaultExpiry bool
	importID         uint64
	keepsVersions    bool
	keepsExpiry      bool
	repeatsValue     bool
}

// NewPut returns an operation that stores a new version of key.
func NewPut(key string, value []byte) Operation { return Operation{key: key, value: value} }

// NewCopy returns a put of the value of source that keeps its expiry, or its lack of one, whatever the key's
// DeleteVersionAfter is now. It prunes no version, as with WithoutPruning.
func NewCopy(key string, source Secret) Operation {
	put := NewPut(key, source.Value).WithoutPruning()
	if !source.ExplicitExpiry.IsZero() {
		return put.WithExpiry(source.ExplicitExpiry)
	}
	return put.WithDefaultExpiry(source.DeletionTime)
}

// NewDelete returns the operation of Session.Delete.
func NewDelete(key string, versions ...uint64) Operation {
	return Operation{kind: kindDelete, key: key, versions: versions}
}

// NewUndelete returns the operation of Session.Undelete.
func NewUndelete(key string, versions ...uint64) Operation {
	return Operation{kind: kindUndelete, key: key, versions: versions}
}

// NewDestroy returns the operation of Session.Destroy.
func NewDestroy(key string, versions ...uint64) Operation {
	return Operation{kind: kindDestroy, key: key, versions: versions}
}

// NewPurge returns the operation of Session.Purge.
func NewPurge(key string) Operation { return Operation{kind: kindPurge, key: key} }

// NewUpdateMetadata returns the operation of Session.UpdateMetadata.
func NewUpdateMetadata(key string, update MetadataUpdate) Operation {
	return Operation{kind: kindUpdateMetadata, key: key, update: &update}
}

// NewVersionCondition returns an operation that changes nothing, and fails its transaction with
// ErrConflict unless the key's current version is version. It needs only read access.
func NewVersionCondition(key string, version uint64) Operation {
	return Operation{kind: kindCondition, key: key, expectedVersion: &version}
}

// NewValueCondition is like NewVersionCondition, and requires that Get would, or would not, find a value.
func NewValueCondition(key string, hasValue bool) Operation {
	return Operation{kind: kindCondition, key: key, hasValue: &hasValue}
}

// NewChangeCondition is like NewVersionCondition, and requires that the key's last change of any kind is still
// the one in Secret.ChangeSequence and ChangeIndex, or in WriteResult.Sequence and Index. While many keys expire together,
// it fails for any position from a version's expiry until the cluster has recorded that as a change.
func NewChangeCondition(key string, sequence uint64, index uint32) Operation {
	return Operation{kind: kindCondition, key: key, expectedChange: &wire.LastChange{Sequence: sequence, Index: index}}
}

// WithExpectedVersion returns a copy that fails its transaction with ErrConflict unless the key's
// current version is version.
func (o Operation) WithExpectedVersion(version uint64) Operation {
	o.expectedVersion = &version
	return o
}

// WithExpiry returns a copy of a put whose version is deleted when log time reaches expiryTime. The
// zero time applies the key's DeleteVersionAfter.
func (o Operation) WithExpiry(expiryTime time.Time) Operation {
	o.expiryTime, o.hasDefaultExpiry = expiryTime, false
	return o
}

// WithDefaultExpiry returns a copy of a put or an undelete whose versions are deleted at expiryTime, or never if that
// is zero. The time counts as a result of DeleteVersionAfter: an undelete restarts it, and no later version inherits it.
func (o Operation) WithDefaultExpiry(expiryTime time.Time) Operation {
	o.expiryTime, o.hasDefaultExpiry = expiryTime, true
	return o
}

// WithImportID returns a copy of a put, a delete or an undelete that sets VersionInfo.ImportID, or of a metadata
// update that sets KeyMetadata.ImportID.
func (o Operation) WithImportID(importID uint64) Operation {
	o.importID = importID
	return o
}

// WithoutPruning returns a copy of a put that ignores the key's MaxVersions, which the next put applies again.
// It fails with ErrInvalid if the key has 1,000 versions.
func (o Operation) WithoutPruning() Operation {
	o.keepsVersions = true
	return o
}

// WithoutExpiryReset returns a copy of an undelete that keeps an explicit expiry even if it has passed, so that the
// version stays expired.
func (o Operation) WithoutExpiryReset() Operation {
	o.keepsExpiry = true
	return o
}

func (o *Operation) validate() error {
	switch {
	case len(o.value) > MaxValueBytes:
		return fmt.Errorf("the value has %d bytes, limit %d", len(o.value), MaxValueBytes)
	case slices.Contains(o.versions, 0):
		return errors.New("version=0, expected at least 1")
	case o.importID != 0 && o.kind != kindPut && o.kind != kindDelete && o.kind != kindUndelete && o.kind != kindUpdateMetadata:
		return errors.New("only a put, a delete, an undelete or a metadata update can have an import ID")
	case o.keepsVersions && o.kind != kindPut:
		return errors.New("only a put can omit pruning")
	case o.keepsExpiry && (o.kind != kindUndelete || o.hasDefaultExpiry):
		return errors.New("only an undelete without a default expiry time can omit the expiry reset")
	case o.hasDefaultExpiry && o.kind != kindPut && o.kind != kindUndelete:
		return errors.New("only a put or an undelete can have a default expiry time")
	case o.update != nil && o.expiryTime.IsZero():
		return o.update.validate()
	case o.expiryTime.IsZero():
		return nil
	case o.kind != kindPut && !o.hasDefaultExpiry:
		return errors.New("only a put can have an expiry time")
	case !isLogTime(o.expiryTime):
		return fmt.Errorf("expiry time %s, expected a time between the years 1970 and 2262", o.expiryTime.Format(time.RFC3339))
	}
	return nil
}

func (o *Operation) getExpiryNs() int64 {
	if o.expiryTime.IsZero() {
		return 0
	}
	return o.expiryTime.UnixNano()
}

// buildCondition returns nil if there is none. A put carries its own expected version.
func (o *Operation) buildCondition() *wire.Operation {
	if o.kind == kindPut || o.expectedVersion == nil && o.hasValue == nil && o.expectedChange == nil {
		return nil
	}
	return &wire.Operation{Kind: &wire.Operation_Condition{Condition: &wire.Condition{Key: o.key, ExpectedVersion: o.expectedVersion, HasValue: o.hasValue, Version: o.conditionVersion, ExpectedChange: o.expectedChange}}}
}

// buildUnencryptedStep is for every kind but a put and a condition.
func (o *Operation) buildUnencryptedStep() *wire.Operation {
	selection := &wire.VersionSelection{
		Key: o.key, Versions: o.versions, ImportId: o.importID, KeepsExplicitExpiry: o.keepsExpiry,
	}
	if o.hasDefaultExpiry {
		selection.DefaultExpiryNs = new(o.getExpiryNs())
	}
	switch o.kind {
	case kindUndelete:
		return &wire.Operation{Kind: &wire.Operation_Undelete{Undelete: selection}}
	case kindDestroy:
		return &wire.Operation{Kind: &wire.Operation_Destroy{Destroy: selection}}
	case kindPurge:
		return &wire.Operation{Kind: &wire.Operation_Purge{Purge: &wire.Purge{Key: o.key}}}
	case kindUpdateMetadata:
		return &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: o.update.buildMessage(o.key, o.importID)}}
	default:
		return &wire.Operation{Kind: &wire.Operation_Delete{Delete: selection}}
	}
}
