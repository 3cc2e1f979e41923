// Package backup writes and verifies backup files, and restores a cluster from one (C5).
// docs/operations/restore.md describes the procedure, and docs/internals/backup-format.md the formats.
package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/base/atomicfile"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	headerDomain wire.Domain = "backup-header"

	fileMagic         = "HEPTADBK"
	fileFormatVersion = 1
	prefixBytes       = len(fileMagic) + 4 + 4
	maxHeaderBytes    = 64 << 20
	// maxWorkerCount bounds the chunks in memory.
	maxWorkerCount = 16
)

// ErrInvalidBackup reports a file that is damaged, forged or of another cluster.
var ErrInvalidBackup = errors.New("invalid backup")

// Progress starts a step over totalBytes. The step calls the result, concurrently, as it advances.
type Progress func(totalBytes int64) (addBytes func(byteCount int64))

// Info describes a backup.
type Info struct {
	ClusterID   string    `json:"cluster_id"`
	Sequence    uint64    `json:"sequence"`
	Time        time.Time `json:"time"`
	StateDigest string    `json:"state_digest"`
	ByteCount   int64     `json:"byte_count"`
	// Signers is empty for the export of one replica's disk.
	Signers []string `json:"signers"`
	// UndatedSigners are the Signers whose certificates name no epoch, so that their keys can be from any time.
	UndatedSigners []string `json:"undated_signers,omitempty"`
	// LockedSequence is the last of the locked blocks that an export holds after its state, or 0.
	LockedSequence uint64 `json:"locked_sequence,omitempty"`
	// LockView is the view of those blocks' lock.
	LockView uint64 `json:"lock_view,omitempty"`
}

// File is an open backup whose header is verified. Each chunk is verified when it is read.
type File struct {
	Info
	file     *os.File
	manifest *mvcc.Manifest
	// offsets holds the start of each chunk, then the file's length.
	offsets []int64
	history history
}

// Open opens a backup of the trusted cluster, and verifies its certificate if it has one.
func Open(path string, trust *config.Trust) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	if err := f.verifyHeader(trust); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %s: %w", ErrInvalidBackup, path, err), file.Close())
	}
	return f, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// GetPath returns the path that Open was given.
func (f *File) GetPath() string { return f.file.Name() }

func (f *File) verifyHeader(trust *config.Trust) error {
	status, err := f.file.Stat()
	if err != nil {
		return err
	}
	header, headerBytes, err := readHeader(f.file)
	if err != nil {
		return err
	}
	if err := f.acceptHeader(header, headerBytes, trust); err != nil {
		return err
	}
	if status.Size() != f.ByteCount {
		return fmt.Errorf("the file has %d bytes, expected %d", status.Size(), f.ByteCount)
	}
	return f.verifySummary(header, trust)
}

func encodeHeader(header *wire.BackupHeader) []byte {
	prefix := binary.LittleEndian.AppendUint32([]byte(fileMagic), fileFormatVersion)
	encoded := append(binary.LittleEndian.AppendUint32(prefix, uint32(header.SizeVT())), wire.Encode(header)...)
	digest := wire.ComputeDigest(headerDomain, encoded)
	return append(encoded, digest[:]...)
}

func readHeader(input io.Reader) (header *wire.BackupHeader, headerBytes int, err error) {
	var encoded bytes.Buffer
	if _, err := io.CopyN(&encoded, input, int64(prefixBytes)); err != nil || !bytes.HasPrefix(encoded.Bytes(), []byte(fileMagic)) {
		return nil, 0, errors.Join(fmt.Errorf("the file does not start with %q", fileMagic), err)
	}
	if version := binary.LittleEndian.Uint32(encoded.Bytes()[len(fileMagic):]); version != fileFormatVersion {
		return nil, 0, fmt.Errorf("%w: the backup has version %d, this build reads version %d", wire.ErrFormatVersion, version, fileFormatVersion)
	}
	length := int64(binary.LittleEndian.Uint32(encoded.Bytes()[len(fileMagic)+4:]))
	if length > maxHeaderBytes {
		return nil, 0, fmt.Errorf("the header has %d bytes, limit %d", length, maxHeaderBytes)
	}
	if _, err := io.CopyN(&encoded, input, length+int64(len(wire.Digest{}))); err != nil {
		return nil, 0, fmt.Errorf("read a header of %d bytes: %w", length, err)
	}
	covered := encoded.Next(prefixBytes + int(length))
	if wire.ComputeDigest(headerDomain, covered) != wire.Digest(encoded.Bytes()) {
		return nil, 0, errors.New("the header does not match its digest")
	}
	header = &wire.BackupHeader{}
	return header, len(covered) + encoded.Len(), wire.DecodeBounded(covered[prefixBytes:], header)
}

