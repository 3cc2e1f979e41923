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
	content := diskfile.EncodeEnvelope(keyMagic, diskfile.FormatVersion, payload)
	if err := diskfile.WriteFileAtomically(d.fileSystem, path, content); err != nil {
		return err
	}
	d.fileContents[path] = content
	return nil
}

// LoadSigningKeys returns all keys, ordered by public key. It erases what an interrupted save or
// erase has left.
func (d *Directory) LoadSigningKeys() ([]SigningKey, error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	names, err := d.fileSystem.List(d.joinPath(keyDirectoryName))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var keys []SigningKey
	for _, name := range names {
		path := d.joinPath(keyDirectoryName, name)
		switch {
		case strings.HasSuffix(name, diskfile.TemporarySuffix):
			if err := d.eraseFile(path); err != nil {
				return nil, err
			}
		case strings.HasSuffix(name, keySuffix):
			key, content, err := d.readSigningKey(path)
			if err != nil {
				return nil, fmt.Errorf("signing key file %s: %w", path, err)
			}
			keys, d.fileContents[path] = append(keys, key), content
		}
	}
	// A killed process may have renamed a key file without syncing the directory.
	return keys, diskfile.SyncDirectory(d.fileSystem, d.joinPath(keyDirectoryName))
}

func (d *Directory) readSigningKey(path string) (key SigningKey, data []byte, err error) {
	data, err = diskfile.ReadFile(d.fileSystem, path)
	if err != nil {
		return SigningKey{}, nil, err
	}
	payload, _, err := diskfile.DecodeEnvelope(keyMagic, data)
	if err != nil {
		return SigningKey{}, nil, err
	}
	const chainOffset = generationBytes + ed25519.SeedSize
	chain := new(wire.CertificateChain)
	if len(payload) < chainOffset || chain.UnmarshalVT(payload[chainOffset:]) != nil {
		return SigningKey{}, nil, fmt.Errorf("%w: payload is malformed", diskfile.ErrCorrupt)
	}
	privateKey := ed25519.NewKeyFromSeed(payload[generationBytes:chainOffset])
	return SigningKey{PrivateKey: privateKey, Chain: chain, Generation: binary.LittleEndian.Uint64(payload)}, data, nil
}

// EraseSigningKey durably overwrites and removes a key (M2). An absent key is not an error.
func (d *Directory) EraseSigningKey(publicKey []byte) error {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	// The rename comes first, or a crash would leave a key file that looks corrupt.
	path := d.getKeyPath(publicKey)
	clear(d.fileContents[path])
	delete(d.fileContents, path)
	if err := diskfile.RenameDurably(d.fileSystem, path, path+diskfile.TemporarySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.eraseFile(path + diskfile.TemporarySuffix)
}

func (d *Directory) eraseFile(path string) error {
	info, err := d.fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A copy-on-write file system needs space for the zeros, and would not overwrite the key anyway.
	if err := diskfile.OverwriteFile(d.fileSystem, path, make([]byte, info.Size())); err != nil && !errors.Is(err, diskfile.ErrDiskFull) {
		return err
	}
	if err := diskfile.RemoveIfPresent(d.fileSystem, path); err != nil {
		return err
	}
	return diskfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(path))
}
