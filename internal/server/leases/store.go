package leases

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
)

// Entry is the result of reading one record. Value is nil if there is none.
type Entry struct {
	Value []byte
	// Version is what a Write must expect, also without a value.
	Version uint64
	Err     error
}

// Write saves Value if the record has ExpectedVersion. With a nil Value, it purges the record, for an
// ExpectedVersion of 0 in any version.
type Write struct {
	Name            string
	Value           []byte
	ExpectedVersion uint64
}

// Store holds the records of one namespace, by their relative names. Its reads and writes are linearizable.
type Store interface {
	ReadRecords(ctx context.Context, names ...string) ([]Entry, error)
	// Commit applies all writes or none. It returns client.ErrConflict for an unexpected version.
	Commit(ctx context.Context, writes ...Write) error
	// ReadChanges returns the records under prefix that have changed after sequence, or all for 0, and the next
	// call's sequence. Together with an error, it may return those that it could read.
	ReadChanges(ctx context.Context, prefix string, sequence uint64) (map[string]Entry, uint64, error)
}

// sessionStore is the Store of a cluster.
type sessionStore struct {
	session *client.Session
	// root is the namespace and a slash.
	root string
	// timeout bounds each request.
	timeout time.Duration
}

func (s sessionStore) ReadRecords(ctx context.Context, names ...string) ([]Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	keys := make([]string, len(names))
	for index, name := range names {
		keys[index] = s.root + name
	}
	results, err := s.session.GetMany(ctx, keys...)
	entries := make([]Entry, len(results))
	for index, result := range results {
		if entries[index].Version = result.CurrentVersion; !errors.Is(result.Err, client.ErrNotFound) {
			entries[index].Value, entries[index].Err = result.Value, result.Err
		}
	}
	return entries, err
}

func (s sessionStore) Commit(ctx context.Context, writes ...Write) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	var operations []client.Operation
	for _, write := range writes {
		key := s.root + write.Name
		operation := client.NewPurge(key)
		if write.Value != nil {
			operation = client.NewPut(key, write.Value)
		}
		if write.Value != nil || write.ExpectedVersion != 0 {
			operation = operation.WithExpectedVersion(write.ExpectedVersion)
		}
		operations = append(operations, operation)
		// A rollback to a lease's earlier version would undo a revocation whose drop is pending.
		if strings.HasPrefix(write.Name, leasePrefix) && write.Value != nil && write.ExpectedVersion != 0 {
			operations = append(operations, client.NewDestroy(key, write.ExpectedVersion))
		}
	}
	_, err := s.session.Commit(ctx, operations...)
	return err
}

func (s sessionStore) ReadChanges(
	ctx context.Context, prefix string, sequence uint64,
) (map[string]Entry, uint64, error) {
	options := client.SnapshotOptions{RequestTimeout: s.timeout}
	if sequence != 0 {
		options.FromSequence = sequence + 1
	}
	snapshot, err := s.session.ReadSnapshot(ctx, s.root+prefix, options)
	entries := map[string]Entry{}
	for key, secret := range snapshot.Secrets {
		entries[strings.TrimPrefix(key, s.root)] = Entry{Value: secret.Value, Version: secret.CurrentVersion}
	}
	for _, key := range snapshot.RemovedKeys {
		entries[strings.TrimPrefix(key, s.root)] = Entry{}
	}
	return entries, snapshot.Sequence, err
}
