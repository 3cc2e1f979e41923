package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivenmoor/heptad/internal/state/layered"
)

type pebbleSnapshot struct {
	store    *PebbleStore
	snapshot *pebble.Snapshot
}

// OpenSnapshot implements layered.Store.
func (s *PebbleStore) OpenSnapshot() (layered.StoreSnapshot, error) {
	if err := s.beginUse(); err != nil {
		return nil, err
	}
	defer s.endUse()
	snapshot := s.database.NewSnapshot()
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.snapshots[snapshot] = struct{}{}
	return &pebbleSnapshot{store: s, snapshot: snapshot}, nil
}

func (s *pebbleSnapshot) Get(key []byte) (_ []byte, err error) {
	if err := s.store.beginUse(); err != nil {
		return nil, err
	}
	defer s.store.endUse()
	defer s.store.recoverBlobPanic(&err)
	value, closer, err := s.snapshot.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, s.store.classifyReadError(err)
	}
	value = append([]byte{}, value...)
	// Pebble's Get returns an empty value and no error if it cannot read a separated value. Only Close
	// reports that.
	if err := closer.Close(); err != nil {
		return nil, s.store.classifyReadError(err)
	}
	return value, nil
}

func (s *pebbleSnapshot) AppendValue(_, key []byte) ([]byte, error) { return s.Get(key) }

func (s *pebbleSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.useIterator(&pebble.IterOptions{LowerBound: start, UpperBound: end}, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			key := iterator.Key()
			record := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			if !visit(record[:len(key):len(key)], record[len(key):]) {
				break
			}
		}
		return iterator.Error()
	})
}

func (s *pebbleSnapshot) useIterator(options *pebble.IterOptions, use func(*pebble.Iterator) error) (err error) {
	if err := s.store.beginUse(); err != nil {
		return err
	}
	defer s.store.endUse()
	defer s.store.recoverBlobPanic(&err)
	iterator, err := s.snapshot.NewIter(options)
	if err != nil {
		return s.store.classifyReadError(err)
	}
	err = use(iterator)
	if closeError := iterator.Close(); err == nil {
		err = closeError
	}
	return s.store.classifyReadError(err)
}

// recoverBlobPanic turns into ErrCorrupt the panic with which Pebble v2.1 reports a blob file that is
// missing or has a damaged footer.
func (s *PebbleStore) recoverBlobPanic(err *error) {
	switch value := recover(); value {
	case nil:
	case "unknown metadata type: <nil>":
		*err = s.recordCorruption(errors.New("a blob file is missing or has a damaged footer"))
	default:
		panic(value)
	}
}

// Release closes the snapshot in the background: that takes Pebble's main mutex, and the last
// reference may be a reader's.
func (s *pebbleSnapshot) Release() {
	if s.store.beginUse() != nil {
		return // Close releases it.
	}
	go func() {
		defer s.store.endUse()
		s.store.snapshotMutex.Lock()
		delete(s.store.snapshots, s.snapshot)
		s.store.snapshotMutex.Unlock()
		_ = s.snapshot.Close() // It fails only by panicking on a second call.
	}()
}
