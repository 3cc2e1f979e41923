package datadir

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/base/redact"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	keyMagic        = "HEPTADSK"
	keySuffix       = ".key"
	generationBytes = 8
)

// SigningKey is the content of a signing key file.
type SigningKey struct {
	redact.Marker
	PrivateKey ed25519.PrivateKey
	Chain      *wire.CertificateChain
	// Generation is the member's key generation once the key is installed; 0 for genesis keys.
	Generation uint64
}

func (d *Directory) getKeyPath(publicKey []byte) string {
	return d.joinPath(keyDirectoryName, hex.EncodeToString(publicKey)+keySuffix)
}

// SaveSigningKey durably writes key to a file of mode 0600 (M5). Like the other key methods, it is
// safe for concurrent use.
func (d *Directory) SaveSigningKey(key SigningKey) error {
	if len(key.PrivateKey) != ed25519.PrivateKeySize || len(key.Chain.GetCertificates()) == 0 {
		return errors.New("signing key needs an Ed25519 private key and a certificate chain")
	}
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	payload := slices.Concat(binary.LittleEndian.AppendUint64(nil, key.Generation), key.PrivateKey.Seed(), wire.Encode(key.Chain))
	path := d.getKeyPath(key.PrivateKey[ed25519.SeedSize:])
	return d.writeMirroredFile(path, diskfile.EncodeEnvelope(keyMagic, diskfile.FormatVersion, payload))
}

// LoadSigningKeys returns all keys, ordered by public key. It erases what an interrupted save or
// erase has left. ScrubFiles repairs a file whose key came from its mirror.
func (d *Directory) LoadSigningKeys() ([]SigningKey, error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	keyPaths, temporaryPaths, err := d.listKeyFiles()
	if err != nil {
		return nil, err
	}
	for _, path := range temporaryPaths {
		if err := d.absorbDamage(path, d.eraseFile(path)); err != nil {
			return nil, err
		}
	}
	var keys []SigningKey
	for _, path := range keyPaths {
		key, content, err := d.readSigningKey(path)
		if err != nil && d.isErasureRemnant(path) {
			d.damagedPaths = append(d.damagedPaths, path)
			continue
		} else if err != nil {
			return nil, fmt.Errorf("signing key file %s: %w", path, err)
		}
		keys, d.fileContents[path] = append(keys, key), content
	}
	// A killed process may have renamed a key file without syncing the directory.
	return keys, diskfile.SyncDirectory(d.fileSystem, d.joinPath(keyDirectoryName))
}

// isErasureRemnant reports whether one copy of the key at path is missing, and the other has a damaged inode, which no
// erasure can remove. The key then counts as missing. If it is in force after all, the replica recovers (C5).
func (d *Directory) isErasureRemnant(path string) bool {
	_, err := d.fileSystem.Stat(path)
	_, mirrorErr := d.fileSystem.Stat(path + mirrorSuffix)
	errs := errors.Join(err, mirrorErr)
	return errors.Is(errs, fs.ErrNotExist) && diskfile.IsDamageReport(errs)
}

// listKeyFiles returns the sorted paths of the key files, even of those with only a mirror, and the temporary files.
func (d *Directory) listKeyFiles() (keyPaths, temporaryPaths []string, err error) {
	names, err := d.fileSystem.List(d.joinPath(keyDirectoryName))
	for _, name := range names {
		switch path := d.joinPath(keyDirectoryName, strings.TrimSuffix(name, mirrorSuffix)); {
		case strings.HasSuffix(path, keySuffix):
			keyPaths = append(keyPaths, path)
		case strings.HasSuffix(path, diskfile.TemporarySuffix):
			temporaryPaths = append(temporaryPaths, path)
		}
	}
	slices.Sort(keyPaths)
	return slices.Compact(keyPaths), temporaryPaths, err
}

func (d *Directory) readSigningKey(path string) (key SigningKey, data []byte, err error) {
	data, err = d.readMirroredFile(path, func(content []byte) (err error) {
		key, err = decodeSigningKey(content)
		// A misdirected write of another key file passes the checksum.
		if err == nil && path != d.getKeyPath(key.PrivateKey[ed25519.SeedSize:]) {
			return fmt.Errorf("%w: the key does not match the file name", diskfile.ErrCorrupt)
		}
		return err
	})
	return key, data, err
}

func decodeSigningKey(data []byte) (SigningKey, error) {
	payload, _, err := diskfile.DecodeEnvelope(keyMagic, data)
	if err != nil {
		return SigningKey{}, err
	}
	const chainOffset = generationBytes + ed25519.SeedSize
	chain := new(wire.CertificateChain)
	if len(payload) < chainOffset || chain.UnmarshalVT(payload[chainOffset:]) != nil {
		return SigningKey{}, fmt.Errorf("%w: payload is malformed", diskfile.ErrCorrupt)
	}
	privateKey := ed25519.NewKeyFromSeed(payload[generationBytes:chainOffset])
	return SigningKey{PrivateKey: privateKey, Chain: chain, Generation: binary.LittleEndian.Uint64(payload)}, nil
}

// EraseSigningKey durably overwrites and removes a key (M2). An absent key is not an error.
func (d *Directory) EraseSigningKey(publicKey []byte) error {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	path := d.getKeyPath(publicKey)
	clear(d.fileContents[path])
	delete(d.fileContents, path)
	for _, filePath := range []string{path + mirrorSuffix, path} {
		if err := d.eraseCopy(filePath); err != nil {
			return err
		}
	}
	return nil
}

// eraseCopy erases one copy of a key. If damage prevents that, each ScrubFiles reports it and tries again.
func (d *Directory) eraseCopy(path string) error {
	temporaryPath := path + diskfile.TemporarySuffix
	err := d.eraseFile(temporaryPath) // The rename would free the blocks that a failed rewrite has left there.
	if err == nil {
		// The rename comes first, or a crash would leave a key file that looks corrupt.
		err = diskfile.RenameDurably(d.fileSystem, path, temporaryPath)
	}
	if err == nil {
		err = d.eraseFile(temporaryPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !slices.Contains(d.unerasedPaths, path) {
		d.unerasedPaths = append(d.unerasedPaths, path)
	}
	return d.absorbDamage(path, err)
}

func (d *Directory) overwriteWithZeros(path string) error {
	info, err := d.fileSystem.Stat(path)
	if err != nil {
		return err
	}
	// This needs no new block, but first reads the page. A write of whole pages does not, and remaps a bad sector.
	err = diskfile.OverwriteFile(d.fileSystem, path, make([]byte, info.Size()))
	if diskfile.IsDamageReport(err) {
		pageCount := (info.Size() + diskfile.PageBytes - 1) / diskfile.PageBytes
		_ = diskfile.OverwriteFile(d.fileSystem, path, make([]byte, pageCount*diskfile.PageBytes)) // Nothing else can.
	}
	return err
}

func (d *Directory) eraseFile(path string) error {
	// A copy-on-write file system needs space for the zeros, and would not overwrite the key anyway.
	if err := d.absorbDamage(path, d.overwriteWithZeros(path)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, diskfile.ErrDiskFull) {
		return err
	}
	if err := diskfile.RemoveIfPresent(d.fileSystem, path); err != nil {
		return err
	}
	return diskfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(path))
}
