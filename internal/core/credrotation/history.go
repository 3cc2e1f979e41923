package credrotation

import (
	"cmp"
	"reflect"
	"time"
)

// StoredRecord is one version of a record's key.
type StoredRecord struct {
	Record    Record
	Version   uint64
	CreatedAt time.Time
	// IsForeign reports a value that is no record.
	IsForeign bool
}

// SelectRecord returns the latest record that a rotator has written, because a rollback, restore or overwrite of the
// record undoes nothing in the database. Unless that is current, the result has IsUnverified.
// readVersion must also return a soft-deleted version, because only a version that is lost for good ends the search.
// For that it returns a zero StoredRecord.
func SelectRecord(current StoredRecord, readVersion func(version uint64) (StoredRecord, error)) (StoredRecord, error) {
	readPrevious := func(version uint64) (StoredRecord, error) {
		for ; version > 1; version-- {
			if previous, err := readVersion(version - 1); err != nil || !previous.IsForeign {
				return previous, err
			}
		}
		return StoredRecord{}, nil
	}
	if current.IsForeign {
		var err error
		if current, err = readPrevious(current.Version); err != nil {
			return StoredRecord{}, err
		}
		current.Record.IsUnverified = true
	}
	selected := current
	for selected.Record.Version != selected.Version {
		previous, err := readPrevious(selected.Version)
		for err == nil && previous.Version != 0 && isRepeatedCopy(selected.Record, previous.Record) {
			previous, err = readPrevious(previous.Version)
		}
		if err != nil {
			return StoredRecord{}, err
		}
		// A record of v0.4.0 has no Version, so only a lost rotation or request shows that it is a copy.
		order := cmp.Or(cmp.Compare(previous.Record.Generation, selected.Record.Generation),
			cmp.Compare(previous.Record.RequiredGeneration, selected.Record.RequiredGeneration))
		if selected.Record.Version == 0 && order <= 0 {
			break
		}
		if previous.Version == 0 { // Any number of rotations may have followed the original, so the period restarts.
			current.Record.IsUnverified, current.Record.RotationTime = true, time.Time{}
			current.Record.OriginSequence = 0
			return current, nil
		}
		selected = previous
		selected.Record.IsUnverified = true
	}
	return selected, nil
}

// isRepeatedCopy reports whether two records of v0.4.0 are equal, so that only an earlier version can show a rollback.
func isRepeatedCopy(record, previous Record) bool {
	record.IsUnverified = previous.IsUnverified // SelectRecord may have set it.
	return record.Version == 0 && reflect.DeepEqual(record, previous)
}
