package issuer

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/rivenmoor/heptad/internal/wire"
)

var errDamaged = errors.New("it is damaged; delete it, which invalidates this issuer's unspent tokens")

// pebbleLogger keeps the default Fatalf, which ends the process after a failed sync.
type pebbleLogger struct {
	pebble.Logger
	logger *slog.Logger
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage error", "error", fmt.Sprintf(format, arguments...))
}

// storeOpener holds the steps of openStore.
type storeOpener struct {
	*store
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
}

// openStore fails if a record that the issuer has acted on is missing or damaged.
func openStore(fileSystem vfs.FS, directory string, clusterID wire.Digest, company string, logger *slog.Logger) (*store, error) {
	o := &storeOpener{store: &store{}, fileSystem: fileSystem, directory: directory, logger: logger}
	if err := o.openFiles(append(append([]byte{storeFormatVersion}, clusterID[:]...), company...)); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), o.close())
	}
	return o.store, nil
}

// ReadClusterID returns the cluster that a stopped issuer's data directory belongs to. It changes no record.
func ReadClusterID(directory string) (wire.Digest, error) {
	options := newDatabaseOptions(vfs.Default, slog.New(slog.DiscardHandler))
	options.ReadOnly = true
	database, err := pebble.Open(directory, options)
	if err != nil {
		return wire.Digest{}, err
	}
	owner, err := (&store{database: database}).getValue([]byte(ownerKey))
	if err := errors.Join(err, database.Close()); err != nil {
		return wire.Digest{}, err
	}
	if len(owner) <= len(wire.Digest{}) || owner[0] != storeFormatVersion {
		return wire.Digest{}, fmt.Errorf("%s has no owner of format version %d", directory, storeFormatVersion)
	}
	return wire.Digest(owner[1:]), nil
}

func newDatabaseOptions(fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	// The default listener would end the process at a damaged table, instead of failing the read.
	listener := &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return &pebble.Options{FS: fileSystem, Logger: pebbleLogger{pebble.DefaultLogger, logger}, EventListener: listener}
}

func (o *storeOpener) openFiles(owner []byte) (err error) {
	if o.seal, err = openSeal(o.fileSystem, o.directory); err != nil {
		return err
	}
	// A directory from before seals has only its logs as evidence, and opening the database deletes them.
	var logErr error
	if o.seal == nil {
		logErr = o.readLogs()
	}
	fileSystem := storeFileSystem{FS: o.fileSystem, directory: o.directory}
	o.database, err = openDatabase(fileSystem, o.directory, o.logger)
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("only one issuer may use it at a time: %w", err)
	}
	if err == nil {
		err = o.verifyRecords()
	}
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err != nil {
		return err
	}
	if o.seal == nil {
		if o.seal, err = createSeal(o.fileSystem, o.directory); err != nil {
			return err
		}
	}
	return o.loadTokenSecret(owner, logErr)
}

