package credrotation

import (
	"cmp"
	"time"
)

// StoredRecord is one version of a record's key.
type StoredRecord struct {
	Record    Record
	Version   uint64
	CreatedAt time.Time
}

// SelectRecord returns the latest record that a rotator has written, because a rollback, restore or overwrite of the
// record undoes nothing in the database. Unless that is current, the result has IsUnverified.
// readVersion returns a zero StoredRecord for a version that has no value or holds no record.
func SelectRecord(current StoredRecord, readVersion func(version uint64) (StoredRecord, error)) (StoredRecord, error) {
	selected := current
	for selected.Record.Version != selected.Version {
		var previous StoredRecord
		if selected.Version > 1 {
			var err error
			if previous, err = readVersion(selected.Version - 1); err != nil {
				return StoredRecord{}, err
			}
		}
		// A record of v0.4.0 has no Version, so only a lost rotation or request shows that it is a copy.
		order := cmp.Or(cmp.Compare(previous.Record.Generation, selected.Record.Generation),
			cmp.Compare(previous.Record.RequiredGeneration, selected.Record.RequiredGeneration))
		if selected.Record.Version == 0 && order <= 0 {
			break
		}
		if previous.Version == 0 { // Any number of rotations may have followed the original, so the period restarts.
			current.Record.IsUnverified, current.Record.RotationTime = true, time.Time{}
			return current, nil
		}
		selected = previous
		selected.Record.IsUnverified = true
	}
	return selected, nil
}