// acceptHeader verifies the certificate, if any, and lays out the chunks.
func (f *File) acceptHeader(header *wire.BackupHeader, headerBytes int, trust *config.Trust) (err error) {
	if f.manifest, err = mvcc.DecodeManifest(header.Manifest); err != nil {
		return err
	}
	f.Info = Info{ClusterID: trust.ClusterID.String(), Sequence: f.manifest.Sequence, StateDigest: f.manifest.Digest.String(), Signers: []string{}}
	if header.Certificate != nil {
		epoch, err := operation.VerifyCheckpointCertificate(header.Certificate, trust.ClusterID, trust.Members, f.manifest.Sequence, f.manifest.Digest)
		if err != nil {
			return fmt.Errorf("no quorum of cluster %s certifies it: %w", trust.ClusterID, err)
		}
		for _, signed := range header.Certificate.Signatures {
			f.Signers = append(f.Signers, epoch.Members[signed.Member].Name)
		}
		f.UndatedSigners = operation.ListUndatedSigners(header.Certificate.Signatures, epoch, header.Certificate.Chains)
	}
	f.offsets = []int64{int64(headerBytes)}
	for index := range f.manifest.GetChunkCount() {
		f.offsets = append(f.offsets, f.offsets[index]+f.manifest.GetChunkBytes(index))
	}
	f.ByteCount = f.offsets[len(f.offsets)-1]
	return nil
}

func (f *File) verifySummary(header *wire.BackupHeader, trust *config.Trust) error {
	summary, err := state.ReadSummary(f.GetReader())
	switch {
	case err != nil:
		return err
	case summary.ClusterID != trust.ClusterID:
		return fmt.Errorf("it belongs to cluster %s, expected %s", summary.ClusterID, trust.ClusterID)
	case summary.Sequence != f.Sequence:
		return fmt.Errorf("its state has sequence %d, but its manifest has %d", summary.Sequence, f.Sequence)
	case header.Certificate != nil && header.Tail != nil:
		return errors.New("it has both a checkpoint's certificate and locked blocks")
	}
	f.history, err = verifyHistory(summary, header.Tail)
	if f.Time = summary.Time.UTC(); len(f.history.lockedBlocks) > 0 {
		f.LockedSequence, f.LockView = f.history.getLastSequence(), f.history.view
	}
	return err
}

// GetReader returns the backup's state. It verifies each chunk that it reads.
func (f *File) GetReader() mvcc.Reader { return f.manifest.NewReader(f.readChunk) }

func (f *File) readChunk(index int) ([]byte, error) {
	data := make([]byte, f.manifest.GetChunkBytes(index))
	_, err := f.file.ReadAt(data, f.offsets[index])
	return data, err
}

// processChunks obtains and consumes every chunk, several at a time.
func (f *File) processChunks(ctx context.Context, progress Progress, readChunk func(index int) ([]byte, error), useChunk func(index int, data []byte) error) error {
	addBytes := func(int64) {}
	if progress != nil {
		addBytes = progress(f.ByteCount - f.offsets[0])
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0)+2, maxWorkerCount))
	for index := 0; index < f.manifest.GetChunkCount() && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			data, err := readChunk(index)
			if err == nil {
				err = useChunk(index, data)
			}
			if errors.Is(err, mvcc.ErrInvalidSnapshot) {
				return fmt.Errorf("%w: chunk %d at offset %d: %w", ErrInvalidBackup, index, f.offsets[index], err)
			}
			addBytes(int64(len(data)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// VerifyChunks verifies the rest of the file.
func (f *File) VerifyChunks(ctx context.Context, progress Progress) error {
	return f.processChunks(ctx, progress, f.readChunk, f.manifest.VerifyChunk)
}

// writeFile verifies what it writes. The file, of mode 0600, appears only when it is complete and durable.
func writeFile(ctx context.Context, path string, header *wire.BackupHeader, trust *config.Trust, readChunk func(index int) ([]byte, error), progress Progress) (Info, error) {
	f, encodedHeader := &File{}, encodeHeader(header)
	if header.SizeVT() > maxHeaderBytes {
		return Info{}, fmt.Errorf("%w: the header has %d bytes, limit %d", ErrInvalidBackup, header.SizeVT(), maxHeaderBytes)
	}
	if err := f.acceptHeader(header, len(encodedHeader), trust); err != nil {
		return Info{}, fmt.Errorf("%w: %w", ErrInvalidBackup, err)
	}
	directory, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return Info{}, err
	}
	defer directory.Close()
	err = atomicfile.ReplaceFile(directory, filepath.Base(path), func(file *os.File) error {
		f.file = file
		if _, err := file.Write(encodedHeader); err != nil {
			return err
		}
		err := f.processChunks(ctx, progress, readChunk, func(index int, data []byte) error {
			if err := f.manifest.VerifyChunk(index, data); err != nil {
				return err
			}
			_, err := file.WriteAt(data, f.offsets[index])
			return err
		})
		if err != nil {
			return err
		}
		// The sync of a large file is slow, so it precedes the check that no other process has created path.
		return errors.Join(f.verifySummary(header, trust), file.Sync(), checkAbsent(path))
	})
	if f.file == nil {
		return Info{}, fmt.Errorf("write %s: %w", path, err)
	}
	if err != nil {
		return Info{}, err
	}
	return f.Info, nil
}

func checkAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%w: %s", fs.ErrExist, path)
	}
	return nil
}