// readLogs fails unless each log ends after a complete record.
func (o *storeOpener) readLogs() error {
	logs, err := wal.Scan(wal.Dir{FS: o.fileSystem, Dirname: o.directory})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Only the last log can have lost records unnoticed. Earlier ones may await reuse.
	if err != nil || len(logs) == 0 {
		return err
	}
	reader := logs[len(logs)-1].OpenForRead()
	defer reader.Close()
	for err == nil {
		_, _, err = reader.NextRecord()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// verifyRecords reads every record, and so every checksum. The seal reveals a lost end of the log, and
// the summary a lost table.
func (o *storeOpener) verifyRecords() error {
	tokenRecordCount, err := o.countTokenRecords(nil, nil)
	if err != nil {
		return err
	}
	encoded, err := o.getValue([]byte(summaryKey))
	if err != nil {
		return err
	}
	o.summary.TokenRecordCount = tokenRecordCount
	if encoded != nil {
		if _, err := binary.Decode(encoded, binary.BigEndian, &o.summary); err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	switch {
	case o.seal == nil && encoded != nil:
		return fmt.Errorf("%w: %s is missing", errDamaged, sealFileName)
	case o.seal != nil && o.summary.CommitCount < o.seal.commitCount:
		return fmt.Errorf("%w: %d commits, expected at least %d", errDamaged, o.summary.CommitCount, o.seal.commitCount)
	case o.summary.TokenRecordCount != tokenRecordCount:
		return fmt.Errorf("%w: %d records of tokens, expected %d", errDamaged, tokenRecordCount, o.summary.TokenRecordCount)
	default:
		return nil
	}
}

// loadTokenSecret replaces the secret, and so invalidates every token, if a token may have been spent
// without this store's knowledge: in a lost end of the log, or at the original of a copied directory.
func (o *storeOpener) loadTokenSecret(owner []byte, logErr error) error {
	storedOwner, ownerErr := o.getValue([]byte(ownerKey))
	storedInodes, inodesErr := o.getValue([]byte(inodesKey))
	secret, secretErr := o.getValue([]byte(tokenSecretKey))
	inodes, err := o.encodeInodes()
	if err := errors.Join(ownerErr, inodesErr, secretErr, err); err != nil {
		return err
	}
	switch {
	case storedOwner == nil && o.summary.CommitCount == 0:
		secret = nil
	case storedOwner != nil && !bytes.Equal(storedOwner, owner):
		return errors.New("it belongs to another cluster or company, or has another format version")
	case storedOwner == nil || len(secret) != tokenSecretSize:
		return fmt.Errorf("%w: it has no owner or no token secret", errDamaged)
	case logErr != nil:
		o.logger.Error("data_directory has a damaged or torn log; its unspent enrollment tokens are now invalid", "error", logErr)
		secret = nil
	case !bytes.HasPrefix(inodes, storedInodes): // Earlier releases stored nothing, or no birth time.
		o.logger.Warn("data_directory is a copy; the enrollment tokens of the original are invalid here")
		secret = nil
	}
	if o.tokenSecret = secret; secret == nil {
		o.generateTokenSecret()
	}
	o.mutex.Lock()
	err = o.commitBatch(0, func(batch *pebble.Batch) error {
		return errors.Join(batch.Set([]byte(ownerKey), owner, nil), batch.Set([]byte(tokenSecretKey), o.tokenSecret, nil), batch.Set([]byte(inodesKey), inodes, nil))
	})
	o.mutex.Unlock()
	return errors.Join(err, o.syncWrites())
}

func (s *store) generateTokenSecret() {
	s.tokenSecret = make([]byte, tokenSecretSize)
	rand.Read(s.tokenSecret)
}

// bindAuthority replaces the token secret if the store was last used with another CA, whose thief may have that too.
func (s *store) bindAuthority(fingerprint wire.Digest, logger *slog.Logger) error {
	stored, err := s.getValue([]byte(authorityKey))
	if err != nil || bytes.Equal(stored, fingerprint[:]) {
		return err
	}
	if stored != nil {
		logger.Warn("the CA in authority_file was replaced; unspent enrollment tokens are now invalid")
		s.generateTokenSecret()
	}
	s.mutex.Lock()
	err = s.commitBatch(0, func(batch *pebble.Batch) error {
		return errors.Join(batch.Set([]byte(tokenSecretKey), s.tokenSecret, nil), batch.Set([]byte(authorityKey), fingerprint[:], nil))
	})
	s.mutex.Unlock()
	return errors.Join(err, s.syncWrites())
}

// encodeInodes returns the inode numbers of the directory and its seal, and then the seal's birth time. A copy
// preserves neither, but one that replaces a deleted original can be given the same numbers.
func (o *storeOpener) encodeInodes() (encoded []byte, err error) {
	sealPath := o.fileSystem.PathJoin(o.directory, sealFileName)
	for _, path := range []string{o.directory, sealPath} {
		info, err := o.fileSystem.Stat(path)
		if err != nil {
			return nil, err
		}
		if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
			encoded = binary.BigEndian.AppendUint64(encoded, status.Ino)
		}
	}
	return append(encoded, encodeBirthTime(sealPath)...), nil
}
